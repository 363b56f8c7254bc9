# A collector keeps given-up heights

**Found by:** A model tester, with real processes, in 2 of 2 runs.

**How it showed:** A collector was offline while heights were given up, without a change of members. It returned with its data, logged nothing and was ready. The next restart of the network, whose chain was still
below those heights, waited with `a collector has proof of the sealed height 236`. Emptying the collector and restarting the consensus nodes did not resume it, because they then counted their disks as old.
A consensus node and a verifier with such heights did not exit either.

**Cause:** Only replicas compared their own heights with the network's (`checkOwnChain`). A collector only ignored tips below its stored one.

**Fix:** Times rise along a chain, and heights are given up before others replace them. A block that is later than a node's tip, at a height that the tip proves to be sealed, is therefore of another chain.

- A collector fails when f+1 consensus nodes have named such a block (`TipCopy.FailIfGivenUp`). A tip that it took from one node as live does not count. Restored or lagging nodes have no such block, so it remains their witness (I18).
- It syncs a marker first, and then fails at every start before it answers. Otherwise its service manager would restart it, and it would block a start of the network, during which no node confirms a block.
- A rejoining consensus node fails when f+1 replies have such an anchor (`rejoiner.failIfGivenUp`).

No peer message has changed.

**Rejected, by reasoning:** Comparing with the height of the tip, or comparing sealed heights. A recovery may replace unsealed blocks, and with them the block that recorded a seal.

**What remains:**

- A collector that first returns during a start of the network still halts it. It cannot be told from the only node that was not restored.
- Once the network has passed its heights, a collector replaces its tip and runs. A consensus node then gets no reply, and stays unready without an exit.
- A verifier follows no chain, and does not exit. It replaces its draw and tip by later ones, and a restart of the network beside it sealed with real processes.

**Test:** `TestCollectorWithGivenUpHeightsFailsAtEveryStart` and `TestNodeFailsOnlyIfMoreThanFNodesHaveReplacedItsSealedBlocks`. `TestCollectorRemainsAWitnessOfRestoredNodes`,
`TestCollectorRunsAfterARecoveryOfUnsealedBlocks` and `TestOneNodeWithALiveCloneStopsNoCollector` each fail without one of the conditions.
With real processes, the tester's scenario now ends with the exit and a sealed payment, also if the collector is started again with the network.

**Cost:** One hash for each confirmed tip of a collector.
