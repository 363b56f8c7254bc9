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

## Judging a leader once

The next real run still abandoned 8 blocks in 300 s. The model reproduced an abandonment with all consensus machines at 0.3 of their speed, and its
trace showed why: a leader was judged at each of nine view changes, so Nullify votes accumulated until, just after it had proposed, f+1 made everyone
join. A leader is now judged once, two turns before its own (08b9d6d). It sees those votes before it proposes. That this also explains the
real run is only reasoned.

I expected that one sample would also be better because it skips fewer healthy leaders. But a timely skip costs only a signature, and a starved
leader costs a long view. With all consensus machines at 0.22 of their speed, the whole wait in the model was:

| Five seeds at 3,000 tx/s | Mean p50 (ms) | p99 (ms) |
|---|---|---|
| Without any of the changes here and in [arrival-to-draw.md](arrival-to-draw.md) | 537 | 756, 687, 667, 733, 662 |
| With them, and a leader is skipped if it lags when it is judged | 521 | 666, 687, 735, 830, 614 |
| The same if it lagged within the last 8 views (chosen) | 520 | 669, 652, 699, 731, 628 |

A fifth or more of the views are skipped in each row, so that figure is a symptom of starvation and not the cause of its latency.

Starved nodes could not shed load, because certificates cost the same however slow the views are. Gateways now lengthen their grouping by the
time that busy blocks are late, up to 100 ms. By itself, at 0.2 of the speed, that took the p50 of two seeds from 1,043 and 993 ms to 882 and 917.
The p99 there stayed between 1.2 and 2.3 s in every variant, the old code included.

## Leaders that withhold their proposals

Such a leader cost four voting rounds, and consecutive ones lengthened the timeout by half each. A missing proposal now times out after two rounds.
Timeouts grow only when proposals turn out to be late, or after more than f timeouts. In the ordering simulator with the signature double, one seed:

| | Before | After |
|---|---|---|
| 21 leaders vote but withhold: p50 / p99 / longest gap | 2,020 / 6,269 / 2,654 ms | 212 / 2,512 / 1,103 ms |
| 7 consecutive leaders lose power: p99 / longest gap | 417 / 317 ms | 350 / 224 ms |

That seed is much worse than the one under "The idle interval". A run of withholding leaders that have no penalty yet still costs about 200 ms each.

The p99 exceeded the longest gap because the leaders' budget for bursts was per block, so the backlog of a stall drained slowly. It is now per time
since the parent block, up to 500 ms. By itself that took the p99 from 2,512 to 1,057 ms, and from 832 to 469 ms with 21 equivocating leaders. In the
900-node model with 21 withholding leaders (12,000 tx/s for 20 s), the whole wait's p99 went from 2,415, 1,325 and 1,307 ms to 1,500, 1,285 and 1,441.
With flooding collectors, whose bursts it also admits, it went from 1,260 to 1,330 ms (one seed).
