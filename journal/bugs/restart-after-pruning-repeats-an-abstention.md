# A restart after pruning made recovered consensus nodes abstain again

Found by a model tester, with real processes.

**How it showed.** Two of 7 consensus nodes were emptied in turn and recovered. After the first deletion of blocks, at height 112,500,
the five running nodes restarted while two others were down. Blocks were ordered, and none was sealed.

**Cause.** The engine keeps the floor of its last rejoin for the whole epoch, and derives the height of the abstention from it at every
start. Once that block is deleted, the search returns the lowest kept height. The sealer took any higher value for a new loss, and required
a clearance. A node without one gives no report, so two such nodes and f absent ones left 3 reports of 4.

**Fix.** The floor's view identifies the loss. The sealer stores it with the abstention, in one write, and ignores a loss that it has recorded.
A store of an earlier release lacks the view. If it has an abstention and the loss is below the lowest block, the first start records
the view and drops any pending clearance, so a network that has already halted resumes with the new binary.

| Rejected (reasoned) | Why |
|---|---|
| Clear the floor once the node is ready | The floor also says that the node may lack launch votes, and the two stores would need ordered writes. |
| Let a clearance expire with its blocks | A node that crashes in its catch-up and returns a retention period later would never need one. |

**Tests.** `system.TestOnceEmptiedNodesVoteAfterARestartOfAPrunedChain`, and `sealing.TestStartAfterPruningNeedsAClearanceOnlyForANewLoss`
for old stores.

`system.TestAgedSeeds` looks for the whole kind, with a retention of 320 heights that each seed passes four times. Its first version had found nothing in 14 seeds with the defect planted again,
because few runs emptied two nodes. A third of the seeds now have 7 honest consensus nodes, and 3 of 12 such seeds find it.

With real processes and constants, a ledger of 832d8504 halted at height 113,340 and resumed once the two nodes ran the new binary. Two further nodes were then emptied in turn, and
two restarts with f others down resumed after the pruning at height 150,000. Each emptied node took 5 to 6 minutes on an overloaded machine, most of it to verify 100,000 seal records.

**Cost.** One more key in the sealing store. A node of an earlier release that has really lacked its clearance for 100,000 heights loses that
requirement once, at the upgrade, which gives colluding executors at most 6 draws.
