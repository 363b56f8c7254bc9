# Admission by backpressure

The detection of stalls and the release of slots were replaced later: see [overload-or-stall.md](overload-or-stall.md).

## Problem

The limiter inferred overload from waits that grew for 1.2 s above 2 s, and the router inferred congestion from late requests
that passed after all ([overload.md](overload.md)). Waits cannot tell a step or a stall, which must be admitted, from an overload.
On one machine the admitted p99 was 7 s at 1.5 times the capacity. The target is 2 s, with the first refusal within 1 s.

*Queue model* figures come from the tests of `admission`: one bottleneck, a latency of 400 ms, and reports that are 100 ms old.
*Drop day model* figures come from `dropday/run.sh -network small`, with one seed unless stated. Its capacity was about 11,500 tx/s,
and 15,500 with a draft of the scheduler that passes over slow verifiers.

## Options

| Option | Verdict |
|---|---|
| A capacity computed from the registry and the contract's work | Reasoned. It is 3 to 5 times too high where nodes share cores. |
| An admission rate extrapolated from utilization | Reasoned. Fixed costs dominate at a low load, so the step would be refused. The gateways would also have to divide the rate. |
| Credits that executors grant to each gateway | Reasoned. Gateways are anonymous, so false demand would take the honest ones' credits. |
| **Reported queue times, with the gateway's own seal rate as the limit** | Chosen. |

No capacity is estimated before it is reached. A report says only whether work waits for a processor, and for how long:

- An executor divides its speculation backlog, and its finalized blocks without a result, by its service rate since each queue was last
  empty. It adds the median verifier's queue. Gateways poll every 50 ms while they have half a batch in flight, so there is no
  subscription for an anonymous peer to exhaust. They take the median, and never a value that only f executors report.
- While there is a queue, the seal rate is the capacity. The limit is that rate times the allowed wait, as before.
- Time that transactions wait without a queue, while sealing is below 75% of its peak rate, is latency.
  It raises the allowed wait, and decays by 0.1 s per second.
- **Before it refuses, a gateway defers.** The queue is known after 150 ms, and the capacity only after 600 ms or more. What arrives
  in between waits at the gateway, where it can still be refused. A false signal thus costs a delay: a report of 600 ms for
  200 ms, at the start of a step, raised the longest wait from about 450 to 810 ms (queue model).

## What failed

All in the queue model, each with the change that fixed it:

| First version | Result | Change |
|---|---|---|
| Release all deferred requests when the queue ends | p99 3.3 s at 4 times the capacity | The number in flight grows by a factor e per second: 1.4 to 2.1 s |
| Give the free slots at the onset to the oldest deferred requests | p99 2.09 s with 16 gateways | Newest first: 1.54 s |
| Expected wait = age + queue time | 14,789 refusals after a stall of 2 s, which counted twice | The stall is subtracted, and the peak rate does not decay in it: 0 |
| Any saturation resets the stall's time | 18,760 refusals after two stalls of 1 s | It cancels twice its own duration: 0 |
| Any long wait sustains overload | With a latency above 2 s, refusals 20 s after the overload | Only a queue or a wait above the latency does: 0 |
| Refuse as soon as the report predicts a long wait | The first refusal came after 250 ms, but a single burst of 20,000 lost 5,000 | Nothing is refused for 600 ms: 0 |

The drop day model then showed two faults that the queue model cannot have:

- **The median verifier has no queue while the slower ones do.** That wait counted as latency, and raised its own bound: at 1.6 and 3 times
  the capacity, the admitted p99 was 3.4 and 4.0 s. Requiring a fall of the seal rate gave 1.95 and 1.82 s. The same rule covers consensus,
  which reports nothing. A higher quantile was rejected, because a faulty third could set it (reasoned).
- **Admission oscillated with a period of 2 s**, and left verifiers idle. With the draft scheduler at 42,000 tx/s, for three seeds:

| | Sealed per second, after the first 2 s | Admitted p99 (s) |
|---|---|---|
| Undamped | 12,730, 13,960, 12,600 | 2.29, 2.11, 2.11 |
| Admission at most a fifth above the capacity | 13,020, 15,020, 13,700 | 2.99, 2.42, 3.03 |
| **Also staying in overload for 4 s after a queue, while refusing** | 13,320, 15,020, 14,010 | 2.59, 2.42, 2.12 |

## Results

The rows without the draft scheduler precede the damping.

| Drop day model, 15 s | Offered / capacity | Admitted p99 | First refusal |
|---|---|---|---|
| Old limiter (10 s) | 1.4 | 4.4 s, growing | None |
| Old limiter (10 s) | 5.2 | 13.8 s | 2.9 s |
| New | 1.6 | 1.95 s | 2.4 s |
| New | 3.1 | 1.82 s | 1.3 s |
| New, draft scheduler | 1.16 | 1.34 s | 2.0 s |
| New, draft scheduler | 2.7 | 2.1 to 2.6 s | 1.5 to 1.7 s |

With the draft scheduler at 25,000 tx/s, network A with slow machines and network H with an outage refused nothing.

Real processes: 8 collectors, 4 consensus nodes, 4 executors, 12 verifiers and 2 gateways on 4 cores, with `--work 1000`, for 15 s with a
10 s timeout. Runs alternated between ea998f8 and that commit with this change and the [router's](author-choice.md). **Other work kept the
machine's load average at 130 to 310**, so the capacity, about 1,100 tx/s, varied. No run was made on a quiet machine.

| | Offered | Sealed per second | Admitted p99 | Timed out | Rerouted per second |
|---|---|---|---|---|---|
| Before | 1,800 | 1,129 | 6.8 s | 0 | 18 |
| After | 1,800 | 1,084 | 1.8 s | 0 | 0 |
| Before, twice | 6,000 | 873, 655 | Above 10 s | 16,672, 14,431 | 3,990, 3,661 |
| After, twice | 6,000 | 1,047, 1,009 | 2.5, 6.0 s | 0, 0 | 3, 0 |

The cause of the 6.0 s was not established. Before the last three changes, 20,000 transactions in one second had 2,913 ordered
without executing under the old code, and 258 under the new, which admitted only 4,433. The old code admitted all.

## Limits

- The first refusal takes 1.0 to 1.7 s at 2 to 4 times the capacity, and up to 10 s at 1.1 times. An earlier one would risk refusing
  a step into a cold pipeline, or a slow period (reasoned).
- The oscillation is reduced, not removed: at 2.7 times the capacity, 86 to 97% of it is sealed.
- A fault that leaves the capacity below the load, with a queue or above 75% of the peak rate, is an overload once the backlog needs 1.5 s.
- Deferral is first come, first served. A light client shares the refusals of the first 600 ms with a heavy one.
