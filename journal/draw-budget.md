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
