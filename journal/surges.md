# Surges and takeovers

## Problem

On network H, commit 3c97040c sealed 56,758 of 70,000 tx/s at an admitted p99 of 3,224 ms. Four gateways refused nothing, and two refused all that exceeded the capacity.
I replayed one gateway's traced send and answer times into its limiter, without feedback and with estimated request sizes:

- **A seal gap of 1 s at the onset counted as a stall.** Its allowance stayed as long as any backlog did, and kept the target at 1.8 s.
- **The later seals came in bursts, with gaps of 0.3 to 0.45 s.** Each gap raised the estimated capacity 1.75 times, to 20,000 for 11,667 arrivals a second. So the backlog always seemed to drain.
- **The most tolerant gateway sets everyone's wait,** because they share the backlog.

In the outage of the same run, one gateway took over the clients of another. Its limit followed its own seals, so it queued for up to 529 ms while the network had room.
Without that queue, the p99 of the gateways' requests in the first 10 s would have been 1,238 ms instead of 1,341, and 1,191 without the hedges at other authors too (calculated from the trace).

## Decision

**A fault cannot make the network seal more than usual.** So a backlog that grows while the network seals 1.3 times its usual rate, and 1.3 times what the gateways assume, comes from demand. It ends every allowance.
A load that the network has carried, such as 25,000 tx/s in an outage, is treated as before. This adds a rule, and I could remove none: without the count of recurring gaps, two seeds of merged blocks waited 4 to 5 s.

**The chain shows a gateway's share of the backlog one wait before its seals do.** In a backlog at a usual seal rate, that share may double its rate.

## Results

The test pipeline now has H's bursts, and reproduces its p99. These figures are **from that pipeline alone,** with the seeds on which I chose the constants.

| Admitted p99 (s): median and third worst of 24 seeds | Before | After |
|---|---|---|
| 70,000 tx/s, with the gap | 2.9, 3.5 | 2.2, 3.2 |
| 70,000 tx/s, without it | 3.0, 3.5 | 2.0, 2.3 |
| 110,000 tx/s, with the gap | 2.0, 4.7 | 2.0, 4.7 |
| 110,000 tx/s, without it | 2.6, 4.1 | 2.2, 2.9 |

| Other measure | Before | After |
|---|---|---|
| Sealed share of the capacity at 70,000 tx/s, with and without the gap | 96%, 98% | 96%, 98% |
| First refusal there (s) | 6.5, 7.1 | 5.6, 5.5 |
| Runs with a refusal, of 240 steps and outages within the capacity | 11 | 12 |
| Longest queue of a takeover at a wait of 0.6, 0.8 and 1 s (ms) | 470, 780, 930 | 470, 0, 100 |

The second rule changes only the last row, apart from the third worst seed in the first (2.9 without it). In the replay of the real outage, it raises the limit from 6,100 to 9,100 transactions to 12,000 to 16,000.

**Real processes with executors as the bottleneck show no clear gain.** These are five alternating pairs of `bench/overload.sh BINARY 2000 10 executor 0-2` on 32 cores.
The third run of c9e147bf had 50 s of contention on the host, and the others at most 5 s. No limiter's state was logged.

| Commit | Admitted p99 (s) | First refusal (s) | Sealed per second |
|---|---|---|---|
| dafab253 | 4.2, 3.6, 3.8, 4.5, 3.4 | 5.5, 4.8, 6.3, 5.9, 4.4 | 1,090, 965, 1,265, 1,289, 1,231 |
| c9e147bf | 3.0, 3.4, **5.3, 4.8,** 2.6 | 2.5, 4.6, 5.4, 7.0, 2.6 | 993, 1,243, 1,112, 1,393, 969 |

The model of H at 70,000 tx/s does not reproduce the problem. Two seeds had an admitted p99 of 1.8 and 1.5 s under both commits.

## What failed

| Design | Result |
|---|---|
| Saturation whenever a congested sample is below the arrival rate | Cold steps and outages were refused. |
| The same only in a surge | A sample that contains a stall looks the same, so a stall at a small network's step was refused. Excluding such samples lost the gain. |
| An overload as soon as a saturated backlog would miss the deadline | About the same p99, and a cold step to 90% of the capacity was refused. |
| No latency adopted below the target, also outside a surge | One outage was refused. |
| The oldest first while the seal rate rises | No gain, and the first refusal came later than the manual says. |
| A limit raised by a third of the network's spare backlog | Overloads missed their wait in up to five tests. |
| A queue timeout of 250 ms in an overload | Up to 0.2 s less for clients that try a second gateway. The real run did not show that wait, and large retries get half the time, so it stayed at 500 ms. |

## Limits

- **A first refusal within 1 s is out of reach** below about 10 times the capacity. A cold pipeline seals under half of a step in its first second, and that must not be refused.
- **Blocks that are sealed together still miss the wait** in four of ten seeds, at 2.5 to 3.3 s, against all ten before. Their first long gap comes before the evidence.
- Requests that newer ones have passed are still admitted late if no overload follows. That causes the 4.7 s above.
- A network whose capacity is below 1.3 times the assumed rate has no surge.

## Late receipts and late authors

The run had no late receipts in its step, and a gateway's profile in the outage is flat, with 7% of 1.4 cores on the event loop. In the earlier run that had them, one gateway's longest commit (up to 543 ms) and screening (418 ms) were late too,
while no seal waited over 247 ms for its commit. So that process probably did not run at all (reasoned).

In the outage, one gateway got the seals of heights 1312, 1376 and 1440 about 240 ms late, and so did five consensus nodes. The schedule of combiners repeats every 64 heights, so the probable cause is that
three consecutive combiners had failed. That delays about 0.3% of the transactions of the outage, and a subscription to distant combiners would triple a gateway's seal records, so nothing changed.

Late authors cost 6 ms of the step's p99, and all grouping costs 9 ms (calculated from the trace).

## A stall in a surge within the capacity

A model tester stalled the bursty model of the unit tests, which seals 57,000 tx/s, 1 to 3 s after a step of the load. Since c9e147bf, more such runs
had refusals. No run was saturated before its stall, or without one. The reasoned cause is one late seal while the stall's backlog drains.
The table counts the runs with refusals among 20 seeds, and gives the median admitted p99 of 30 seeds at 70,000 tx/s.

| Design | 48,000 tx/s, stall of 1 s, 2 s | 52,000 tx/s, stall of 1 s, 2 s | p99 (s) without, with a gap |
|---|---|---|---|
| Before c9e147bf | 0, 2 | 2, 4 | 2.80, 2.92 |
| c9e147bf | 3, 7 | 10, 11 | 2.00, 2.37 |
| The growth must last 100 ms | 2, 6 | 7, 8 | 2.03, 2.42 |
| The growth must last 300 ms | 0, 6 | 4, 6 | 2.07, 2.48 |
| **Twice the growth after a stall** | 0, 4 | 6, 7 | 1.97, 2.37 |

The last design was chosen, because it costs the overload nothing. It was not run with real processes. The rest is a known issue.

## Both rules were removed

Commits c9e147bf and 9d043046 hold them. They gained only in the test pipeline on which they were tuned, and lost elsewhere:

- On [network H](failures-on-900-nodes.md#sixth-question), the admitted p99 of one overload was 3,025 ms with them and 2,357 ms without.
- In the drop-day model at 36,000 tx/s, it rose from 2,006 to 2,086 ms.
- At 91% of the capacity, 6 or 7 of 20 runs with a stall refused load, against 2 to 4 without them.

The rule for takeovers went too, because it needs the detection of surges. Its gain of about 100 ms at the onset of an outage was only calculated.
