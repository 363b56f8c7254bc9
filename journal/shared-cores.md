# A benchmark of shared cores

## Problem

On network H, commit d3b75baa had a p99 of 1.4 to 2.0 s at 25,000 tx/s, against 0.6 s at 3,000. Its machines lost unequal shares of their time to other tenants. Neither one quiet
machine nor [the model](drop-day-model.md) had shown that, and changes that were tuned in the model had [missed on real machines](demotion-feedback.md).

## The measurement

Each of H's 90 machines recorded its stolen time in six runs of d3b75baa. [runs/h-d3b75baa/six-earlier-runs.csv](runs/h-d3b75baa/six-earlier-runs.csv) has those 540 machine-runs.
A machine's loss in one run correlates with that a minute later at about 0.6.

| Stolen time | Machine-runs | Mean | Median | Worst |
|---|---|---|---|---|
| Verifier | 234 | 18% | 12% | 66% |
| Worker | 60 | 22% | 16% | 63% |
| Executor | 60 | 18% | 13% | 63% |
| Consensus | 96 | 21% | 15% | 78% |
| Collector | 54 | 31% | 25% | 72% |
| Gateway | 36 | 27% | 24% | 65% |

## The scenario

`shared` gives the cores of each role evenly spaced quantiles of that role's deciles, so every seed takes the same total. Their order changes every 5 s, with the measured
correlation. A real-time thread takes each core's share in bursts of 2 to 18 ms. The length of the bursts is a guess, because the measurement has only totals.

`bench/pinned.sh` pins 151 nodes to 32 cores, with eight verifiers on each of 12. Unpinned nodes would move away from the slow cores.

## Baseline

These are runs of 12 s with seed 1, at commits 53d841d5 and dceffefe, which schedule verifiers as d3b75baa does. [weights](weights.md) has further runs.

| Scenario | Host | p50 / p99 (ms) | Refused | Draw to approved, p50 / p99 (ms) | Checks, where 17 suffice |
|---|---|---|---|---|---|
| `step`, 800 tx/s, for 8 s | Quiet | 477 / 789 | None | | |
| `shared`, 800 tx/s | Quiet | 1,797 / infinite | 3% | 959 / 1,687 | 24.7 |
| `shared`, 1,100 tx/s | Quiet | 2,597 / infinite | 38% | 870 / 2,353 | 28.1 |
| `shared`, 800 tx/s | Contended | 2,378 / infinite | 2% | 865 / 2,176 | 24.2 |

## Limits

- The host's own contention adds to the injected one. On the contended host, the 32 cores waited 60 to 120 s per minute, against 2 to 20 s on the quiet one.
  Runs of one commit then differed as much as two designs did.
- A block has one chunk, so a draw loads the cores far less evenly than on H, and a hedge adds 3 checks to 17.
- An executor has one core, and a verifier cannot spread a check over several. The measured differences in processor speed, a factor of 1.5, are not emulated.
