# The model's outage test counted a relieved verifier as a fault

**Found by** a model, after a gateway's poll at its start had shifted the random draws of `dropday.TestFaultsCauseNoRefusalAndBoundedDemotion`.

**How it showed.** The outage stops 35 verifiers, and the test required a maximum of exactly 35 demoted ones. One of its samples had 36.

**Cause.** The test was wrong. Executors also demote the latest 2% of the verifiers until those have worked off their backlog, and the outage
adds to their work. A trace showed running verifiers flagged only for that reason, and the 36th was gone at the next sample. The test had passed
while no such demotion met one of its seven samples.

**Fix.** The test compares sets instead of counts. All 35 stopped verifiers must be demoted at once. At most 2% may be demoted while running, and none
in two successive samples, which excludes an ejection. The seed, the load and the other limits are unchanged.

**Cost.** None. The product did not change.
