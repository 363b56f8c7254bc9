# Slow, dead and returning leaders

## Problem

Every consensus node leads one view in 3.2 s, so the worst leader sets the p99. Leaders were skipped only after half a second
without any vote. A machine at a quarter of its speed has 2 cores for 3.6 cores of work: it falls behind, but it keeps voting, so
it counted as active and each of its views cost a timeout. A node that had just returned did the same while it caught up.
On 142 cores with 198a0f1, the `slow` scenario had a p99 of 1,359 ms from proposal to finalization, against 279 ms without faults.

## Options

| Option | Status |
|---|---|
| Skip a leader that has voted for neither of the last two notarized blocks, or that has not passed the last one when a view times out | Built and chosen (a3d44b2). It replaces the silence timer and the step counter |
| A stable leader that is replaced when it is slow | Reasoned. Fewer faults are met, but "slow" needs a threshold, and one censor holds the chain for its whole term |
| A reputation in the chain, as in Carousel | Reasoned. All nodes would agree, but it follows a fault only after a finalization and changes a signed format |

One signal covers slow, dead and returning nodes, and it needs no clock. A wrong skip costs one nullification and no delay. If
at most f nodes skip a leader, its view still succeeds without their Finalize votes.

## Measured in the simulator (virtual time, one seed each)

| | Before | After |
|---|---|---|
| 900-node model, network H, a tenth of the machines slow: arrival to ordered, p50 / p99 | 390 / 1,472 ms | 287 / 518 ms |
| The same without faults | 272 / 321 ms | 271 / 321 ms |
| `BenchmarkPowerLoss`, 7 consecutive leaders: p99 / longest gap | 715 / 611 ms | 437 / 333 ms |

## The idle interval

A leader without work waited 250 ms, and voters granted that time to every live leader. After a block with batches, an empty pool
means only that the leader missed the certificates, so it now proposes after the block interval, and voters wait no longer (c2a10ec).
By itself, p50 / p99 with 21 faulty leaders of 64:

| | Before | After |
|---|---|---|
| They vote but withhold proposals | 479 / 1,788 ms | 216 / 1,194 ms |
| They censor | 303 / 1,342 ms | 214 / 1,130 ms |

I first suspected ordering for the stalls of several seconds in the model's outage. With the verifiers below capacity the longest seal
gap was 510 ms, so those stalls came from overloaded verification.

## An accepted proposal

On 900 nodes without faults, executors abandoned two blocks in 25 s although no view timed out. The likely cause (reasoned from the
counters) is that one site waited for a late certificate, missed two votes, and had its leaders skipped after they had proposed. A node
therefore no longer skips a view whose proposal it has accepted. Any received proposal would not do, because a penalized leader could send one early.
