# The choice of authors, and retries

## Problem

With busy collectors in three regions, the mean time from arrival to batch was 89 ms instead of 26, apparently because distant authors
were used. The router had three ways to get there: it searched one near member per second and stopped at two, it used distant authors for
3 s after any two failures, and two failures ranked a near cluster behind a distant one for 5 minutes. Its timeouts also rerouted
1,152 to 16,954 transactions of a burst of 20,000 on four cores.

## Decision

- **One comparison** orders a cluster's members: faults, then the round trip. An unmeasured member takes the median of its site's
  label, or counts as near. It runs at every first reply until 8 clusters are near, and the previous member serves until the next replies.
- **The fewest unanswered requests** selects among the active authors, so one that stops replying gets no second request.
- **A reply slower than twice the median** lowers its author's rank for a few seconds. An absolute reply time was rejected (reasoned):
  on a busy network every unused, distant author would look better.
- **An author that completes older requests keeps its newer ones.** The [reported queue time](backpressure.md) lengthens the timeouts.
  Together they replace the state that counted late requests.

Scripted, in the tests of `routing`, with all changes together:

| | Before | After |
|---|---|---|
| Members spread over regions: distant transactions in the first second | 59% | 0 |
| A quarter of the clusters take 140 ms per request: p99, against 670 ms without | 808 ms | 766 ms |
| A third drop batches: distant transactions in the first 10 s, and p99 | 5.6%, 1,334 ms | 0, 1,358 ms |
| Power loss of half of the active authors: p99 | 882 ms | 862 ms |
| Each author stalls for 1.2 s of every 3 s: copies, and p99 | 1.9%, 1.81 s | 4.2%, 1.40 s |

## What failed

- Without the old congestion state, the stalling authors caused 13.9% copies. A late reply now revokes its penalty, which had excluded
  the cluster for a doubling time.
- With a cluster's first failure costing more than `maxExtraCost`, a network whose first members all drop batches sealed nothing in a
  minute: retries went only to the untried first members. It takes 12 s, as before.

A notice from the author when its batch is certified was not built. It would show a dead author about 200 ms sooner (reasoned).
