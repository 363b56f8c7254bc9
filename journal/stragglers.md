# Why the last chunk of a block is last

## The trace

Commit 3c97040c ran **once** on network H, whose verifiers lost 7% of their time. The cells are means in ms, for all checks and for the check that decided a block.

| At 25,000 tx/s | Draw to the last chunk, p50 / p99 | Checks | Push | Queue | Run | Intake and sync | Return |
|---|---|---|---|---|---|---|---|
| Step | 113 / 197 | 24 | 12, 19 | 0, 2 | 13, 30 | 7, **27** | 31 |
| 126 verifiers are down | 281 / 459 | 34 | 30, 55 | 11, **82** | 34, **81** | 10, 35 | 25 |

- **Three of the 39 machines decided 36 and 38% of the blocks.** They lost 29 to 68% of their time. On the slowest, the sync took longer than the run, but the weights saw only the run, so they kept up to 75% of their work.
- **During the outage, the other machines were only 17 to 42% idle.** The median answer came 60 ms after the draw, but a few machines at a time queued for five to ten blocks. I estimate that late hedges saved 80 ms, for 10 to 15% more work.
- **The outage was detected after 150 ms,** and four blocks were drawn before the demotion. They had 51 to 72 checks a chunk, where I estimate that 45 were needed. Each replacement of a failed verifier had enlarged the budget for further hedges.

## Changes

A verifier now adds its sync to the reported check, but not to its backlog. That had been [removed](stopped-or-late.md#what-failed) together with two other changes, without a measurement of its own. Replacements of failed verifiers now use up a result's budget.

A queueing simulation drove ten real `Aggregator`s with the trace's machines: their cost of a check, their stolen time and their syncs. It is not committed. Without a change it gave 109 / 183 ms and 23.8 checks in the step.
For the outage I took a further tenth of the machines' time, so that it matched the trace. The cells are the ms from the draw until a block and all earlier ones have passed. **Neither change was measured on real machines by itself.**

| Simulated, means of 4 seeds in the step and 9 in the outage | Before | The sync | And the budget |
|---|---|---|---|
| Step, p50 / p98 | 109 / 178 | 104 / 152 | |
| Step with a fifth more stolen time | 138 / 235 | 126 / 220 | |
| Outage | 269 / 428 | 245 / 387 | 244 / 378 |
| Its first 4 s: the median, the second worst block, and the checks of the first five | 382, 753, 52 | 360, 742, **56** | 341, 703, 52 |
| Outage with 22% more stolen time | 459 / 835 | 408 / 678 | 410 / **710** |
| Its first 4 s | 668, 1,052, 56 | 647, **1,060, 60** | 594, 973, 53 |

| Tried in that simulation, with two to six seeds | Result |
|---|---|
| Steeper weights, or full weight only up to 1.1 times the typical check | Up to 30 ms less during an outage, but 61 to 70 checks at its onset, and up to 230 ms more |
| No hedges above a load of 0.35 | The p98 of the outage doubled. |
| Spares for two stragglers in the step | A p98 of 133 ms against 156, for 28 checks against 24 |
| A report of the weights at every tick | Within the noise, for four times the messages |
| A second run starts behind one or two waiting checks, instead of four | No gain with two, and 25 to 70 ms more with one |
| A verifier drops the checks of a passed result | 20 ms less during an outage. It would need a proof from the executors. |

## What remains

The onset needs about twice the step's checks from three quarters of the machines, which is all of their capacity. The slowest machines then queue for 400 ms, and no scheduling that I tried avoids that.
A sync beside the run would save most of the deciding check's 27 ms, but [breaks I4](forwarded-reports.md#the-pairing-and-the-sync).
