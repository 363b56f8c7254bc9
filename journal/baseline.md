# Baseline

The tag `baseline` is commit fcc692b284d1, the first on which `remint demo` ran the whole job. Later versions are measured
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

## Both again, with d008dca

`docs/performance.md` has the table. `full` now seals all 2,000 tx/s, at a median of 534, 503 and 506 ms. Part of that is its
longer block interval ([fixed-costs.md](fixed-costs.md)), so the two commits do not run the same configuration. In the second run,
the cores by role were 2.5 / 6.2 / 2.6 / 17.8 / 0.4 for `baseline` at 244 tx/s, and 1.4 / 5.9 / 2.6 / 6.2 / 0.7 at 2,000. On `medium`,
which has the same configuration in both, the ranges no longer overlap.

## Separate machines

[trade-offs.md](trade-offs.md) has both on 154 cores in three regions at 6,000 tx/s: p50 724-734 ms for `baseline` and 588-636 ms
for 4d4f46d; p99 851-970 ms and 719-877 ms. `baseline` was never run at full size.
