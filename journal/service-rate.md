# Admission by the executors' service rate

## Problem

On network A, 40,000 tx/s were 1.16 times the capacity, and the first refusal came after 5 s. The target is 1 s from 1.1 times. The
[controller](overload-or-stall.md) refuses only once its backlog needs 1.5 s, and a small excess builds that slowly.

*Model* figures are from the [drop day model](drop-day-model.md) of network A, with one seed unless stated. *Queue model* figures are
from the tests of `admission`. None of the changes here was measured on real machines when it was made.

## Options

| Option | Verdict |
|---|---|
| A capacity from the speeds that workers and verifiers report under light load | Reasoned. It must be right within 5%, and it omits shared cores, the network's CPU time and the executor's own work. |
| Refuse when any queue has grown for 600 ms | Rejected on real runs. In the first second of a step the median wait rose to 491 ms on healthy machines and to 838 ms with slow ones, both within the capacity, but only to 673 ms at 1.16 times the capacity. |
| Replace the controller with a reported rate | Reasoned. Faults also fill queues, the median verifier hides the slowest ones, and consensus reports nothing. Each of those cases would return. |
| **Executors with a lasting queue report their arrival and service rates** | Chosen. They see every transaction one message delay after its gateway, and their rates cover thousands of tasks. |

Gateways integrate the relative excess into a share that they refuse. The controller remains as the bound on the wait, so **admission
has grown by one mechanism instead of becoming simpler**. Where verifiers are the bottleneck, the first refusal is as late as before.

## What failed (queue model)

| Version | Result | Change |
|---|---|---|
| Start when arrivals exceed the network's peak seal rate | That peak decays during a fault: up to 11,410 refusals after an outage | The service rate must reach the peak from before the queue |
| Start at any time | The release of deferred requests looked like an overload: 17 refusals in a cold step, and 1 after a false report | Only in the first 750 ms of a queue |

A load that creeps past the capacity therefore gets no early refusal.

## Results

| | First refusal: before, after | Admitted p99: before, after |
|---|---|---|
| Model, 42,000 tx/s for 5 s, about 1.13 times the capacity | 4.25, 0.81 s | 1.94, 1.64 s |
| Model, 48,000 tx/s for 6 s before and 5 s after | 1.60, 0.76 s | 1.72, 1.74 s |

Those runs precede the last version of the two conditions. The final code, on a later commit, also refused after 0.81 and 0.76 s, and
refused nothing at 36,000 tx/s or with slow machines. In 6 s of overload it sealed only about 33,000 tx/s, against a service rate
of about 37,000. The executors' service rate falls by about 4% once they lag, and the rest of that gap is unexplained.

## Three faults of the controller

- **It deferred the clients that had failed over.** The limit for deferral follows a gateway's own seal rate, which halves in relation
  to its load when it takes over another's. In the model's outage, it held them for up to 1.7 s although no refusal could follow. Now
  nothing is deferred while the time lost to faults explains the queue, and the p99 fell from 3,745 to 2,755 ms.
- **A faster recovery hid the stall.** Once the seal gap of an outage was 0.67 s, the deficit stayed below 0.8 s, and one seed of three
  had 4,128 refusals. A deficit of 0.4 s is now a stall unless the network was saturated, and that seed has none. The overloads of the
  `small` model at five rates from 15,000 to 36,000 tx/s were unchanged. At 17,000, where verifiers
  limit it, the first refusal takes 3.9 s and the admitted p99 is 2.15 s.
- **An idle gateway paced a burst for 15 s while the others refused.** It never polled the executors. It now polls while the network's
  backlog is long, and refuses what exceeds a batch if others caused the saturation. A first version required a saturation older than the burst,
  and admitted all of 10,000 when the queue had briefly dipped.

## Does admission leave capacity unused?

One 32-core machine, `devnet --profile medium --work 1000 --accounts 200000 --emulate-round-trip 80ms`, and `uniform` at 6,000 tx/s for
11 s, in three alternating rounds. The host delayed the new code's second and third rounds far more than the others.

| | Sealed per second, after the first 3 s | Idle cores | Admitted wait |
|---|---|---|---|
| 198a0f1 | 1,357, 3,913, 3,175 | 1.2, 1.4, 1.7 | Median from 3.5 s, and timeouts at 6 s |
| 5f73ff5 with the early refusal | 3,280, 2,326, 2,875 | 3.4, 5.1, 4.5 | p99 1.95, 2.35, 2.22 s |
| The same without admission | 3,415, 3,437, 2,919 | 3.4, 3.5, 4.0 | Median from 5.3 s, and timeouts |

Receipts after a timeout do not count, so the rows with timeouts are lower bounds. Admission cost 4%, 32% and 2%. With a queue of 3 s and no
admission, as many cores stay idle, so the idle cores have another cause. The reported queue was nearly 0 under admission, because this machine's
wait without a queue is already about the target of 1.05 s. A higher target would break the p99 of 2 s.

`--profile full --work 0 --accounts 200000` sealed all of 3,000 tx/s with three copies for 11 s, without a refusal, in one run. Its p50 was 3.0 s
and its p99 4.3 s, which is close to the 5 s at which refusals begin.
