// Package chaincopy keeps proof of the finalized chain outside the consensus nodes, so that no restored or
// emptied consensus disks can revert a seal (I18).
//
// A consensus node cannot see that its whole disk was restored from a backup, and neither can peers that were
// restored with it. Three other roles therefore store proofs, which nobody can forge:
//
//   - Each executor syncs the finalized blocks (BlockCopy), and reports their height in a SyncNotice or with a result. A consensus
//     node votes for a seal only at a height that f+1 executors have reported (SyncTracker). Any n-f executors
//     thus include one that has synced every sealed block, and the later blocks that voided its batches or kept its height.
//   - Each collector syncs the latest finalized header that it has verified (TipCopy), about once a second. That
//     header can be 2 s old. The collector fails once more than f consensus nodes confirm a later block at a height that it proves to be sealed.
//   - Each verifier syncs the draw of a result with its answer (DrawCopy), and so before that result can be sealed.
//     An empty block has no draw, and a draw does not show the later block that decided a void. Executors therefore
//     offer their tip to the verifiers after an empty block, and while nothing is sealed. Their SyncNotice reports the
//     height that f+1 verifiers have synced, and a seal vote waits for that too, unless a later draw stands in.
//
// A consensus node that starts without a running quorum collects those proofs before it signs (Poll). After any start
// it learns the latest draw before it attests a batch. After a loss of consensus disks it also fetches the blocks from
// the executors. journal/restored-disks.md and journal/bugs/restored-disks-seal-an-empty-height-twice.md have the argument.
// A gateway that starts without a quorum of consensus nodes asks the executors too.
package chaincopy
