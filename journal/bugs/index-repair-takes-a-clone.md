# The repair of the index took a clone's blocks

**Found by** a model tester, in the unreleased repairer.

**Symptoms.** The honest gateway had pruned the old heights, and a second one had those of a clone. The repairer replaced a right sale with the clone's, or filled a gap with it, and sent it as a webhook.

**Cause.** The repairer compared the latest result with that of any gateway, and nothing tied the repaired blocks to that answer.

**Fix.** The table `chained_results` holds the IDs of ancestors of the index's latest result. The writer stores those on both sides of a gap. The repairer follows the parents down from the next stored result,
and stores a window only if its last result is in the table. A block that differs ends the indexer, as it does in the writer. A chain from below was rejected by reasoning, because a clone shares the first heights.

**Tests.** `TestRepairerUsesNoBlockOfACloneBesideAnHonestGateway` and `TestRepairCoversSeveralSegmentsWhileOneGatewayIsDown`. `TestGapsHaveExactlyTheMissingHeights` expected heights in the middle of a gap to be filled, and now expects them to wait for the gap's end.

**Cost.** A repair downloads each block twice, and needs one row for each height until it is repaired. Heights below a lost block stay unchecked or in their gap unless the index has a result between them and that block,
which one of schema version 1 never has. `--reconcile` still reports a gap's heights that a gateway serves.
