# Restored consensus nodes voided the batch of a receipt

**Found by** an independent model tester, who read [the fix that asks the verifiers](restored-disks-revert-a-receipt.md).

**How it showed.** 3 of 4 consensus nodes were restored from copies that had a transfer's block, but not their seal votes. No holder of its batch
was reachable. They voided the batch and sealed the height again without the transfer, although the intact verifiers had reported its draw.

**Cause.** A draw only made the nodes keep its block. A seal is of a result, which also depends on the voids, and only the forgotten votes forbade one.

**Fix.** A node that learns of a draw at its start attests no batch up to that block, and repeats no stored attestation there.

- The first q-1 nodes that resume have asked the verifiers, so every quorum includes one. The bound is stored, because a later restart asks none.
- A further model tester showed that a node which kept running took the place of one of those, although it had asked none. A node therefore does not
  answer as running until the draw that it learned is sealed, so each node that starts meanwhile asks the verifiers itself.
- It is a block time and not a height, so it does not cover the blocks that replace a drawn one after `--intact-nodes`.
- A node with such an attestation can neither repeat it nor vote for the seal. It votes to keep the height, and a keep now draws the others' keeps.
- A crash needs no such void: f+2 executors have synced each certified batch, so two of them still run.

Rejected, by reasoning: ending the rule once all consensus nodes or executors have answered, since all can be restored and intact executors need not know
the seal. Asking whether the verifiers approved the result needs the approvals of every unsealed height, and helps only beyond the fault bound.

**Tests.** `system.TestRestoredDisksVoidNoBatchOfAReceipt` and its variant `WithRunningNodes` fail without the rule. `sealing.TestNoBatchIsAttestedUpToTheDrawnBlock`,
`TestAttestationsUpToTheDrawnBlockEndWithAKeep` and `system.TestLostBatchWithADrawIsVoidedOnlyWithIntactNodeCount` cover its parts.

**Cost.** One sync at a start without a running quorum, and nothing on a transaction's path. If every holder loses a drawn, unsealed batch and the consensus
nodes also restart together, sealing now stops, because that looks like the rollback. Operators who know that no consensus disk was restored end that with `--intact-nodes`.

**Later.** [Every start now asks the verifiers](restored-disks-beside-running-nodes.md), which replaced the stored bound and the rule about running nodes.
