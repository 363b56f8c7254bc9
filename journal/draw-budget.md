# A cumulative bound on draws

## Problem

I9 bounds the escape of one drawn result. An executor had one attempt per input, and a wrong one was convicted when the right result
of that input was sealed. But a void changes the input of every unsealed height, so no result of the old input is ever sealed. With
more than f colluding executors, a review drew 600 wrong results at 30 heights with 20 voids, and nobody was convicted. At one void
per block and 256 unsealed heights, that extrapolates to 15,000 draws a second, or 2^30 in 20 hours.

## Options

| Option | Verdict |
|---|---|
| Convict an executor that signed over a batch that is later voided | Reasoned only. A partition makes honest executors do that. |
| One attempt per height, whatever the input | Reasoned only. The honest executors then have none left after a void. |
| Draw again only after the height is kept | Reasoned only. A keep without approvals lets colluders make an unavailable batch permanent. |
| Two attempts per block until the parent is sealed | Chosen. **Measured:** 78 draws instead of 600 in the reproduction. Alone, it still allows about 15 draws per block, or 2^30 in 41 days (calculated). |
| A budget of 1,024 attempts that lead to no seal, with one refund every 256 blocks | Chosen as well. Alone, a burst of voids would also exhaust the honest executors (reasoned). |

## The bound

An honest node counts each of 10 executors toward at most 1,024 + B/256 results that are never sealed, in B blocks. A share takes 4
executors, and a draw takes 22 of the 43 honest nodes. That gives at most 10/4 x 43/22 x (1,024 + B/256) draws, which is about
5,000 + B/52. At 20 blocks a second, a year of uninterrupted attack gets 12 million draws, and so succeeds with probability 1.1%.

The budget is not stored. A new epoch renews the first term, and so does a restart, for that node's part of it. Executors cause neither.

## The cost to honest executors

They normally sign nothing at or above a missing batch, so a void costs them no attempt. If they did sign, the first block with voids
is free. After a second, the affected heights are drawn one at a time. In the reproduction, where they sign all 20 inputs, the backlog
of 30 heights was sealed in 9.9 s instead of 0.4 s (simulated time, 80 ms round trip). The window bounds that backlog. An executor
that has exhausted its budget waits at most 256 blocks, and each seal then returns the attempt that it used.

### With withheld pushes

Heights that are drawn one at a time also pay their timeouts in sequence. In `TestUnservedBatchIsVoidedAndExecutesOnce`, three of four executors sign
above every void and push nothing. On an overloaded machine, the honest collectors started late, so the voids covered about 50 heights. The history
showed 3 to 6 s per height, and transactions exceeded their 90 s. The first guess was the prefetch of withheld batches, but the test also failed on 6fc2742, which has none.

Two timeouts recurred at every height (calculated for blocks of 200 ms):

| Timeout | Change |
|---|---|
| Up to 2.4 s per pull, which asked the same silent executors first. Only a push changed the order. | A valid reply changes it too. |
| 1.6 s until the first request. With less than a quarter of the approvals, an aggregator assumed a backlog and sent no reminder. | If no lower height is unsealed at the draw, it sends the reminder after 0.4 s plus twice the reported delay. |

**Measured** with the honest collectors stopped until height 55, in one concurrent run each, at a load average of 380 to 520 on 32 cores:

| Version | Outcome |
|---|---|
| 6fc2742 | 30 of 125 transactions timed out |
| Before these changes | 33 of 122 timed out |
| The order of pulls alone | Passed in 139 s |
| Both changes | Passed in 105 s |

An early reminder at every height was rejected by reasoning, because it adds requests under an overload. More pipelined attempts would weaken the bound above.
In [the model](drop-day-model.md), one seed of 4 s kept its p99 of 439 ms when healthy, and went from 438 to 439 ms with three withholding executors.
