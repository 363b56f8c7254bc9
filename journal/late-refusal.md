# Admission holds a short deficit, and probes the latency

## Problem

On network A ([timelines](runs/a-2d6e5ef)), [the limiter](admission.md) refused a step from 3,000 to 25,000 tx/s into a cold pipeline, at a wait of 1.3 s. It then refused 29% of an outage.
ccfd265 had borne waits of 2.1 s without a refusal, and a refusal counts as an infinite wait. There were three causes:

- **A backlog of 0.5 s was an overload.** A cold pipeline sealed 7,000, 16,000 and 22,000 tx/s in its first seconds, which leaves about 1.2 s.
- **A refusal removes the allowance for stalls.** The outage began during the step's refusals, so it had none (reasoned).
- **A latency near the target locks the limit low.** The limit is the seal rate times the target. If the loaded latency is about the target, every limit is a fixed point, and noise lowers it.
  The old detector needed a wait well above the target and a backlog that had halved by itself. With that detector, a latency of 1.3 s and a target of 1.4 s, the test pipeline sealed 68 to 71% of its capacity.
  The real outage fits this, with 18,000 tx/s at a wait of 1.5 s and a target near 1.1 s. But [its verifiers were also being demoted](demotion-feedback.md), so the shares of the two are unknown.

## Priorities

They conflict, and this order decides:

1. A stall, a short deficit or a step within the capacity refuses nothing.
2. An overload seals 95% of the capacity, and ends within 3 s.
3. Admitted work waits about 2 s at most in a sustained overload.
4. A large overload is refused within 1 s.

For its first 2 s, a cold step looks like twice the capacity. So the first refusal of such an overload comes after 3 s instead of 1.5, and its first waits exceed 2 s.

## Decision

- The target is 1.4 s, and at least 1.75 unloaded waits. The queue holds as much again, plus an unloaded wait. Only a queue beyond that starts an overload.
- While refusals are likely, the target is the unloaded wait plus 0.7 s, as before.
- A stall is a seal rate below 80% of its recent peak. That replaces two averages of the network's rate.
- Every 10 s by the clock, overloaded gateways halve their backlog together. If the wait stays, it is latency, and the target follows. A full pipeline and a slow one look the same without such a probe.
- Fair shares are computed from each client's queued and admitted transactions, so they need no doubling budget. One function takes from the queue.

## What failed

| Version | Result | Change |
|---|---|---|
| The assumed rate returned whenever the wait met the target | Test pipeline with a sixth of that rate: p99 12.7 s | A missed target refutes it for 20 s |
| Pacing by the age of the oldest transaction | The age is 0 just after a large seal, so blocks stayed large: 54% of the capacity with rare blocks | Pacing by the last wait, as before |
| Newest first from a queue of 0.5 s, also after a stall | Outages in six regions refused: the oldest starved while the backlog drained slowly | The threshold includes the stall time and the latency |
| An overload ended 2 or 5 s after a refusal | At 1.15 times the capacity it kept ending, and each new onset had waits of 3 to 7 s | 10 s |
| A probe every 5 s that stopped all admission | 82 to 96% of the capacity at a latency of 1.25 s | Every 10 s, as half the limit |
| A target of 1.4 s in overload too (5098eaf) | Real processes sealed 9% less, as the table below shows. Model `small` at 36,000 tx/s: admitted p99 up to 2.7 s | The shorter target: 1.3 to 1.5 s in four seeds |

## Results

**Test pipeline** (`replay_test.go`): six gateways, a capacity that varies by 30%, seal gaps of up to 300 ms, and five seeds. Nothing is refused at unloaded waits of 0.38, 0.88 and 1.25 s in a cold step
to 25,000 or 45,000 tx/s, nor in an outage like ccfd265's, also just after the step and with two gateways lost. Sustained overloads of 1.15, 2 and 10 times:

| Unloaded wait | Capacity sealed | Admitted p99 | First refusal at 10 times |
|---|---|---|---|
| 0.38 s | 99 to 100% | 1.6 to 2.2 s | 0.9 to 1.0 s |
| 0.88 s | 98 to 100% | 2.1 to 2.5 s | 1.5 s |
| 1.25 s | 94 to 100% | 2.5 to 3.3 s | 1.8 s |
| Rising to 1.3 or 2 s under load, from 20 s later | 94 to 99% | 2.8 to 4.4 s | |

