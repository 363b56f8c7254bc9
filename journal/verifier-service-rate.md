# Admission by the verifiers' service rate

## Problem

[Executors reported only their own rates](service-rate.md), so a mild overload of the verifiers was first refused after 3.9 s. The target is 1 s.
All figures are from the [drop day model](drop-day-model.md), whose `small` network verifies about 14,500 tx/s.

## Options

| Option | Verdict |
|---|---|
| The slope of the median verifier's queue time | Rejected. The queue is a multiple of the chunk time, and stayed between 90 and 99 ms for 600 ms at 17,000 tx/s |
| The reported busy share | Rejected. After 1.3 s it was 77%, 86% and 89% at 14,000, 15,500 and 17,000 tx/s |
| **The bytes drawn in 600 ms, times the median time per byte** | Chosen. At those rates it gave a load of about 0.85, 1.1 and 1.28 |

The estimate reached 1.04 during the step to 14,000 tx/s, without a queue. It therefore counts only while the median verifier has one.
It uses the existing fields of the report, so gateways are unchanged.

## Results

| `small` | First refusal (s): before; after | Admitted p99 (s): before; after |
|---|---|---|
| 17,000 tx/s, seeds 1 to 3 | 3.90, 3.80, 3.20; 1.14, 0.81, 0.87 | 2.15, 1.81, 2.05; 1.54, 1.41, 1.24 |
| 20,000 tx/s | 1.00; 0.75 | 1.50; 1.51 |
| 12,500 tx/s with slow machines | 3.70; 3.10 | 3.09; 1.86 |
| 10,000 tx/s with an outage | 3.70; 2.08 | 1.74; 1.87 |

Each of these runs refused fewer transactions than before. Nothing was refused at 14,000 tx/s, with pauses at 10,000 and 12,500, with slow machines or an outage
at 8,000 (three seeds each), or on network A at 25,000 tx/s with slow machines, an outage or pauses (five runs). At 15,500 tx/s, about 1.07 times the capacity, nothing was
refused in 5 s either. The model lacks the cost of new memory, which may lower the reported speed in the first second of a real step.
