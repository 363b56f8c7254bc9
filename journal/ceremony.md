# Launch ceremony: key generation through files

## Problem

A development network deals the threshold key from one seed, and whoever knows that seed can sign any seal. A real
network needs a key that nobody ever holds, made by 64 operators of whom 21 may be absent or lie. They run a command
when they get to it, so each step is a new process. Anyone must be able to check the outcome, and the same code must
later reshare the key to a changed set of nodes.

## Options for the protocol (reasoned from the source of drand/kyber v1.3.3, not measured)

| Option | Finding |
|---|---|
| kyber's `dkg.DistKeyGenerator`, replayed from a seed in each process | The plan at first. Rejected for the three reasons below. |
| The same for participants, plus a separate checker for observers | The qualification rule would exist twice, and the two could disagree. |
| Pedersen's rounds over kyber's `share`, `ecies` and `schnorr` | Chosen. The cost is that the round logic is this project's own. |

1. The generator needs a participant's private key, so an observer cannot run it.
2. It always counts its own deal. A node that missed the deal round cannot get its share afterwards, so a launch with f
   absent nodes would have no fault tolerance until a resharing.
3. In a resharing, a node that leaves cannot pass `ProcessResponses`: `ProcessDeals` moves it to the response phase, and
   the next call requires the deal phase. It could not answer a false complaint, and resharing needs n-f dealers.

`TestAgreementWithKyber` gives this project's deals to kyber's generator, which accepts them and computes the same key.

## The shared directory is not a broadcast channel

Files arrive late and can be replaced. Someone has to say which messages a round consists of, and must not be trusted.
Three cases came from reasoning about a dishonest coordinator:

- **Different views.** If it hides a correct deal from each holder in turn and they complain, the dealer reveals its whole
  polynomial. So every message signs the hash of the closed rounds, and a complaint can only name a deal in them.
- **Omitted complaints.** With a threshold of 2f+1, a dealer that must satisfy only f+1 correct holders can choose its
  commitments to cancel the others, and so know the group key. Each deal therefore has a Schnorr proof of its constant term.
- **Repeated draws.** It could close a round again to get other clusters. A node stores its message before publishing it,
  and refuses to sign another for the same round and ceremony ID.

It can still leave out up to f correct nodes, or abort. Both are visible to the operators.

## The seed of the clusters (reasoned)

A hash of the registrations can be ground by the last operator to register, and a hash of the group key by the last
dealer. The group's signature on the transcript is unique, and unknown until the correct nodes release shares on a
transcript that is already fixed. It also shows that the shares work with blst, and that a quorum accepted the roster.

## Measured

900 registrations, 64 consensus nodes of which 21 were absent, one run on a shared 32-core machine with a load average
above 100. Every command verifies the whole transcript again.

| Command | Wall time |
|---|---|
| `init` with 2 accounts / with 6,000,000 | 0.8 s / 12.0 s |
| `contribute`, by round | 1.7, 0.8, 0.9, 2.0 s |
| `close`, by round | 0.8, 1.1, 1.6, 2.3 s |
| `verify` with 2 accounts | 1.4 s |
| `join` of an absent consensus node | 0.8 s |

The shared directory had 6.6 MB with 2 accounts. Nothing here was worth optimising.

## What failed

The accounts import first treated lines that start with `#` as comments. A spreadsheet's `#N/A` in the first column then
removed that account, and in the last row nothing would have noticed. Comments are no longer accepted below the header.

## Left for membership changes

A node's encryption key derives from its node key, so a stolen node key opens that node's values in every old
transcript. Resharing therefore does not retire the old shares of a node whose key is stolen later. The encryption keys
are in the roster but not in the genesis, so a resharing has to collect them from registrations.

Resharing has since left these rounds: see [resharing.md](resharing.md).