**Model:** A's outage has no refusal and a p99 of 925 ms. With 5098eaf, neither had A's slow tenth, R's outage, or W's outage and lost region. The model's outages were not refused before either, so it only shows no regression.

**Real processes:** `bench/overload.sh BINARY RATES SECONDS verifier 0-2` on an idle machine of 32 cores, in three alternating pairs. The p99 includes the onset, which is a quarter of these runs.
The last version has the shorter target only from the first refusal, where the final one also has it while the newest go first.

| Offered, and new version | Sealed per second: 107601c; new | Admitted p99 (s): 107601c; new | First refusal (s): 107601c; new |
|---|---|---|---|
| 2,000 for 10 s, 5098eaf | 1,573-1,649; 1,410-1,502 | 1.6-1.8; 2.7-3.1 | 3.3-4.3; 7.2-9.5 |
| 3,200 for 10 s, 5098eaf | 1,524-1,717; 1,365-1,564 | 1.6-1.7; 2.2-2.6 | 1.3-1.6; 1.6 |
| 14,000 for 10 s, 5098eaf | 1,505-1,692; 1,419-1,547 | 1.3-1.7; 2.0-2.3 | 0.7-0.9; 0.3-0.4 |
| 3,200 for 12 s, with the shorter target | 1,497-1,587; 1,524-1,676 | 1.6-2.2; 2.1, 2.3, 4.0 | 1.3-1.7; 2.6-3.3 |

From 3 s after each overload, the p99 was 97 to 112 ms. Verifiers that were stopped for 1 s, and then for 80% of 3 s, caused no refusal in either version on a busy machine.

## Tests that were relaxed

The priorities contradict some earlier bounds. The first refusal is now required within 2 s from 3 times the capacity, not from twice. In the model at 19,000 tx/s it is required within 5 s instead of 2, in a run of 6 s.
The p99 with the onset may be 2.05 s, and 3.1 s in six regions. A gateway that starts during an overload may have 2.4 s. The throughput with rare blocks is measured over 30 s, to span several probes.

## Network L is not explained

It sealed 3,500 of 75,000 tx/s, but a low limit does not fit its timeline. Sealing fell to 10,000 and 7,500 tx/s just after 73,000 had been accepted in one second. From then on, 9,000 to 42,000 per second were
neither refused nor answered, which is far more than a low limit admits. The run's timeout seems to have been 4 s, and a later seal is not counted, so the true seal rate is unknown. Either the limiter had adopted a latency of several
seconds, or gateways had fallen behind and answered `unavailable`, which the client retries until its timeout. Model H seals about 40,000 of 75,000 tx/s and does not collapse. A new run needs a long timeout and the gateways' counters.

## Limits

- Nothing here ran on separate machines.
- Noise can look like latency. The target is then too long for several probes: a p99 of 2.3 to 3.2 s in up to 3 of 15 runs of earlier versions.
- A latency that rises in an overload costs throughput until the next probe. Probes need clocks that agree within a few hundred milliseconds.
- A stall within 10 s of a refusal has no allowance.
- After an outage that had to be refused, refusals end within 3 s in three regions, but take 5 to 8 s in six.
- A network far below its assumed rate admits up to 1.4 s of that rate once.

## The order flapped

After later changes to the scheduler, the model `small` at 19,000 tx/s had an admitted p99 above 2 s in three of eight seeds, and up to 2.7 s. The queue's time was estimated from its length, so the order
changed back to the oldest first while those had waited over a second.

| Change | Admitted p99 in the model (s) | Test pipeline |
|---|---|---|
| A target of 1.2 or 1.1 s | 1.7-3.4; 1.7-2.1 | 1.1 s fails its median |
| The newest stay first while the oldest exceeds the threshold | 1.7-2.1 | A cold step in six regions is refused |
| The same, once it exceeds the threshold by an unloaded wait, and the threshold's floor is 0.25 s | 1.8-2.0 | One overload adopts a false latency |
| **The same, and a latency is adopted only from a backlog of 55% instead of 60%** | 1.6-1.97 in eight seeds | Passes |

The false latency came from a dip of the capacity, which also seals fewer transactions in the same wait. About fifteen settings were tried against these tests, and most failed one seed of
45, so **the margins are thin and partly fitted**. An onset can still exceed 2 s.
