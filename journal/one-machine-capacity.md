# Capacity on one saturated machine

All figures are measured on 32 virtual cores, with `devnet --profile medium --work 1000 --accounts 200000 --emulate-round-trip 80ms` and `uniform` at 6,000 tx/s.
Runs within a table alternated. The machine's speed drifts by a fifth, so figures of different tables do not compare.

## Problem

The code [sealed about 3,050 tx/s](deadlines.md#capacity-on-one-machine) against up to 4,059 for 198a0f1. It made fewer checks, but left more cores idle,
[also without admission](service-rate.md#does-admission-leave-capacity-unused).

## Diagnosis

**The short runs overstated the gap.** 198a0f1 oscillates: within one run, it executed between 700 and 7,700 tx/s in intervals of 2 s. It also ends a load of 10 s with
a backlog of several seconds, which counted as admitted. The rates here are the client's receipts divided by the time until the last one. With loads of 30 s the gap is 1% to 9%:

| | 198a0f1 | 0e8938b |
|---|---|---|
| Sealed per second | 3,490, 3,850, 3,910 | 3,440, 3,560, 3,540 |
| Idle cores | 1.1, 0.8, 0.9 | 2.8, 2.7, 2.7 |
| Checks per sealed transaction | 23.1, 23.8, 21.4 | 18.6, 18.6, 18.9 |
| CPU per sealed transaction (ms) | 8.5, 7.8, 7.7 | 8.1, 7.9, 8.0 |
| Of that, verifiers / executors / consensus / collectors (medians) | 4.52 / 2.18 / 0.80 / 0.22 | 4.01 / 2.39 / 1.04 / 0.35 |
| Mean wait in a verifier's queue (ms) | 469, 528, 520 | 63, 63, 65 |
| Time with at least 256 runnable threads | 100% | 84% to 86% |

The guess was that some limit starved the pipeline. But samples of `/proc/stat`, every 20 ms, show **2.5 idle cores while at least 256 threads are runnable**. The work exists, and
the kernel does not spread it over all cores. The reason inside the kernel was not examined. The long queues of 198a0f1 probably hide the effect.

The other roles spend what the verifiers save. In one pair of short runs there were 8.5 views a second instead of 5.6, and an executor received 515 verifier reports a second instead of 30.
The verifiers' profiles have the same entries in both builds.

## Options

The 136 nodes could run over 1,100 threads of Go code, because [the limits](fixed-costs.md) applied only from 16 nodes per core. Each variant had three loads of 12 s.
Thread counts are the `GOMAXPROCS` of collectors / consensus / verifiers / executors and gateways.

| Variant | Sealed per second | CPU per transaction (ms) | Idle cores |
|---|---|---|---|
| Unchanged: 2 / 4 / 8 / 32 | 2,654\*, 2,942\*, 3,479 | 9.8, 8.5, 7.9 | 3.6, 3.2, 2.9 |
| A timer slack of 1 ms | 3,025\*, 3,477, 3,455 | 8.6, 7.8, 8.0 | 3.6, 3.3, 2.8 |
| `SCHED_BATCH` | 3,219, 3,735, 3,703 | 8.3, 7.3, 7.5 | 3.5, 3.3, 2.4 |
| 1 / 2 / 2 / 4 | 3,453, 4,181, 3,661 | 8.0, 6.9, 7.7 | 2.4, 1.6, 2.3 |
| 1 / 1 / 1 / 4, and the slack | 3,372, 3,626, 4,065 | 8.1, 7.6, 7.0 | 2.6, 2.7, 1.6 |
| **1 / 2 / 2 / 4, and the slack** | 3,654, 3,923, 4,200 | 7.6, 7.2, 6.9 | 2.2, 2.3, 1.6 |

\* The host took 1.8 to 3.5 cores in these runs, and at most 0.7 in the others.

The gain is from the threads. The last three rows overlap, so a gain from the slack is not established. The last row now applies from 4 nodes per core, on machines with at least 8 cores.
No machine of network A qualifies, and no node's code changed. Larger blocks, fewer reports and longer queues were not tried, because each would cost latency on separate machines (reasoned).

## Result

Loads of 30 s, each after 7 s of `market` at 2,000 tx/s:

| | 198a0f1 | 5ba71a5 |
|---|---|---|
| Sealed per second | 3,650, 4,070, 4,470 | 4,300, 4,520, 4,790 |
| Idle cores | 1.2, 0.8, 0.6 | 1.2, 1.0, 0.8 |
| CPU per sealed transaction (ms) | 8.1, 7.4, 6.8 | 6.9, 6.6, 6.3 |
| Admitted p99 at the gateway (s) | 7.3, 7.3, 5.7 | 1.6, 1.6, 1.6 |
| `market`, p99 of its last 4 s (ms) | 817, 573, 523 | 422, 429, 408 |

The new code seals 7% to 18% more in each pair, but the ranges overlap. 198a0f1 was not run with fewer threads, and might gain from them too.

In three of the 18 runs of the variants, none with the chosen one, executors lagged by 0.3 to 0.5 s on average and the admitted p99 was 3.1 to 4.1 s. The cause was not examined.
