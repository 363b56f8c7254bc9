# An equivocating leader cost a second timeout

**Found by** a model developer, in a trace of the simulated network H with f Byzantine nodes in each role. No result was wrong.

**Symptoms.** All nodes had nullified the leader's views after 125 ms, but its successor proposed only after 355 ms.

**Cause.** Nullify votes are sent directly, and overtake the relayed Notarize votes. A node that had joined them no longer looked for a split, so it blamed the leader only after its own timeout.
With f faulty nodes, a successor needs the request of every honest one.

**Fix.** `blameForLateSplits` applies the same rule to the views that the node has nullified. [Timeouts that ran one after the other](../serial-timeouts.md) has the figures.

**Test.** The case "split votes after the nullification" of `TestLeaderIsBlamedForSplitVotesAndLateWorkButNotForNullifyVotes`.
