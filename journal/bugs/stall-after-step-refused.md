# A stall just after a step caused refusals

**Found by:** A model, while restoring the cases that `TestStallDuringStepIsAbsorbed` skipped.

**How it showed:** In the test pipeline, a stall of 2 s that began 0.4 s after a step from 3,000 to 25,000 tx/s refused 48,641 transactions, at a capacity of 28,000.

**Cause:** The first seals after the stall were compared with the rate before the step, so they seemed to make up for all of it. What remained of the stall time was limited
by the age of the transactions in flight, although the backlog was in the queue.

**Fix:** A stall of 0.7 s or more counts in full, until the queue has drained too. Doing that for shorter ones refused a cold step at a high latency.

**Test:** `admission.TestStallDuringStepIsAbsorbed`, without its exception.

**Cost:** An overload that begins with such a stall is refused later, within the same limit of 5 s in the queue.
