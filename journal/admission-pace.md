# Admission by a pace and an excess

**This change was reverted,** because it [refused load within the capacity](#why-it-was-reverted). Commits aa3b04d2 and 80cba881 hold its code. The limiter is again that of [admission-deadline](admission-deadline.md).

## Problem

[Network H](limits-on-900-nodes.md) sealed a steady 50,000 tx/s at a p99 of 766 ms, but only 45,850 of 100,000 offered, between 24,000 and 65,000 in single seconds.
After a stall it sealed at half its capacity and refused for 11 s. Four tests of the limiter were expected to fail.

I logged the limiter every 50 ms in real processes, with each of 4 executors on one core and 4 times the capacity offered:

- **The window replayed the seals.** A gap of 0.5 s admitted nothing, and the burst after it admitted three times the mean rate. With a constant limit, single seconds still
  sealed 317 to 1,638. So the loop is the window itself, with one wait as its delay, and not the estimate of its size. On H, the blocks had 38, 38, 38, 19, 8, 0, 2 and 0 chunks.
- **A gap was taken for latency.** It looked like a halved backlog with the same wait. The unloaded wait rose from 0.3 to 1.4 s within 11 s, and the backlog doubled.
- **Stalls were accounted in the wait,** as an allowance that every late seal raised and that no burst repaid. Each rule against that broke another case ([surges](surges.md)).

## Decision

- **A backlog is admitted at the mean rate of the network's seals,** times the gateway's share. The count in flight corrects that with a gain of 0.5, and stops it at 1.6 times the target.
- **An overload is an excess of the arrivals,** which is the backlog of a virtual pipeline that never stalls. It is recomputed from 16 s of history with the current capacity. The stall allowance,
  its gap counter and the deadline are gone.
- **The order of the queue and the refusals are separate decisions.** The order changes at the likely capacity, and refusals begin at the highest plausible one. In between, the newest go first and the others are held.
- The share counts the ordered transactions too, so it follows a takeover before the seals do.
- The clock stops in a stall. Its backlog stays in the queue, for up to 10 s, and a refusal in a stall begins no overload.
- Only a probe raises the latency, to the shortest wait of several seconds. A probe is skipped if a recent wait was below the target.
- An overload refuses a passed request after 0.2 s instead of 0.5, because the client adds that time to its wait at the next gateway.

**The package has grown,** from 860 to about 1,170 lines. Its thresholds were again chosen on the test pipeline, but by failure rates over 100 or more seeds.

## The two promises

docs/api.md promises no refusal within the capacity, and a short wait in an overload. **No gateway can keep both in every run near the capacity** (reasoned):

1. Take two runs with the same load L. Both seal less than L for a time t, from a cold start, a fault or noise, and build the same backlog B. In run 1 the capacity then exceeds L, and in run 2 it does not.
2. The gateway's inputs are the same until t, so it decides the same in both. Run 1 forbids a refusal, so it still holds B at t.
3. In run 2, a gateway that refuses B only at t admits no late request. That is why the newest go first, and why a late refusal is better than an early one.
4. But let run 2 seal more than L for a time u after t, and less for ever after. Until t+u it equals run 1, where B must be admitted before the clients' timeout. What is admitted of B has waited for about t.

So the admitted wait of a slight overload has a tail as long as the deficits that are to be absorbed, and the only choice is how often. The test pipeline's capacity varies by 30%, and has such runs.
A stall of the whole network is no such case, because no excess is counted in it.

## What failed

All in the test pipeline, unless stated.

| Design | Result |
|---|---|
| A moving average of the seals as the capacity | A gap without a burst lowered it for seconds, and outages were refused. The highest rate over all spans that end now excludes the gap by itself. |
| That rate without the correction for a falling wait | Bursts raised it above the load, and a slight overload admitted its oldest requests. |
| Resetting the excess after a long gap | Merged blocks caused such gaps, and the backlog grew to 5 s. |
| A pace with a gain of 2 | Real processes: it admitted three times the mean after a burst, and the p99 was 3.2 s. |
| A window whenever the pipeline was uncongested | Each change of mode admitted one huge block. The pipeline sealed 65% of its capacity. |
| The low gain before an overload is confirmed | Cold steps and stalls were refused, because the gateway measured its own pace. |
| A target of the unloaded wait plus 0.5 s | Real processes, one run: 15% less sealed, at a p99 of 1.9 s instead of 2.1. |
| 5 s of the carried load in flight in a stall | H: the first 3 s after a stall of 5 s sealed 7,000, 29,000 and 34,000. It now keeps about 2 s, which has not run on H. |

Without each of these, tests failed: the rise of a cold pipeline's rate, the hysteresis of the risk, the growth of the gain with spare capacity, and the rule for persistent growth.

## Results

**Network H,** one run each, with 100,000 tx/s offered for 20 s. The second had an earlier version of this change, and other changes of main too.

| | Sealed per second | Single seconds | Admitted p99 | Stall of 5 s at 25,000 tx/s |
|---|---|---|---|---|
| 13a15b7b | 45,850 | 24,000 to 65,000 | 2,136 ms | Not run |
| With the pace | 56,900 | 37,000 to 102,000 | 1,634 ms | No refusal |

**Real processes on 12 cores,** with `--work 5000`, each of 4 executors on one core, and 4,000 tx/s for 20 s. The pairs alternated on a busy host. The rates omit the first 4 s.

| | Sealed per second | Their standard deviation by mean | Admitted p99 (s) |
|---|---|---|---|
| Before | 1,160, 1,273, 1,186 | 0.30, 0.29, 0.27 | 2.3, 2.5, 2.4 |
| After | **1,005, 1,100,** 1,216 | **0.34,** 0.15, 0.16 | 2.0, **3.9,** 1.5 |

So this network seals up to 14% less, probably because its shorter backlog makes smaller blocks. With verifiers as the bottleneck, earlier versions sealed 2,864 and 3,495 against 3,610 and 3,237, and were no steadier.

A traced run with a p99 of 9.8 s showed a case that the test pipeline lacked, and that probably caused the 3.9 s too. The client stopped sending to a gateway that held 13 s of its work. The backlog then no longer grew,
and was served. A lasting excess of 3 s is now an overload without growth.

Commit 6f8bbaca, in single runs of 16 to 20 s:

| Offered per second | Sealed per second | Seconds more than 20% from the mean | Admitted p99 (s) |
|---|---|---|---|
| 1,500 | 1,197 | 6 of 16 | 2.3 |
| 4,000 | 1,073 | 5 of 12 | 2.2 |
| 4,000, half of it through two followers | 972 | 2 of 12 | 2.0 |
| 10,000 | 1,018 | 0 of 12 | 1.9 |

With up to 8 copies of 1,200 tx/s within the capacity, the p99 was 437 ms, against 486 before, in one pair.

**Test pipeline,** with other seeds than those of the tests:

| Case | Runs that miss: before | After |
|---|---|---|
| A stall of 2 s at 84% of the capacity: a refusal | 2 of 20 | 0 of 120 |
| The same with a stall of 1 s | 0 of 20 | 1 of 120 |
| Merged blocks at 1.8 times the capacity: p99 above 2 s | 60 of 60 | 0 of 60 |
| Bursts at 1.23 times, without and with a gap of 1.3 s: p99 above 2.5 s | 61 and 75 of 100 | 11 and 16 of 100 |
| Cold steps and outages within the capacity: a refusal | Not counted | 5 of 540, four of them at a latency of 1.25 s |

The small drop-day model now seals about 18,000 tx/s, so the 19,000 of `TestAdmittedWaitIsBoundedInOverload` are hardly an overload. With a small change of the executors' timing, 6f8bbaca
admitted the backlog of the onset there after 3 to 7 s, in five of six seeds. One gateway saw spare capacity before the others, gained share, and served its backlog with what they refused.
Now no gateway at risk sees spare capacity in a congestion, and a risk without a gap in the seals may become an overload at a lower excess. All six seeds then have a p99 below 1 s. That raised the refusals
of cold steps and outages from 2 to 5 of 540. One run with real processes at 4,000 tx/s sealed 1,113 a second at a p99 of 1.5 s.

## Limits

- **Single seconds still vary by more than 20%.** With even admissions, the seals of real processes have gaps of 0.5 s, so the rest of the swing is in the pipeline.
- The pace rises by only about 5% a second while waits are near the target. H took 8 s from 45,000 to 60,000 tx/s, before the pace kept its peak for the first 3 s.
- A gateway that catches up with transactions in flight overestimates the capacity for some seconds (reasoned).
- Copies in the queue count as arrivals until they are admitted.

## Why it was reverted

A model tester compared 80cba881 with 13a15b7b in real processes, and found [four regressions](bugs/pace-refused-within-capacity.md). In the worst, the failure of one consensus node made the gateway refuse 39% of a later surge far
within the capacity. Ordinary faults are more frequent than overloads, so that is worse than a lower rate in an overload.

The gain was also smaller than the first runs suggest: on the same machines of network H, main with the pace sealed 57,600 tx/s, and 832d8504 sealed 53,500.

Two repairs ran in the test pipeline only:

- **A** paces only in a confirmed overload. The latency follows the shortest wait of 2 s without a queue, an idle second ends an overload, and clients below their share bypass the pace.
- **B** is A, with a window that grows by the age of the queue after a stall.

| Case | 13a15b7b | 80cba881 | A | B |
|---|---|---|---|---|
| The latency rises from 0.1 to 0.45 s, then 1,500 of 8,000 tx/s: refusals | 0 | 7,166 | 0 | 0 |
| A stall of 2 s, 0.5 s into 600 of 4,000 tx/s at a latency of 0.7 s: longest wait | 3.2 s | 8.7 s | **6.8 s** | **4.0 s** |
| A light client beside a flood: refusals of 7,680 | 24 | 1,338 | 57 | 57 |
| A cold step to 4,000 of 8,000 tx/s at a latency of 0.7 s: refusals | 0 | 0 | **11,940** | **11,940** |
| Failing tests of the package | 4, as expected | 0 | **11** | **11** |

So a window does not fit the pace's estimator. That estimator averages the seals over at least 0.85 s, and a window lets them come in one burst per round trip, so the rate probably grows too slowly.

**Not tried:** keep the estimator and the deadline of 13a15b7b, and take only the pace, inside a confirmed overload. Its gain needs a run on network H. `spare_capacity_test.go` holds the cases that any such change must pass.
