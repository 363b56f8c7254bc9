# The model's outage test counted the verifiers of a frozen machine as running

**Found by** a model, after the removal of a gateway's syncs had shifted the random draws of `dropday.TestFaultsCauseNoRefusalAndBoundedDemotion`.

**How it showed.** The test allows 3 demoted verifiers besides the 35 that the outage stops. One sample had 5, all of one machine.

**Cause.** The test was wrong. The model stalls and pauses every machine at random, and the factors of overlapping stalls multiply. That machine had such an overlap, and
its heartbeats ceased for 197 ms. Executors demote a verifier that is silent for 110 ms, as the manual says, and the five were readmitted by the next sample.
With the overlap removed on that machine alone, no running verifier was demoted.

**Fix.** The model reports the verifiers whose machine paused or had overlapping stalls in each second, about 3% of them, and only those may be demoted, at most 5 in a sample. They still must
not be demoted in two successive samples, or in the last. The seed, the load, the faults and the other limits are unchanged. Seeds 1 to 8 have no other running verifier demoted.

The first version kept the limit of 3 for the other verifiers and had none for these. An independent model tester showed that it exempted up to 25 in a sample.

Rejected, by reasoning: stalls that do not multiply would make the faults milder for every test of the model, and a pause would still fail this one.

**Cost.** None. The product did not change.
