# Telling a stall from an overload

## Problem

The first [admission by backpressure](backpressure.md) counted a wait as latency only while no queue was reported. Faults also fill
queues. On a cluster, sealing stalled for 1.6 s when a quarter of the machines went silent, and gateways refused 7,400 transactions while
the backlog drained. In the drop day model, the admitted p99 was 2.7 s at 2.4 times the capacity, and admission oscillated.

A trace of one gateway in that model showed three causes:

- **The median verifier reported about 100 ms while transactions waited 700 ms** for the slowest ones. Seals had gaps of up to 600 ms.
- **Admission amplified those gaps.** A gap raises the number in flight and lowers the measured capacity. Admission fell by 3.5 times the
  capacity per second of gap (reasoned), so the verifiers were idle one wait later.
- **The oldest deferred requests set the p99.** They waited 900 ms at the gateway, and were then admitted behind 1.5 s of work.

## Options

| Option | Verdict |
|---|---|
| Refuse only while the backlog grows | Reasoned. It also grows during a partial stall, and at a gateway that takes over another's clients. |
| A rise in demotions as the sign of a fault | Reasoned. It covers only verifiers, and demotion takes 2 to 3 s, while refusals began after 1.3 to 1.7 s. |
| A capacity from the verifiers' utilization | Reasoned. It is near 100% from the capacity upward, and fixed costs dominate it at a low load. |
| Admit at the mean of the measured capacity and its peak | Model, six runs each: 12,880 against 12,930 tx/s. Removed. |
| **The deficit of the network's seals** | Chosen. More load does not lower the network's seal rate, and any fault that matters does. |

## Decision

- The time by which sealing is behind its sustained rate is added to the allowed wait. From 0.8 s it is a stall: nothing is refused
  below a wait of 5 s, and the allowance then falls only as the backlog drains.
- Free slots are released over 1.5 s instead of 0.5 s, which lowers the gain of 3.5 to about 1.5 (reasoned) and replaces the cap on admission.
- While the backlog exceeds the allowed wait, the newest deferred request goes first. A late decision then costs no admitted transaction.
- The Go client retries `overloaded` for 30 s. A gateway cannot both refuse within 1 s and hold a burst of 1 s.

## What failed

| Version | Result | Change |
|---|---|---|
| Deferred requests released whenever the queue was below 200 ms | Model, 1.1 to 1.3 times the capacity: p99 up to 2.7 s | No growth above the target wait, and deferral counts toward the expected wait: 1.3 to 1.5 s at 1.1 to 1.5 times |
| Only the deficit itself was allowed | Queue model: up to 58,611 refusals after a stall | The reported queue is ignored until 2 s after a stall: 0 |
| Any gap of 0.8 s was a stall | Real, 10 times the capacity: in one run of three, the first refusal took 5.2 s. The cause was inferred, and reproduced in the queue model. It may also explain the earlier p99 of 6 s. | A gap is no stall while a surge is queued |
| The sustained rate was a mean over 10 s | Model A, an outage 3 s after the step: 19,408 refusals | At least 90% of the recent peak: 0 |
| No latency was learned without a stall | Model A, a step while 181 verifiers falsely report idle: 63,712 refusals in 10 s | A wait without any queue is latency: 48,864 in 8 s |

## Results

Drop day model, 25,000 tx/s unless stated:

| | Before | After |
|---|---|---|
| `small`, 36,000 tx/s for 3 s: admitted p99 | 2.7 s | 1.4 s |
| H, 181 intermittent verifiers: refusals | 78,688 | 0 |
| A, 181 intermittent verifiers, whose waits exceed 5 s: refusals | 113,648 | 64,864 |
| A, outage, three seeds: refusals | | 0 |

Without admission, `small` sealed 12,900, 13,000 and 13,600 tx/s for three seeds. With it, from 1.1 to 3.5 times that load, it sealed
91 to 96%, 105 to 107% and 98%. At 15,500 tx/s the third seed fell to 7,000 tx/s after 10 s, with and without admission.

Real processes: `bench/overload.sh` with the `small` profile on half of a 32-core machine, one role on 3 cores, and three alternating runs.
The overload lasted 8 s for 198a0f1 and 10 s for 4edecb4, which precedes the last three changes above. Other tenants took up to 12% of the CPU.

| Bottleneck | Offered | Sealed per second: 198a0f1, new | Admitted p99 (s): 198a0f1, new | First refusal (s): 198a0f1, new |
|---|---|---|---|---|
| Verifiers | 1,845 | 1,133-1,263, 1,215-1,470 | 3.8-5.3, 1.6-2.1 | None, 1.9-2.9 |
| Verifiers | 3,690 | Not run, 1,289-1,378 | 1.5-1.6 | 0.9-1.1 |
| Verifiers | 12,300 | 901-1,292, 1,161-1,465 | Above 21, 2.9-5.0 | 2.6-5.0, 1.0-5.2 |
| Executors | 1,206 | 1,070-1,106, 825-984 | 1.5-2.2, 1.6-1.8 | None, 4.1-5.0 |
| Executors | 2,412 | Not run, 881-945 | 1.5-2.2 | 0.9-1.3 |
| Executors | 8,040 | 847-1,292, 892-965 | 14-23, 1.6-1.8 | 2.7-3.5, 0.5-0.6 |

From 3 s after the overload, the new p99 was 95 to 115 ms, and 309 ms after the run that refused late. Over four successive loads, the larger
gateway grew from 172-184 MiB to 203-242 MiB. From no refusals to at least 70,000, the gateways' CPU time grew by 0.3 to 1.9 s.

The final code, 518bcd4, alternated three times with itself without admission. Without it, 1,700 tx/s on the verifiers sealed 751 to 895
per second, and 1,200 on the executors 965 to 1,032. Verifiers had thus lost throughput since 4edecb4, for a reason other than admission.

| Bottleneck | Offered | Sealed per second | Admitted p99 (s) | First refusal (s) |
|---|---|---|---|---|
| Verifiers | 1,540 | 1,046-1,207 | 1.8-2.2 | 2.9-4.8 |
| Verifiers | 2,100 | 939-1,057 | 1.6-2.3 | 1.5-1.9 |
| Verifiers | 4,200 | 852-1,088 | 1.8-2.0 | 0.9 |
| Verifiers | 14,000 | 913-1,281 | 2.6-3.3 | 0.6-0.8 |
| Executors | 1,100 | 951-1,050 | 1.2-1.8 | 7.4, 9.8, none |
| Executors | 1,500 | 858-1,052 | 1.6-1.7 | 2.3-3.1 |
| Executors | 3,000 | 873-1,110 | 1.4-1.9 | 0.9-1.4 |
| Executors | 10,000 | 968-1,035 | 1.6-2.2 | 0.5-0.6 |

From 3 s after each overload, the p99 was 94 to 109 ms. The larger gateway grew from 172-189 MiB to 210-219 MiB over the four loads.

With `load --retry-overloaded` on four cores, all of a burst of 20,000 were sealed, each ordered once. Without the flag, 7,341 were.

## Limits

- Below twice the capacity, the first refusal waits for the backlog. After 1 s at 1.1 times it is 100 ms, which a step below the capacity also builds.
- What arrives before the first report cannot be recalled. At 10 times the verifiers' capacity that is over 2 s of work.
- A lasting loss of capacity is at first a stall. After a fall to 40% of the load, the longest wait was 9.3 s (queue model).
