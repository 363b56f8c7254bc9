# A second snapshot keeps a stale hash

**Found by** a model tester on commit 832d8504. A node was killed during a snapshot whose state had an offer. The offer, the only deletable entry, was
canceled before the next snapshot. The node then exited with `state root at height` at every start.

**Cause.** A sweep writes the root page first, so its hash for a later page included the offer. `applyPage` relied on rewriting the offer's deletable neighbours, and there were none.
A wrong root also did not count as corruption, so nothing rebuilt the state.

**Fix.** `applyPage` also rewrites the activation key, which is the nearest neighbour of a lone deletable key. A wrong root after a replay, a commit or a rollback is
`statesync.ErrWrongRoot`, and the next start rebuilds the state, whatever the cause was. That also recovers a node that 832d8504 left in the loop.

**Tests.** `statesync.TestSecondSnapshotRepairsTheHashesOfAnInterruptedOne` crashes after each write of the sweep. `launch.TestCheckpointWithAWrongRootIsMarkedAsCorrupt` covers the rebuild.
