# A repeated recovery stalled ordering for minutes

**Found by** an independent model tester, beside the fix of [a recovery with a node down](recovery-waits-for-an-emptied-node.md). The code before that fix stalls too.

**Symptom.** Two of four consensus nodes lost `data/`, and one stayed down. The other was emptied and started with `--intact-nodes 2` three times, 4 s apart.
No block followed for over 120 s in four runs. One that was left alone resumed after 331 s. Nothing was lost.

**Cause.** Each start abstains from 26 further views. At most f running nodes claimed to abstain, so the intact nodes left those views by timeouts, which grow to 60 s.

**Fix.** A node already voted Nullify at once in a view from which more than f peers claim to abstain. If one peer claims that, and a view has timed out since the last
notarization, it now also counts the peers that are disconnected or still rejoining. Those cannot vote either, so the view has no quorum.

- Safety does not depend on when a node votes Nullify (I2), and the rules on conflicting and forgotten votes are unchanged.
- Absent peers count for 64 views after each timeout. Without that bound, an independent model tester's faulty member claimed to abstain for ever while an honest node was down for 60 s.
  The others nullified 40,000 views, and sealing resumed 130 s after the node's return instead of 8 s.
- Each peer counts once, so f faulty nodes never reach the count while the honest ones are connected and have rejoined.

Rejected, by reasoning: if a claim stopped the growth of the timeout, one faulty node could stop it for ever. If a timeout beside a claim nullified the following views,
a faulty leader could skip the honest ones. Counting silent peers would make progress depend on a fixed bound on delays.

**Tests.** `system.TestRepeatedProcedureResumesSealingWhileAnEmptiedNodeStaysDown` fails in 8 of 10 seeds without the fix, and `TestRepeatedProcedureResumesSealingWithFAbsentNodes` in all 20 runs.
`simplex.TestAbsentPeerCountsOnlyBesideAnotherThatAbstains` covers the count, and `TestFalseClaimNullifiesABoundedNumberOfViewsPerTimeout` its bound. With real processes, the node served 1 s after its third start.

**Cost.** None while at most f nodes are faulty. With f nodes absent, unsealed heights are still recovered one at a time, so readiness took up to about a minute in the simulator.
