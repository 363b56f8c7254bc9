# A node archived the next epoch's block with the old epoch's evidence

Found by an independent model tester, with one faulty consensus node.

**How it showed.** A gateway and an executor were cut off during an epoch change. Afterwards every audit through them failed at the
new epoch's first block, and the executor's peers blamed it for serving that record.

**Cause.** A seal is the same statement in every epoch, and its evidence is not. The faulty node announced the next epoch's first
block early, collected the executors' signatures on its result under the old epoch, and paired them with the genuine seal. A node that was
still in the old epoch verified both and archived the record.

**Fix.** Executors no longer sign [beyond the epoch's last block](predicted-block-stops-executors.md), so such evidence cannot be
made. A replica also commits no block of view 0 above its own epoch's first, whatever the evidence. The seal binds the view, and every
epoch begins with such a block. At each start and epoch change, a node verifies the evidence at the start of every epoch, and fetches
invalid records again. They stay on the disk until then, because a restart may replay them.

Rejected: accepting a record only up to the finalized tip. A seal may overtake its finalization, and receipts would wait for that.

**Tests.** `TestNextEpochsBlockIsNotArchivedWithThisEpochsEvidence` and `TestArchivedEvidenceOfAnEarlierEpochIsReplaced`.

**Cost.** One read and one check of f+1 signatures per past epoch, in the background.
