# Executing before finalization

## Problem

An executor started on a block when it was finalized. Its signed result then crossed the wide area to
consensus, and the draw shares crossed it back. On three regions at 5,000 tx/s, `finalization_to_result`
was 8 ms (30 ms expected at 25,000 tx/s) and `result_to_draw` 95 ms. Only the shares have to wait for
finalization (I9). The result does not, because the block ID is part of its input.

## Options

Times are from the proposal, with a one-way delay of 40 ms and an execution time E. Consensus nodes
vote at 40 ms, notarize at 80 ms and finalize at 120 ms.

| Trigger | f+1 results at consensus | Evidence that the executor has | Status |
|---|---|---|---|
| Finalization | 160 + E | A quorum | Measured; remains the fallback |
| Notarization | 120 + E | A quorum, for one more pairing per block | Timing measured (commit 09798eb) |
| Vote of one source | 80 + E | None | Measured and chosen (commit 55cca40) |
| f+1 votes, from all nodes to all executors | About 110 + E | One honest voter | Only reasoned about |
| The leader's proposal | 80 + E | None, and no node has checked it | Only reasoned about |

The notarization variant sends the same message later and has no certificate, so its figures omit that
pairing. f+1 votes need a second region, since one region has about a third of the nodes, and cost 640
messages per block. The leader's proposal reaches a remote executor hardly sooner than its neighbours'
votes, and lets every faulty leader reach every executor.

## Simulation (measured, virtual time)

The whole-system simulator without faults: 16 consensus nodes, 10 executors, three regions 80 ms apart,
about 40 tx/s. The figures are p50 / p99 of the time from a proposal to each executor's draw, over about
950 samples. Three seeds agreed within 1 ms. The simulator does not model CPU time, so E is an extra
delay on the links from executors to consensus.

| Trigger | E = 0 | E = 25 ms |
|---|---|---|
| Finalization | 179 / 213 ms | 205 / 238 ms |
| Notarization | 169 / 171 ms | 171 / 193 ms |
| Vote | 169 / 171 ms | 169 / 171 ms |

Four wide-area delays were the floor until [early-draw.md](early-draw.md), and the vote trigger stays at it.
I expected 40 ms at the median
with E = 0, but the median gains 10 ms and only the tail gains 42 ms. The probable cause, which I did not
confirm, is that some regions finalize early and one has f+1 executors of its own.

## Real processes (measured)

`remint devnet --profile medium --work 0 --emulate-round-trip 80ms --accounts 100000 --verifiers 13
--executors 4 --clusters 2 --consensus 10`, with the `drop` workload at 500 tx/s for 12 s. The 32-core
machine was shared and had a load average of 260 to 315, so only the differences mean anything. In each
run, the three variants ran at the same time. Medians in ms, as finalization / notarization / vote:

| Run | `finalized_to_result_quorum` | `finalized_to_sealed` | Wait for a receipt |
|---|---|---|---|
| 1 | 61 / 0.5 / 0.5 | 446 / 388 / 387 | 1104 / 1089 / 1059 |
| 2 | 55 / 0.5 / 0.5 | 446 / 369 / 362 | 1154 / 1060 / 1093 |
| 3 | 44 / 0.5 / 0.5 | 353 / 295 / 289 | 940 / 863 / 854 |
| 4 | 77 / 0.6 / 0.5 | 596 / 499 / 474 | 1552 / 1399 / 1376 |
| 5 | 157 / 0.7 / 0.5 | 1077 / 976 / 834 | 2523 / 2294 / 2204 |

The vote trigger lowered the p99 of the wait in runs 1, 3 and 4, and raised it by 23 and 12 ms in runs 2
and 5. E is a few milliseconds at this rate, so these runs do not separate the two early triggers.

Two earlier attempts failed. The unreduced medium profile at 2,000 tx/s overloaded the machine in every
variant. Running the variants one after another showed the result quorum falling from 33-47 ms to 0.5 ms,
but the machine's load changed the wait by more than the trigger did, and the vote trigger had the higher
median wait in four of six rounds.

## Choice

The vote, because it alone also hides an E of up to 40 ms. An executor cannot verify it, so the cost of a
false block is bounded instead:

- It takes one block per height, only from its 4 sources, and at most 8 heights and 16,384 transactions
  above the finalized chain.
- It uses only batches in memory. An unfinalized block causes no fetch and no missing-batch challenge.
- It ignores the sender of an abandoned block for 10 s. A pause of all early execution would let one
  faulty source disable it. Leaders that equivocate can get honest sources ignored, and the executor then
  waits for finalization as before.
- The engine keeps a block's speculative runs until finalization, so batches that are ordered again need
  no second run unless their observations changed. Reruns made during the abandoned execution are lost.

Consensus already held results above its tip without sharing for them. It now drops those of other
blocks at finalization, so that they cannot use an executor's quota of 4 results per height.

1,200 seeds of the whole-system simulation, with equivocating leaders and twins, had no violation.

## A forged block could not be aborted

The bounds above limit the size of a false block, and I took that for a limit on its time. It is not. One faulty
consensus node sent a child of each voted block with a block time of 0 and 16,384 expired transactions in one dependency
chain. Honest collectors had batched them once, so every executor had them in memory. Each forged execution took about 8 s,
which nearly covers the 10 s penalty, and 461 of 6,000 honest transactions were sealed (the defect report's figure for 198a0f1).

| Option | Cost of one forgery | Status |
|---|---|---|
| Abort when another block is finalized at that height or below | Until that finalization, about three message delays, once per source in 10 s | Built and chosen |
| Reject a block time before the tip's | Removes this example, but 16,384 signature checks of used transactions remain | Reasoned |
| Wait for two sources that agree | Two of 4 sources are faulty for 41% of executors when a third of the nodes are | Reasoned |
| The leader signs the block, and is blamed instead of the source | 21 faulty leaders get a turn each instead of at most 4 sources | Reasoned |

An abort waits for no run: queued jobs are dropped, and those in flight are bounded by the pool's credit. A penalized
source also loses its waiting blocks, with which it could keep honest ones out of 8 heights. `consensus:forge-block`
does both things.

## Equivocating leaders got honest sources ignored

With 11 equivocating and 10 withholding consensus nodes, the real `finalization_to_result` was 146 ms. Each equivocation got one honest source ignored
for 10 s, and an executor has only four. A source now has an allowance of 12 abandoned blocks, which regains one in 10 s. In the 900-node model that
took the mean time from the proposal to the draw from 201 to 165 ms (one seed). A forger gets 11 more forgeries at first, and the same rate as before.
Excusing only the blocks of views that failed was reasoned about and dropped, because a forger can name such a view.

With withholding and flooding collectors too, the model's median execution starts 237 ms after the proposal, which is the finalization and one round trip
for a fetch. Fetching for an unfinalized block would save about 100 ms (reasoned). It was not built: a forged block could name a fabricated batch of an
honest author, so such a batch could be neither stored nor charged until the finalization.
