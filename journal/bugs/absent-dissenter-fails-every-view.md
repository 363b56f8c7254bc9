# A node that voted ahead and fell silent failed every view

**Found by** a model, while it wrote the argument for progress, and confirmed in the simulator.

**How it showed.** One node of four signed Notarize for an unknown block in each of the next 128 views, and stopped. The honest nodes nullified
those views and blamed each honest leader. A node that returned briefly to repeat that could do so for good (reasoned).

**Cause.** `leavesNoQuorum` added the dissenters to the absent nodes, so that node counted twice, as more than f.

**Fix.** An absent node counts only if it has not voted in that view. The other sums of faulty and absent nodes in the package were already unions.
The behaviour `random` now also votes ahead and falls silent.

**Test.** `consensus.TestVotesOfAStoppedNodeFailNoView`. **Cost.** None.
