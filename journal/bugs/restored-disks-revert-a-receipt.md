# Disks that were restored from a recent copy reverted a receipt

**Found by** an independent model tester. The project's own scenario had hit it once, and ce3d4e7 made it wait instead of fixing it.

**How it showed.** 3 of 4 consensus nodes and 3 of 4 executors were restored from copies that preceded a receipt by under a second, while
the intact ones were down. They resumed and sealed the receipt's height again, although every collector and verifier was intact.

**Cause.** Only collectors could [reveal that rollback](../restored-disks.md), and they learn of a seal up to 3 s after it.

**Fix.** A verifier syncs the draw of a result with its answer, so before that result can be sealed. A start without a running quorum
now asks all but f verifiers for their latest draw. By I9 they include an approver of each sealed chunk, except with probability 2^-30.
The node then needs a notarization in the drawn block's view or a later one, adopts it, and so never votes to nullify that view.
That keeps the block, and [a later rule](restored-disks-void-a-receipt.md) its batches.

- No liveness is lost. A draw needs q-f honest nodes that synced a notarization of the block or a descendant, and as many stored the block.
  Any quorum includes one of each. Replies therefore carry the highest notarization and the block's view, which may come from two nodes.
- The check of a collector's tip had accepted any certificate of a later view. A nullification can form 12 views ahead, so it needs a notarization too.
- `--intact-nodes` asks no verifier, nor [at first](emptied-network-launched-again.md) did a launch. The procedure must be able to replace a drawn block, and asks every executor.

Rejected, by reasoning: recognizing a copy by its inodes misses snapshots, and keeps a moved network with one dead node from starting.

**Tests.** `system.TestRestoredDisksSignNothingRightAfterAReceipt`, `TestDisksRestoredUnderLoadKeepTheBlockOfAReceipt` and
`TestDrawOfAnUnfinalizedBlockDelaysNoRestart`. `TestRestoredBackupsRevertNoReceipt` has its schedule of before ce3d4e7 again.

**Cost.** About 300 bytes per result in a verifier's existing sync. A start without a running quorum waits for all but f verifiers, and
connects each consensus node to each of them. With more verifiers down, it needs `--intact-nodes` (`TestIntactNodeCountResumesWithoutTheVerifiers`).

A block without transactions has no draw, so empty heights could still be sealed twice until [a later fix](restored-disks-seal-an-empty-height-twice.md).
