# A gateway served heights that the operators had given up

Found by a model tester, with real processes.

**How it showed.** All members were restored, and a quorum ran `reject-seal`. A gateway that still had the later heights answered `/servingz` with 200,
and proved a payment that the ledger no longer had. It exited only when the new chain passed its height, with a message that named no remedy.
After a snapshot, it served those heights until its trace reached them.

**Cause.** The only comparison with the network was the parent of the next committed height. Nothing compared a block or seal at or below the node's own
height, and a snapshot commits without a parent.

**Fix.**

- Each new tip or seal of the follower is compared with the node's own chain: a seal by its ID, and a tip that is not higher by its time. A contradiction stops the
  node with the documented message, as a wrong parent now does.
- A running follower ignored lower tips once they were over 1,024 heights below its own. It now confirms one with a later time, and leaves its fork.
- A gateway gives clients no block that a gap in its trace separates from its seal or from the end of the block's epoch. Such a read fails with `unavailable`.

Asking the consensus nodes for the result at the node's height before a snapshot was rejected (reasoned), because they keep only 100,000 heights.

**Tests.** `replica.TestGatewayWithGivenUpHeightsStopsBeforeItIsReady`, `replica.TestGatewayServesNoGivenUpHeightAfterASnapshot` and
`follower.TestFollowerLeavesAGivenUpChainThatIsFarAhead`.

**Cost.** Two hashes for each status. After a snapshot, a gateway's own earlier blocks are unavailable until the trace has reached them, as the archive's were already.
If every node has lost a header in between, they stay so. A gateway that reaches no consensus node cannot learn that its heights were given up.
