# A replaced leader's proposals halted ordering

**Found by** a model tester, in the simulator and on real processes with a patched faulty node.

**How it showed.** One leader sent a proposal for each of the next 32 views, with an unknown parent or a time in the next hour.
Nothing was ordered for 19 to 23 minutes, or for good if it repeated them.

**Cause.** A view has many leaders, but had one slot for a proposal, which the first sender kept. No successor could propose there.
Each was blamed as silent, which raised the timeout to a minute.

**Fix.** What a leader has sent counts only while it leads, unless the node has signed a vote for it.

- `releaseStaleProposals` frees the slot, and the present leader's proposal displaces one without a vote.
- An invalid proposal beyond the lookahead gets its sender blamed, but no longer fails that view for the successor.
- A leader took any proposal of its predecessor as its own parent, at any time in its term. It now takes only one that has crossed the change.
- A predecessor can make only the successor sign Nullify in a view, which then got no proposal. After a failure, the nodes join their leader's Nullify vote.
- A voted proposal of a replaced leader is an orphan once its parent fails, whatever its `IsOptimistic` says.

A batch is now ordered 0.12 to 0.14 s after such a burst. No message and no rule for signing has changed.

**Failed attempt.** Joining the leader's Nullify vote at any time broke three tests which require that one vote alone fails no view.

**Tests.** `consensus.TestProposalsOfAReplacedLeaderHoldNoView`, and in `simplex` `TestLeaderExtendsNoProposalThatItsPredecessorSendsLater` and
`TestNullifyVoteOfTheLeaderIsJoinedAfterAFailure`.

**Cost.** 33 map lookups in each step of the engine.

**On real processes,** one of four nodes sent 32 such proposals every 40 ms, from the view after its own. In 2 of 2 runs of 75 s, nodes of 832d8504 stopped for over 40 s, until
the run ended, and gave no receipt. With the fix, the longest pauses were 0.5 and 0.8 s. Beside the behaviour `random`, one old and two new nodes paused for at most 1.0 s.
