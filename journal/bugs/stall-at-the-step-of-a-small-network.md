# A small network refuses a step in load that meets a stall (open)

**Found by** an independent model tester, also in commit eabed06.

**How it shows.** With one verifier and a capacity of about 1,100 tx/s, the load stepped from 100 to 500 tx/s while the verifier was paused for 2 s.
562 to 652 of 7,000 transactions were refused. Neither the step nor the stall alone caused a refusal.

**Cause, by reading.** The queue is bounded by the rate from before the step, or by an assumed rate of 8 tx/s for each verifier. The gateway has
not yet seen the capacity, and a small network's assumed rate is far below it.

**Why it is open.** No fix has been tried.

**Test.** `admission.TestStallAtTheStepOfASmallNetworkIsAbsorbed`, which is expected to fail.
