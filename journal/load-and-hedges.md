# One load for spare checks and hedges

## Problem

[On 900 nodes](weights-on-900-nodes.md), a transaction had 27.6 checks at 25,000 tx/s, where 21 would do. Spare checks were all on or all off, and near the capacity a block waited for every straggler.
Seven conditions decided when a verifier was replaced or awaited. One of them trusted the reported backlog, so f false reports raised the median wait from 0.4 to 1.1 s.

## What a check buys

I replayed 155,548 traced checks of [network H with `--work 1`](behind-the-verifiers.md) under other policies, with 17 chunks and the tables of rules 5. That ignores the effect of the load on a check.
A check took 17 ms at the median, 173 at the p99 and 301 at the p99.9. The cells are the checks of a transaction, and the p50 / p99 in ms from the draw to the last approval.

| Resting verifiers, the slowest first | No spares | The same, hedged after 160 ms | Spares for one straggler | The same, hedged after 130 ms | Spares for two |
|---|---|---|---|---|---|
| 0 | 20.0: 267 / 579 | 22.4: 242 / 351 | 24.0: 191 / 385 | 26.0: 186 / 273 | 26.0: 159 / 286 |
| 25 | 21.0: 254 / 405 | 22.5: 231 / 324 | 24.0: 174 / 292 | 25.6: 173 / 250 | 27.0: 144 / 248 |
| 100 | 24.0: 192 / 337 | 25.0: 192 / 286 | 28.0: 145 / 266 | 29.0: 145 / 237 | 31.0: 122 / 221 |

- **Fewer checks and a shorter tail exclude each other at moderate load.** The former setting is near 27.0 with 144 / 248. Three checks fewer cost about 30 ms.
- Hedging the last few checks is the cheapest gain, and the only one that a fleet near its capacity can afford.
- I expected decisive resting to help. Beyond the slowest 5% it costs more than spare checks for the same gain, so the law for the speed is unchanged.

## The design

One number, the [load](../docs/control-loops.md#verifiers), sets the spare checks and the budget of a result's hedges. A round of hedges replaces all missing checks or none, because a block waits for its slowest.
No report delays a deadline. Only approvals of earlier checks do, which an executor sees for itself.

A queueing simulation drove the real `Aggregator` with shared cores, stolen time and a heavy tail of syncs. It was fitted to the traces, I tuned on it, and it is not committed.
The cells are as above, for three seeds. The later column includes the [new stages](joint-stages.md), which save 0.7 checks.

| Simulated | Before | After |
|---|---|---|
| H, 25,000 tx/s | 27.3: 147 / 215 | 24.2: **172 / 260** |
| H, 40,000 tx/s | 24.6: 250 / 515 | 21.6: **276** / 368 |
| H, 52,000 tx/s | 22.2: 461 / 919 | 22.3: 381 / 595 |
| H, 25,000 tx/s, a changing tenth at quarter speed | 29.7: 166 / 526 | 27.1: **204** / 513 |
| H, 25,000 tx/s, a quarter silent | 29.6: 194 / 1,651 | 27.6: **238** / 1,220 |

`maxBaseStageLoad` of 0.4 would restore spares for two stragglers at 25,000 tx/s. An earlier version then had 28.2 checks and 144 / 205, against 25.4 and 168 / 241.

| Tried in that simulation | Result |
|---|---|
| Hedge each late check while a result's budget lasts | The first ones spent it: a p99 of 528 ms at 25,000 tx/s, against 381 with rounds |
| No hedges at the draw for low weights | A p99 of 656 ms with the slow tenth, against 502 |
| Eject at every miss, whatever the verifier has approved | 170 honest ejections with the slow tenth, against 17 |
| Steeper weights, from 1.6 times the typical check | No gain at 25,000 tx/s, and a p99 of 1,152 ms against 881 at 56,000 |
| Cancel the checks of a passed chunk | Only reasoned. Spare checks start with the planned ones, and without hedges no chunk passes before its last check. |

## False reports

The model's small network ran 9,000 tx/s with f faulty verifiers, once for each cell. The cells are the p50 / p99 of the wait in ms.

| Each row adds to the one above | Silent | `report-backlog` | `report-idle` |
|---|---|---|---|
| Before | 436 / 526 | 1,143 / 1,227 | 1,528 / 1,971 |
| No report delays a deadline | 479 / 613 | 614 / 996 | 1,189 / 1,576 |
| A verifier that returns from an ejection is hedged until it approves | 437 / 525 | 439 / 667 | 1,266 / 1,774 |
| It returns at a weight that the headroom allows | 430 / 536 | 440 / 1,064 | 465 / 594 |

The first ejection had always worked. The cost was that all f returned after 4 s, and every block waited for them again. The p99 is still above that of silence,
and a verifier that answers just within its deadline is hedged only while there is headroom.

## Real processes

Commit 6977b357 alternated with this change on `bench/pinned.sh`, with seeds 1 to 3. The cells are p50 / p99 in ms.

| | Before | After |
|---|---|---|
| `shared`, at 37b51d1c, for 14 s | 1,172 / 3,772, 987 / 1,954, 969 / 1,713 | 855 / 1,184, **1,018** / 1,483, 963 / 1,461 |
| Its checks | 19.3, 18.9, 18.4 | **21.0, 22.2, 21.2** |
| `shared`, at 68a592e8, for 12 s | 1,416 / 2,361, 1,054 / 1,704, 999 / 1,551 | **1,554** / 2,314, 745 / 1,295, **1,163 / 1,641** |
| Its checks | 18.6, 18.7, 19.0 | **22.5, 23.2, 23.2** |
| `step`, the same runs | 658 / 1,035, 464 / 829, 425 / 529 | 492 / 631, 481 / 595, **435 / 552** |
| `outage`, the same runs | 1,160 / 1,740, 686 / 1,164, 498 / 1,317 | 851 / 1,744, **847 / 1,432**, 512 / 1,191 |
| Its longest seal gaps | 1,041, 657, 861 | 811, 679, 740 |

The host was contended in seed 1 of both series and in seed 2 of the second, and more so before the change. The simulation had missed that 68a592e8 hedges a saturated fleet.
In 37b51d1c, the median check weighs more in the load and slows the weights, and a verifier that approves earlier checks is awaited twice as long. I made those changes together.

**The target is missed:** the p99 of `shared` is over twice that of `step`. The verifiers are only a part of that. Its draw comes 240 to 410 ms after the proposal at the p99 instead of 160, and a batch waits up to 600 ms for its block instead of 160.

Network H ran commit 4ab15fd0 once, which has other changes too. It had 23.6 checks and a p99 of 583 ms at 25,000 tx/s, and 25.1, 23.3 and 21.6 checks at 40,000, 48,000 and 56,000.

## What remains

- **The queues are still unequal near the capacity.** At 48,000 tx/s on H, the faster half of the verifiers answered in 30 to 80 ms, and the deciding check queued for 218 ms at the median.
  Three quarters of the deciding checks were on the slowest 35%. Too many verifiers are slower than the fastest for resting to help, since 87 already rested.
- About a third of the deciding checks there arrived over 100 ms after the draw, as a hedge or a late push. The trace does not tell those apart.
- A reported check omits the wait for its sync, so a slow disk lowers a weight only through late checks.
