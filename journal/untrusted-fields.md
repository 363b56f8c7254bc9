# Untrusted fields

## Problem

One consensus node could stop every executor with an unsigned `VotedBlock` whose `Demoted` had more bits than there are
verifiers. The executor ran the block early and passed the count to the sampling code, which panics on invalid parameters.
The existing Byzantine behaviour `mutate` had not found it: it changes one byte, so a bitmap rarely grows, and a changed
payload no longer matches its hash. A review's mutator of whole fields found it within 8 seeds.

## The mutator

| Option | Covers | Result |
|---|---|---|
| Mutate at the sender, as the review did | Only the types that the faulty node sends in the scenario | Found the defect. No workers, no membership, and no request that a healthy node never sends |
| A list of message types with a generator each | What the list names | Reasoned only. Each new type needs an entry |
| **Wrap the receiver's `Env`** | Every registered route, from every permitted role | Chosen. It forges from the latest message of the type, or from the zero value |

A test compares the mutated types with every `wire.MessageSpec` in the source, so a type that no simulated node registers
fails it. With the new check removed, seed 16 finds the panic again. The first 400 seeds with the check found no other panic.

A mutation invalidates the signatures that cover it, but a Byzantine node can sign anything. The first version signed results again, and no
other message. In the signature double, the Byzantine members now have wildcard keys, whose signature is the same for every message. That covers
votes, approvals and any later signed type.

The one "wrong result" that a sweep reported came from the checker, which had kept a mutated batch under the header of the real one.

Two further findings were not defects. A `Job` with a work of 2^63 occupies its worker for good, but a worker belongs to its executor's
operator, so the simulation drops such jobs. A faulty member that stays can withhold its confirmation of a resharing.

## Message type numbers

`RelayOffer` and `EpochUpdate` both had 130. `Router.Register` panics on a shared number, but only if one node receives both.
A central list of constants would not prevent a repeated value either, unless it used `iota`, which renumbers messages by
accident. A test now reads all numbers from the source.

## `CertificateRequest`

A consensus node answered every request, and charged its anticipation budget by the view that the request claimed. It now
answers each node once for each certificate, which needs no rate or timer, and takes the view from the proposal that it has
verified. The first version recorded the view only if the certificate was there before the proposal. That is the rare order, so
the budget was never charged, which an existing test showed.

## Block time

A leader could choose its parent's time plus one interval. After an outage of an hour, its block would execute transactions that
had expired an hour ago, or accept an entry to a raffle after its end. All options were reasoned, and the last one was built.

| Option | Fault |
|---|---|
| A validity rule in rules version 4 | Stored history has no clock to check against |
| Refuse a block that is older than a constant by the voter's clock | Fast clocks on more than f nodes, or delays above the constant, would halt the ledger. Neither did before |
| Bound it by the time since the parent arrived | Unknown after a restart, which is the case that matters |
| **Refuse a proposal that is 6 s older than the (f+1)th oldest leader's latest** | A node that was itself paused is lenient until those leaders propose again |

The rule rejects at most f leaders at a time, whatever the voter's clock. It affects only votes, so it needs no rules version.
