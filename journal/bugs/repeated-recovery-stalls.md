# A repeated recovery stalls ordering for minutes (open)

**Found by** an independent model tester, beside the fix of [a recovery with a node down](recovery-waits-for-an-emptied-node.md). The code before that fix stalls too.

**Symptom.** Two of four consensus nodes lost `data/`, and one stayed down. The other was emptied and started with `--intact-nodes 2` three times, 4 s apart.
No block followed for over 120 s in four runs. One that was left alone resumed after 331 s. Nothing was lost.

**Cause.** Each start abstains from 26 further views. At most f running nodes claim to abstain, so the intact nodes leave those views by timeouts, which grow to 60 s.

**Not fixed.** Two rules were considered, and neither was built. If a claim to abstain stopped the growth of the timeout, one faulty node could stop it for ever.
If a timeout beside such a claim nullified the following views, a faulty leader could skip the honest ones. Restarting the intact nodes resets their timeouts,
and so ends the stall within about 15 s. Starting the absent node avoids it.

**Test.** `system.TestRepeatedProcedureResumesSealingWhileAnEmptiedNodeStaysDown` showed it in 8 of 10 seeds, and is allowed to fail.
