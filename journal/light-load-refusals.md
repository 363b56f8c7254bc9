# Refusals of a light load

## Problem

On a starved machine, `TestKilledNodes` and `TestReturnWithEmptyDisk` failed three times on 1b87d0f, with 12 to 14 refusals at 30 tx/s.
Each history shows waits of about 2 s, and then a seal gap of 2.6 to 4 s. The oldest wait reached 5 s, with more than one batch of 128 in flight.

The controller took the peak seal rate for the capacity, but under a light load that is only the arrival rate. Its lower bound of one batch
did not grow when the stall raised the allowed wait from 1.8 to 5 s. In one history the whole backlog was sealed about 1 s after the gap.

## Wrong guesses

- **A regression, such as [the verifiers' service rate](verifier-service-rate.md).** 6fc2742 predates it and fails too. A replay of each
  history into the limiter, without any reported rate, began to refuse within 0.6 s of the recorded time.
- **A false demotion of verifiers 5 and 6.** `requireParticipation` kills those two, after 0 and 1 have returned.

## Options

The replays are the three histories, each with constant reported queue times of 0, 100, 300 and 1,000 ms.

| Option | Replays with refusals, of 12 | Verdict |
|---|---|---|
| No change | 12 | |
| Assume a capacity of at least one batch per minimum allowed wait | 2 | Chosen |
| Also count no load below that rate as a surge | 0 | Chosen. The sustained seal rate lags after a start, and a surge disables the detection of a stall |
| Raise the maximum allowed wait | Only reasoned | Rejected. It lengthens waits at every load |
| Never refuse a light load | Only reasoned | Rejected. Only the window would bound the backlog of a halted network |

## Results

Four networks shared 4 cores, which gave median waits of 1.8 to 2.7 s. With the change, 12 of 12 runs passed, and 9 of them had a wait above 5 s.
6fc2742 failed 1 of 4 runs.

## Limits

The bound is now 355 transactions on `small`, so 30 tx/s are still refused from a wait of about 12 s. Eight networks on 4 cores had waits of 11 to 27 s
before the change, and were not run after it. The cause of the seal gap under starvation was not traced. 6fc2742 had gaps of up to 2.8 s,
and the changed code up to 3.7 s.
