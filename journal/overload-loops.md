# The loops of an overload

## Problem

With 100,000 tx/s offered, network H sealed 45,850 a second at commit 13a15b7b, and single seconds between 24,000 and 65,000. The same ledger then sealed a steady 50,000 with a p99 of 766 ms.
One machine showed a similar oscillation with each executor on one core. The guess was that both had one cause, in the executors. **They had different ones.**

## Where the time goes on 900 nodes (one traced run of each)

The *deciding check* is the one with which a height passed. The message pattern allows a p99 of 315 ms.

| Means, in ms | 50,000 offered | 100,000 offered |
|---|---|---|
| Finalization to result, over all executors | 39 | 144 |
| Draw to the arrival of the deciding check | 70 | 100 |
| **Its wait in the verifier's queue** | 85 | **257** |
| Its run | 65 | 95 |
| Draw to approval | 270 | 470 |

| Machines, at 100,000 offered | Computing | Kernel | Stolen | Idle | A check's arrival to its answer: p50, p90 (ms) |
|---|---|---|---|---|---|
| Six fast verifier machines | 47 to 50% | 8 to 9% | 0 to 1% | 39 to 41% | 35 to 54, 113 to 166 |
| Six slow ones | 45 to 58% | 13% | 4 to 20% | 20 to 27% | 125 to 146, 373 to 408 |
| Seven timely executors | 41 to 49% | 22% | 1 to 9% | 25 to 30% | |
| Their workers | 59 to 63% | 6 to 10% | 1 to 11% | 22 to 32% | |

- **The queue is at the slow verifier machines, and yet they idle.** Their input is on or off: consecutive blocks had 38, 38, 19, 8, 0, 2 and 0 chunks. The gateways admitted a burst after each burst of seals, and nothing in between.
  The first seconds after a restart of all nodes have the same pattern. Those machines would be full at 58,000 to 63,000 tx/s (calculated).
- Pushes are second: 47 of 244 deciding checks arrived over 150 ms after the draw, and so did 37 of 238 at 50,000 tx/s.
- Blocks stayed within two cycles of chunks, and the receipts of the inspected heights followed their seal within about 30 ms. Neither block sizes nor the gateways' streams were a cause.

## One machine: starved goroutines (measured)

The network had 4 executors on one core each, `--work 5000`, round trips of 80 ms and 5,000 tx/s offered for 20 s. Each row is one run. The variation is the standard deviation of the sealed rate of each second, over its mean.

| | Sealed a second | Variation | Admitted p99 (ms) |
|---|---|---|---|
| Before | 1,593 | 0.94 | 7,574 |
| `GOMAXPROCS=2` | 1,592 | 0.08 | 3,287 |
| `GOMAXPROCS=3` | 1,425 | 0.06 | 2,232 |
| **Each slice yields first** | 1,517 | 0.10 | 2,070 |
| Both, with 2 | 1,552 | 0.24 | 4,059 |

Four further pairs alternated on a busier machine:

| | Sealed a second | Variation | Admitted p99 (s) |
|---|---|---|---|
| Before | 1,590, 1,555, 1,644, 1,490 | 0.68, 0.27, 0.57, 0.58 | 12.0, 2.5, 9.4, 10.6 |
| Each slice yields first | 1,376, 1,336, 1,488, 1,304 | 0.09, 0.14, 0.09, 0.13 | 2.4, 3.1, 3.8, 2.0 |

**On one core, the steady rate is 9 to 14% lower.** Ordering no longer pauses, so there are 40% more blocks, and their pairings take over 7% of that core. The executors also used 0.90 of it instead of 0.93, and all of it with `GOMAXPROCS=2`.

The [bug](bugs/saturated-executor-reads-no-messages.md) was in the order in which Go schedules goroutines. The yield was chosen because it holds for any `GOMAXPROCS`. Under a CPU quota, the runner would also occupy a spare thread.
The trace of the run with both shows bursts from the gateways. On H, only a saturated worker fills all its threads, so the gain there should be in its relayed pushes (reasoned).

## A lag that sustains itself (measured)

On H, lagging executors ran contracts while their workers idled. To reproduce that, one executor counted 8 cores and was then confined to one. Its worker had 3, with `--work 700` and 22,000 or 23,000 tx/s.
Each option alternated three times with the version before it. Other jobs disturbed the machine, so only the pairs are comparable. Cells are the mean time from finalization to result, in ms.

| Option | Before | After | Verdict |
|---|---|---|---|
| No local speculation while blocks wait | 10, 159, 128 | 199, 82, 380 | No gain |
| A window of 200 ms for every worker that was recently idle | 81, 336, 824 | 13, 15, 375 | A slow worker is idle at times too, and would take whole bursts |
| That window only while the executor is behind | 1,627, 1,173, 23 | 1,712, 222, 103 | It repeated 44 to 79 jobs a second, probably after false suspensions |
| **Also a longer timeout then, and a returning worker keeps its jobs** | 1,365, 484, 539 | 62, 376, 35 | The best, but reverted: commit 0eaea71b has it. With it, `TestLazyVerifiersAndWithholdingExecutorsLeaveNoBacklog` fails with seeds 1, 5 and 6 of six, and without it with 5 and 6 |

The last pairs executed 11,000, 20,800 and 18,700 tx/s before, and 22,400, 18,500 and 22,900 after. Three more at 25,000 tx/s executed 16,200, 15,400 and 18,500 before, and 16,300, 20,200 and 23,100 after. The contract's share of the executor fell from 14 to 18% to 7 or 8%.
With `--work 5000` and saturated workers, three pairs showed no difference beyond a noise of 30%.

## The first block after a stall

On H, all consensus nodes were paused for 15 s at 25,000 tx/s, once. From their resumption, leaders changed for 1.2 s. The first block then had 32,768 transactions, because a leader's budget grew with its parent's age.
That is too many for early execution. The block took 0.55 s to execute while the verifiers idled, and 1.1 s to verify, so it was sealed after 3 s. The gateways then admitted almost nothing for 2 s.

The budget for the parent's age now fills a block only to 12,288 transactions. These are three seeds of the **model**, with `-network H -work 700 -scenario stall -period 4s -duration 11s`:

| | Sealed in the second after that of the resumption | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Before | 28,000, 44,000, 51,000 | 1,925, 2,074, 1,817 | 5,962, 5,811, 5,737 |
| After | 49,000, 66,000, 59,000 | 1,853, 1,499, 1,544 | 5,715, 5,320, 5,344 |

A lower limit on every block was only reasoned about. Voters do not blame a leader for what a full block omits, so a faulty leader could hide behind it. The pacer's deferrals have no such exemption.

## Not built

| Option | Evidence |
|---|---|
| One thread for a check on a busy machine | 14 processes on 8 cores took 128 to 141 µs for a transaction with 9 threads, and 128 to 132 with one (measured) |
| Fuller blocks behind a backlog | A chunk's fixed cost is about 3 ms on H, so full chunks would save 3 to 4% of the verifiers' time (calculated). With 60 verifiers on 8 cores, a block interval of 130 ms sealed 12% and 17% more than one of 50, in two pairs. The wait would use half of the time after which a leader is replaced |
| Less CPU time on executors and workers | The contract is 83% of a worker, and 13% of an executor at 50,000 tx/s. The next items there are the trie with 12% and speculation with 10%, in which no function exceeds 3% |
