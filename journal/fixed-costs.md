# Fixed CPU costs of a full-size network

## Problem

On one 32-core machine the idle `full` profile took 17 cores, and sealed only part of 2,000 tx/s ([baseline.md](baseline.md)).
Profiles and message counts showed four causes.

- **Blocks.** Four empty blocks a second took 7-8 cores of consensus, so about 1.8 s of CPU time each. Under load the leaders
  propose as fast as they can, up to 20 a second, so consensus takes whatever CPU is free.
- **Pings.** Each verifier pinged all 10 executors every 400 ms: by calculation about 13,000 a second. Idle verifiers and executors
  took 6 cores.
- **The Go runtime's monitor thread.** An ordinary system call wakes it, and it then polls every 20 us. It made half of the context
  switches and a quarter of the idle CPU time. CPU profiles omit it; the threads' `schedstat` showed it.
- **Timeouts for separate machines.** Without spare CPU, verifiers changed suppliers 300 times a second.

## Changes

1. The `full` profile has a block interval of 400 ms. The idle interval (2 block intervals), the gateway's flush interval (0.4) and
   the lease's probe delay and timeouts (2) have floors that follow it. None applies at the default of 50 ms.
2. Verifiers and collectors ping an idle link once per `GetLink`. A busy link that falls silent is pinged as early as before.
   Executors and gateways are excluded, by reasoning: their failover would otherwise select peers that failed at the same time.
3. Small socket reads and writes are raw system calls on Linux, which do not wake the monitor thread.
4. From 16 nodes per core, nodes start with `GOMAXPROCS` 1 (4 for executors, gateways and workers) and a timer slack of 1 ms.

## Measurements

The machine was shared, and **each figure is one run**, so these indicate gains and do not establish them.

`full`, 100,000 accounts, `--work 0`. Cores are those of collectors / consensus / executors / verifiers / gateways.

| | Before | All changes |
|---|---|---|
| Idle cores | 2.7 / 8.0 / 2.5 / 4.0 / 0.3 = 17.4 | 1.6 / 2.7 / 0.9 / 1.6 / 0.1 = 6.9 |
| Cores with 2,000 tx/s offered for 12 s | 2.4 / 9.9 / 3.3 / 10.7 / 0.6 = 26.9 | 1.8 / 7.0 / 2.6 / 6.4 / 0.6 = 18.4 |
| Sealed, of 24,000 | 9,784 | 24,000 |
| p50 and p99 (ms) | infinite | 837 and 1,499 |

Another idle run before the changes took 15.6 cores, and three more after them 5.4-6.9. With only the block interval, its idle and
flush floors, and the pings, it took 10.3.

Changes 3 and 4 by themselves: total cores of `medium` with 22 consensus nodes and 400 ms blocks. The four networks of each
group ran at the same time, so only figures within a group compare.

| Group | Variant | Idle | 200 tx/s |
|---|---|---|---|
| 1 | None | 2.01 | 4.62 |
| 1 | Raw system calls | 1.71 | 4.24 |
| 1 | Timer slack | 1.72 | 3.95 |
| 1 | `GOMAXPROCS=1` in every role | 1.47 | 3.67 |
| 2 | `GOMAXPROCS=1` | 1.86 | 4.26 |
| 2 | and raw system calls | 1.32 | 3.82 |
| 2 | and timer slack | 1.27 | 3.42 |
| 2 | and both | 1.15 | 3.27 |

Changes 2 and 3 also apply to separate machines, where they were not measured.

## Widening on a saturated machine

With `--work 5000`, 600 tx/s sealed with a p99 of 855 ms on 22.6 cores. 1,000 tx/s saturated the machine, and aggregators then
widened samples for verifiers that only lacked CPU: 268 tx/s sealed, and 0 while other programs were busy too.

Multiplying all request timeouts by 4 widened nothing and sealed 909 tx/s. But one timeout is a third of the aggregation's age,
and 4/3 of the age is never reached, so a dead verifier would never have been replaced. d008dca gives the timeouts floors of 3 and
15 block intervals instead. In one pair of runs at 1,200 tx/s offered, it sealed 785 tx/s against 167.

## What remains

- Collectors verify one tip a second, which is 30-40% of their profile. Verifying less often would spend the batches' expiry margin,
  and was not tried.
- At 25,000 tx/s a consensus node spends 21% of its profile on sums of approvals, 11% on certificates and 14% on votes and seal
  shares. It receives about 1,100 votes, 980 seal votes and 550 certificates a second. None of these was reduced.
- Pebble and garbage collection were suspects, but were not among the large entries of the idle profiles.
