# Nodes that were emptied one at a time warned that more than f abstain

**Found by** a model, as a lead. The simulator reproduced it.

**How it showed.** The consensus nodes were emptied in turn, each once the previous one was ready. If its seal records were late, an emptied node
logged `more than f consensus nodes abstain`. An operator could have taken that as the reason to run `--intact-nodes`.

**Cause.** A node keeps claiming the height through which it once abstained. The emptied node compared those claims with its own sealed height, which was still 0.

**Fix.** It warns only once it has caught up with the chain, and only of heights that the chain does not record as sealed. The line also says that it needs no `--intact-nodes`.
The claims, and what a node signs, are unchanged.

**Test.** `system.TestNodesWarnOnlyWhileMoreThanFAbstain` fails in 10 of 10 seeds without the fix. It also requires the true warning.

**Cost.** None.
