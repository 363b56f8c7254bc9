# Baseline

`baseline` is commit fcc692b284d1, the first on which `remint demo` ran the whole job. Later versions are measured
against it with `bench/one-machine.sh`, on one otherwise idle 32-core AMD EPYC machine. Each figure lists three runs, which
alternated with those of the later commit. The host had other tenants, and all runs got faster over time.

## `full`: 904 processes, 6,000,000 accounts, `--work 0`, 2,000 tx/s offered for 20 s

| | `baseline` | fa51075 |
|---|---|---|
| Generated, started and ready (s) | 45, 25, 23 | 27, 24, 22 |
| Sealed tx/s | 18, 559, 363 | 680, 1,129, 1,305 |
| p50 (ms) | infinite in all | infinite, 7,131, 4,932 |
| p99 | infinite in all | infinite in all |
| Cores of collectors / consensus / executors / verifiers / gateways, second run | 2.9 / 7.1 / 2.7 / 16.4 / 0.5 | 2.8 / 9.3 / 3.2 / 13.6 / 0.6 |
| The same as ms of CPU per sealed transaction | 5.2 / 12.7 / 4.8 / 29.3 / 0.8 | 2.5 / 8.2 / 2.9 / 12.1 / 0.5 |
| Largest process of each, second run (MiB) | 37 / 79 / 2,385 / 75 / 1,931 | 39 / 80 / 2,564 / 63 / 1,917 |

The offered rate is above what one machine carries, so the excess is refused and the percentiles are infinite. The idle
network already takes 17 cores, for 70,000 connections and 4 empty blocks a second. The CPU per transaction is therefore mostly
fixed cost. `baseline` also collapsed under overload, because it widened samples for verifiers that were only busy
([sealing.md](sealing.md)). Every run passed a 5% audit.

## `medium` with emulated regions: `--work 1000`, 80 ms round trip, 3,000 tx/s for 15 s

| | `baseline` | fa51075 |
|---|---|---|
| p50 (ms) | 2,043, 1,363, 1,033 | 1,415, 1,145, 843 |
| p99 (ms) | 2,421, 1,782, 1,294 | 1,774, 1,446, 1,051 |

Both sealed every transaction, with the machine about 90% busy. The later commit is faster in each pair, but its median lies
inside the baseline's range, so this benchmark alone does not establish the gain.

## Both again, with d008dca and 6dae263

| | `baseline` | d008dca |
|---|---|---|
| `full`: sealed tx/s; ready after (s) | 0.4, 244, 751; 49, 23, 22 | 2,000 in all; 19, 15, 16 |
| `full`: p50; p99 (ms) | infinite | 534, 503, 506; 806, 758, 769 |
| `full`: cores by role, second run | 2.5 / 6.2 / 2.6 / 17.8 / 0.4 | 1.4 / 5.9 / 2.6 / 6.2 / 0.7 |
| `medium`: p50 (ms) | 2,910, 1,077, 986 | 737, 777, 735 |
| `medium`: p99 (ms) | 3,633, 1,562, 1,244 | 933, 1,012, 990 |

Part of the gain on `full` is its longer block interval ([fixed-costs.md](fixed-costs.md)). `medium` has the same configuration in both.

`docs/performance.md` has the same comparison for 6dae263, on a busier host. Its `medium` waits looked like a regression, so it
then alternated with d008dca. The p99 was 6,197, infinite, 1,774, 2,200 and infinite for d008dca, and infinite, 2,101, 1,919, 2,413 and
3,521 ms for 6dae263, following the time that the machine waited for its host. Their CPU times differed by 1%.

## Separate machines

[trade-offs.md](trade-offs.md) has both on 154 cores in three regions at 6,000 tx/s: p50 724-734 ms for `baseline` and 588-636 ms
for 4d4f46d; p99 851-970 ms and 719-877 ms. `baseline` was never run at full size.

## With ccfd265 and 22a1795

`medium` with 200,000 accounts, `--work 1000` and a round trip of 80 ms, at 2,000 tx/s for 10 s. Every run sealed all transactions and passed its audit.
The simulator's tests were still running when the series began, and each round was faster than the last. So compare only within a round.

| p50 / p99 of each round (ms) | 1 | 2 | 3 |
|---|---|---|---|
| `baseline` | 805 / 1,048 | 745 / 992 | 562 / 694 |
| ccfd265 | 557 / 761 | 396 / 605 | 361 / 429 |
| 22a1795 | 496 / 815 | 356 / 419 | 340 / 396 |
