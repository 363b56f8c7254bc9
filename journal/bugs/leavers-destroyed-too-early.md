# The manual let operators destroy leaving nodes too early

**Found by** a model tester, on real processes. Release 832d8504 has the bug too.

**Symptom.** Two of four consensus nodes were replaced. Their operator destroyed them once `remint_epoch` had risen, as the manual said. The other nodes were killed before they had saved
the epoch, and restarted in the old one. They waited for the destroyed nodes for good, in 4 of 4 runs with delayed saves. With one leaver and f nodes down, the halt lasted until one of those returned.

**Cause.** The metric shows only that one node has saved the change. Since a transition is [passed on before its save](../epoch-change-latency.md), that node can be a gateway.

**Fix.** The procedure now waits for a sealed height of the new epoch. A quorum of its consensus nodes and f+1 executors have then saved the change, so no restart needs the old members.
The metric keeps its meaning, because a recovery needs the highest epoch that any node knows.

**Test.** The tester's script, with the new condition and a further kill of all nodes, passed once with each kind of early saver. The condition was false at the crash in both. No test in the repository has the delayed saves.
