# A small network refused a step in load that met a stall

**Found by** an independent model tester, also in commit eabed06.

**How it showed.** With one verifier and a capacity of about 1,100 tx/s, the load stepped from 100 to 500 tx/s while the verifier was paused for 2 s.
562 to 652 of 7,000 transactions were refused. Neither the step nor the stall alone caused a refusal.

**Cause.** The length of the queue was judged by the rate from before the step, or by 8 tx/s for each verifier, which is far too low where a sample has few
verifiers. Also, once the limit rose, the backlog moved from the queue into the pipeline, and the time that it had queued no longer counted as part of the stall.

**Fix.** For 5 s after a stall, the queue assumes at least what one core verifies, 10 batches per second. The stall time now covers what the oldest transaction
in flight has queued. Of 252 cases in the test pipeline (steps to 500 and 900 tx/s, stalls of up to 4.5 s, three latencies, 1 and 3 gateways), 104 were
refused before, 28 with the first change, and 8 with both.

| Rejected (all measured) | Why |
|---|---|
| No bound on the length during a stall | Three noisy overloads failed their tests, one with a p99 of 6.3 s. |
| The higher rate without a stall too | Three times a capacity of 300 tx/s was first refused after 3.6 s, where the limit is 2 s. |

**Still open.** The 8 cases all step one gateway to 82% of the capacity. Five have an unloaded wait of 0.9 s and almost no stall, and look like that overload of
300 tx/s for their first seconds. Three have a stall of 4.5 s. `TestStepOfASmallNetworkToNearlyItsCapacityRefusesNothing` is expected to fail.
With real processes on a busy machine, a step to 500 tx/s with the verifier paused for 2 or 4 s had no refusal, where 2 s had 536 before. With the executor paused
for 4.5 s, 919 of 7,000 were still refused, against 2,004 before. Each ran once.

**Test.** `admission.TestStallAtTheStepOfASmallNetworkIsAbsorbed`.

**Cost.** If an overload of a small network begins with a stall, its first refusal comes later, within the same limit of 5 s in the queue.
