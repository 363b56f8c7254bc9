# Whole-system simulation

## Problem

Each role was tested against scripted neighbours, and no test ran them together under faults. The defects that matter
most need several rare events in one order, so the tool has to try about 100,000 schedules and replay any one of them.

## Signatures

Two seeds with real signatures took 20 s, and the first 40 seeds with a double took 0.145 s each (both measured, on one
core of a busy machine, on different mixes of seeds). The first rate needs days for 100,000 seeds.

| Option | Verdict |
|---|---|
| Memoise pairings across the nodes of a run | Reasoned only. Each vote is still signed once, at 0.16 ms, and each distinct aggregate verified once, at 1 ms. It also puts a cache into production code. |
| A signer interface in the configuration | Reasoned only. It would put forgeable signatures one option away from a real node. |
| A double behind the `fakecrypto` build tag | Chosen. It panics outside a test binary, and the roles compile unchanged. |

The double keeps what the protocol relies on: signatures are unique and aggregate, and a wrong key or message fails. It
has no curve encodings and no real secret sharing, so `go test` also runs a seed with real signatures. With the double the
profile is flat: allocation is 23%, and SHA-256 and encoding are about 8% each.

Executors size their jobs by `GOMAXPROCS`, so a run sets it to 1 and a sweep uses one process per core.

## The checker

It sees only messages and client answers, and no private state of a role. It executes each sealed block again with its own
sequential `contract.Host`, so it shares the contract, the admission rules and the trie with production, but not the
engine. Nonces are also counted apart from the state, which is what catches a defect in the shared admission rules.

## Planted bugs

A build overlay applies each one, so production code has no switch. These are the first seeds that reported them, which
move when the roles change.

| Bug | Seed | Violation |
|---|---|---|
| Quorum of f+1 | 0 | Two blocks finalized at one height |
| No nonce check | 0 | One nonce executed at two heights |
| Votes sent without a sync | 0 | A node signed both Finalize and Nullify in one view |
| Silent verifiers replaced one for one | 32 | A forged result sealed |

The skipped sync first showed as a stall, on an earlier version, so the test continues until a safety violation. One-for-one replacement
is harmless in a small network, where the first stage already needs f+1 approvals. Collusion runs therefore have 49
verifiers, and withhold chunk data from the honest ones so that no challenge hides the defect.

Once peers could reveal a lost vote at a restart, the skipped sync mostly showed as a stall again, and only 2 of several hundred seeds signed twice.
It now runs `TestPowerLossRightAfterAProposal`, in which no peer has the vote. All 6 seeds of that report it.
That shows only a second Notarize vote, so `TestPowerLossRightAfterAFinalizeVote` adds the original case: Finalize, and Nullify after the restart.
Its bug skips only the sync of a single Finalize vote, because a node that has also lost its Notarize vote detects an old disk and abstains.
4 of 20 seeds report it. A node whose crash keeps the unsynced notarization signs Finalize again.

Locks turned the vote without nullifications into a stall: 11 of 1,000 seeds, and no fork. That bug now also removes the locks, and runs
`TestLeaderCannotSkipAViewWithoutANullification`. All 10 seeds fork with a delay of 500 ms. None of 6 did with 80 ms, at which the first
block can be finalized before its sibling is notarized.

## What it found

- **Sealing stopped for good after all executors restarted more than 32 heights above their archives.** Each switched to
  catching up from write sets, which none had. 15,500 seeds of the generic faults missed it. It was suspected from reading
  the catch-up rule, and a fault made for it (drop seal records, then restart the executors) hit it in 7 of about 2,500
  seeds. A catch-up without progress for 2 s now yields to execution, from the batches that holders keep until their own
  archive is synced. Random faults rarely last long enough and end in the right crash, so read for such pairs.
- **Two stalls were the harness's fault.** A write that failed off the event loop stopped its node after the full disk had
  ended, and nothing restarted it.
- **Wrong guess:** that roles which had never run together would fail at once. The first 40 seeds passed.

## Sweep

With the `byzantine` and `fakecrypto` tags, and after that fix, 29,500 seeds passed, on three successive versions of the
roles. The slowest recovery took 34 s of virtual time. Of four slow ones that were examined, each kept sealing while it
drained a backlog through the window of 128 transactions.

Seeds 0 to 99,999 then ran on commit 91e8e92, in 15 minutes, and two failed. Both runs were inside the fault bounds, and
both defects were in the rejoin of a consensus node before its first certificate. Commit e13319d fixes them.

- **Seed 15993: sealing stopped at height 2 while 824 blocks were finalized.** The rejoin record was written without a
  sync, on the grounds that the first vote syncs it. A node crashed 3 s after its start without having voted, lost the
  record, and abstained through height 3 as after a lost disk. With two Byzantine nodes of seven, that height could get
  only four of five draw shares. The record is now synced when it is written.
- **Seed 53843: two Notarize votes in view 1.** The leader voted, a power loss erased that vote from its peers' memory,
  and its disk was then emptied. No reply showed a certificate or a vote, so it took the network for new. The node
  counted against f, so no fork was possible, but I4 promises more. The other options for it were only reasoned about.

| Option for seed 53843 | Verdict |
|---|---|
| Only sync the rejoin record | It does not help: a late starter and a node with an erased disk still get the same replies. |
| Exempt an empty disk in the checker, like an old one | It weakens a guarantee that can be kept. |
| An unsigned flag in the reply, that the requester had joined | One faulty node could make all others abstain at launch. |
| A signed launch vote that q-1 peers sync before the node's first vote | Chosen. It costs one sync at each peer, once per node and epoch. |

The fix changes every schedule, so a passing replay of the two seeds proves nothing. The regression tests build each
schedule directly, and fail without it: `TestRejoinRecordSurvivesPowerLossBeforeFirstVote` and
`TestEmptyDiskBeforeFirstCertificate`. With the fix, seeds 0 to 3,999 and 1,000 seeds of `TestEpochSeeds` passed. Seeds 0
to 99,999 were then run again on b9912c0, with no failure. Seeds 0 to 27,999 passed on d65547e.

The slowest recovery of the 100,000 took 66 s (seed 18049). For a minute it sealed one or two heights every 8 s, and in
the interval that was examined the delay was one node's `KeepHeight` vote. That vote waits for the stall timeout, which
follows approval latencies, so samples from the fault period were the suspected cause. [recovery.md](recovery.md)
confirms and removes it.

## 100,000 seeds with field mutation

Seeds 0 to 99,999 of `TestFieldMutationSeeds` ran on 22a1795. Five failed, by two defects of the test. A second reader confirmed each cause, and checked its correction.

| Seeds | Report | Cause | Correction |
|---|---|---|---|
| 16772, 26511 | A wrong `nonce_used` | The refusal was right. Only a faulty node had sent its seal so far, and the checker reads honest nodes' messages. | The checker verifies and records the gateway's seal first. |
| 59440, 63420, 80850 | Transactions without an answer | An executor's conviction invalidated the pending change of the rules, and nobody proposed another. All 196 transactions needed those rules. | The scenario proposes again after a conviction. |

Those five seeds pass now. The other seeds were not run again.

## Not covered

Workers, checkpoints (runs archive far less than their threshold), the HTTP layer, torn writes inside a storage batch,
faults in the first 1.5 s of a network, and successive disk losses of more than f nodes of one role.
