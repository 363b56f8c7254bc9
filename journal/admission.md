# Admission with one limit and one queue

The design is that of 2941023. Its author's measurements were not kept, so the reasons come from the commit, and the figures from a later reader.

Its thresholds [refused too early on separate machines](late-refusal.md), and have changed since these figures.

## Problem and decision

The [previous limiter](overload-or-stall.md) had five rate averages, two peaks, deferral, a shedder and token buckets. It relied on the load reports of executors and verifiers, which miss other bottlenecks.

A gateway now keeps its own seal rate times a target wait in flight. By Little's law that bounds the wait wherever the bottleneck is. The rest waits in one queue, where clients take turns.
[The ablation](ablation.md#admission) has the gain of each part. [The second reading](scheduler-reading.md) restored a share of the limit for each client.

## Real processes

`bench/overload.sh BINARY 1700,3000,14000 8 verifier 0-2` on 32 cores, with the `small` profile, in three alternating pairs. The capacity was about 1,600 tx/s, and was not measured without admission.
Other tenants took CPU in the first two pairs. The new code still had the term that the ablation deleted.

| Offered | Sealed per second: ccfd265; new | Admitted p99 (ms): ccfd265; new | First refusal (s): ccfd265; new |
|---|---|---|---|
| 1,700 | 1,556, 1,629, 1,674; 1,520, 1,310, 1,722 | 2,124, 1,458, 1,021; 1,654, 1,775, 439 | 6.1, 1.2, 0.8; 5.1, 5.1, none |
| 3,000 | 1,357, 1,569, 1,671; 1,540, 1,420, 1,656 | 1,444, 1,837, 1,514; 1,898, 1,816, 1,722 | 1.1, 0.8, 0.9; 1.5, 1.2, 1.7 |
| 14,000 | 1,378, 1,642, 1,588; 1,437, 1,620, 1,587 | 2,424, 2,900, 2,500; 1,359, 1,462, 1,366 | 0.8, 0.7, 0.7; 1.1, 1.6, 1.2 |

From 3 s after an overload, the new p99 was 96 to 111 ms. Over the three loads, the largest gateway grew from about 195 to 250 MiB in both versions.

The admitted p99 is now below 2 s in all nine loads, against five before. **The first refusal is later, and misses its aim of 1 s.** The load must add 0.5 s to the wait, and that must last 0.25 s. At 1.1 times
the capacity, the first alone takes 5 s. An earlier refusal would also hit a step that the network can absorb (reasoned).

## The `full` profile on one machine

`devnet --profile full --work 0 --accounts 1000000` on 32 cores got 300 tx/s for 3 s as soon as it was ready, and then `drop` at 3,000 tx/s with three copies for 20 s. The runs alternated, and had no audit.

| | Refused, of 60,000 | p50 (ms) | Admitted p99 (ms) |
|---|---|---|---|
| ccfd265 | 1,573, 0, 0 | 4,301, 742, 773 | 5,845, 3,236, 3,181 |
| ee4e35f | 0, 0, 0 | 702, 652, 650 | 1,035, 934, 955 |

The old code was already slow in the first seconds of the light load, and the new code never had a backlog. So this gain probably comes from the other changes, and does not test admission.

## Limits

- An overload of the `full` profile was not measured. Its gateways assume far more capacity than 32 cores have, until their first congestion.
- In the limiter's test pipeline, a step from 3,000 to 45,000 tx/s at a capacity of 47,000 refuses nothing, even with a stall of 1 s after 3 s. A stall of 400 ms at the step itself refuses 0.6% of the
  next 15 s in three regions, and 6% in six, because no seal rate yet shows that it is a stall.
