# A joiner waited for absent members

**Found by** a model tester, in the simulator.

**How it showed.** After crashes at an epoch change, with f consensus nodes down and a joiner in the quorum, ordering resumed up to 6 s after the quorum's return. The test allowed that.

**Cause.** The joiner waited `launchTimeout` for all members, so that late starters need not abstain. With a launch file no late joiner abstains, and the other members keep their records.

**Fix.** A joiner with `IsFirstStart` does not wait. **Cost.** None.

**Test.** `system.TestOrderingResumesAfterAnyOrderOfCrashes` now allows 4 s in every round. Of 80 seeds, 5 failed before the fix. Seed 62, which has no joiner, still takes 4.06 s.
