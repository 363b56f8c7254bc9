# A recovery does not resume sealing while an emptied node stays down (open)

**Found by** an independent model tester. Commit eabed06 has it too.

**Symptom.** Two of four consensus nodes lost `data/`, and one of them stayed down. The other restarted with `--intact-nodes 2`. Ordering resumed, but sealing waited until the absent node started.

**Cause.** An emptied node votes at the heights that it abstains from only once f+1 nodes claim to abstain. An absent node claims nothing, so one abstained, one was down, and no quorum was left.

**Not fixed, and no fix was tried.** The operator's count could stand for the missing claims, but the intact nodes run without the flag and must vote to keep those heights too.
That changes [the argument of the recovery](../lost-disks.md), and needs its own check.

**Test.** `TestProcedureResumesSealingWhileAnEmptiedNodeStaysDown` is expected to fail.
