# A model of drop day

## Problem

Every earlier version of widening passed in a simulator with unlimited cores and then collapsed on real machines
([sealing.md](sealing.md)). A full-size run needs about 1,400 cores, and smaller networks did not show the collapses. The
scheduler's redesign needed dozens of full-size comparisons.

## Options

| Option | Result |
|---|---|
| A queueing model of verification alone | Reasoned only. It is fast, but it tests a copy of the design and not the code, and misses ordering, suppliers and workers. |
| The production roles, each callback charged its measured CPU time | Reasoned only. It is not deterministic, and real signatures and contract work cost 700 cores. |
| The production roles with the signature double, charged for counted operations | Chosen. A simulated second of the full load takes one core about 6 s. |

Package `meter` counts pairings, signatures, contract runs and commits. A machine gives its runnable threads equal shares of its
8 cores, and has an egress queue. One transaction stands for 16 and a chunk holds 8, so batches, chunks and messages keep their
real rates. The costs are those of [sealing-latency.md](sealing-latency.md) and `docs/performance.md`. A processor takes 0.78 to
1.4 times the mean.

Two inputs are not measurements. Each machine stalls for 12 ms every 5 s on average, which is a guess. And a machine sends a
small message at most every 50 µs, which was fitted: without it, the finalization took 93 ms and the seal 44.

## Agreement with real runs

All figures are for the design of 198a0f1 at 25,000 tx/s. The model ran one seed for 15 s, and 5 s for the stages.

| Network A, healthy | Real | Model |
|---|---|---|
| Cores: verifiers, workers, consensus, executors | 457, 150, 55, 19 | 455, 163, 46, 15 |
| CPU per transaction (ms) | 27.6 | 27.2 |
| Proposal to finalization (mean ms) | 122 | 109 |
| Draw to approved result | 138 | 106 |
| Approved result to seal | 53 | 51 |
| Wait, p50 and p99 | 483, 741 | 428, 508 |

**The model is optimistic about a healthy network**, by 55 ms at the median and by more in the tail. It has no TCP, no garbage
collection and no scheduling delay on a busy machine. It does reproduce the collapses, which was its purpose:

| Scenario (model) | p50 (ms) | p99 (ms) | Seal gap (ms) | Refused | Checks per transaction | Real |
|---|---|---|---|---|---|---|
| A, healthy | 428 | 508 | 148 | 0 | 25.6 | p50 483, p99 741 |
| H, healthy | 412 | 598 | 236 | 0 | 25.6 | p50 561, p99 1,532 |
| A, 40,000 tx/s for 10 s | 962 | 1,349 | 246 | 0 | 24.5 | Not run |
| A, a tenth at quarter speed, changing every 6 s | 4,758 | infinite | 1,563 | 11% | 39.9 | Not run |
| H, the same | 2,594 | 9,510 | 3,510 | 0 | 46.3 | Not run |
| A, a quarter silent for 6 s | 8,311 | infinite | 4,241 | 40% | 32.2 | Not run |
| H, the same | 9,847 | infinite | 5,180 | 44% | 32.3 | 22% refused in a longer run, waits of 9.8 s, gap 3.4 s |
| A, 181 verifiers that stall for 5 s in every 10 | infinite | infinite | 5,819 | 45% | 46.3 | Not run |

These runs had a defect: blocks and seal records were charged 16 times their size, which made the large blocks after a stall time out.
The rows with faults therefore overstate the released code's waits by an unknown amount.

## Calibration on network A

The runs of de1cd74 in `runs/a-de1cd74` showed the model to be optimistic: 397 / 433 ms against a real median of 466 and a typical second's
p99 of 546, and no refusals with Byzantine nodes. These inputs changed:

| Input | Value | Source |
|---|---|---|
| Time lost to steal and the kernel | 6 to 24% of a machine, mostly near 6 | Fitted to the time per chunk |
| Stalls | 6 ms every 0.5 s | A guess |
| Pauses of 50 to 250 ms | Every 600 s per machine, and every 100 s for executors and gateways | The maxima of the real stages |
| A message | 45 µs of CPU at each end, 70 µs apart, with 3 ms of jitter | Fitted to the consensus cores and the finalization |
| A slow machine | 0.22 of its speed | A guess for the benchmark's 2 ms of running in every 8 |

| The scheduler of de1cd74 | Real | Model |
|---|---|---|
| Healthy: p50 (ms) | 466 | 446 |
| Healthy: time per chunk, mean / p99 | 27.7 / 63.6 | 27.7 / 62.3 |
| Healthy: draw to approval | 129 | 107 |
| Slow: p50 / p99 | 636 / 1,027 | 637 / 1,163 |
| Slow: widened chunks and pulls per second | 82, 266 | 84, 273 |
| Byzantine: widened chunks and pulls per second | 212, 4,845 | 219, 4,726 |
| Byzantine: refused | 25% | 33% |

That version never recovered from an outage, although the real network did. Its slowest processors took 1.4 times the mean, whereas the busiest
real verifier used 1.2 times the mean CPU. Processors now take 0.6 to 1.2 times the mean, and faulty nodes have the lowest indexes, as in
`remint bench`. The same scheduler then gives 437 / 511 ms when healthy, 650 / 1,274 with slow machines that change every 4 s, and 3.7 s in
the outage against the real 2.8. **The healthy approvals are still 30 ms too fast**, and the p99 of the time per chunk fell to 50 ms.

## What it omits

Handshakes are free, so the model cannot show the cost of a returning node's connections. Disks have a sync delay and no
bandwidth. A task stands for 16 transactions, so an executor balances jobs less finely than a real one.
