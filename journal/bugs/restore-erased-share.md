# A restored node erased its share of the seal key

**Found by:** An independent model tester.

**How it showed:** After a resharing in epoch 2, all consensus nodes were restored from current backups. Each erased `share_key` from `keys.json`, and nothing was sealed again.

**Cause:** A backup has no `epochs/`, so the node passes through the old epochs. At each it replaced the stored share with that of the epoch, or with none.

**Fix:** A share is erased only if it matches the node's public share in an earlier epoch and not in the current one. One that matches no known epoch is of a later one, and stays.
Recording the share's epoch in `keys.json` was rejected, because existing backups lack it.

**Test:** `nodedir.TestBackupOfEveryEpochKeepsItsShareUntilThatIsReplaced`, `TestShareOfAnEarlierEpochDoesNotReplaceALaterOne`.

**Cost:** None measured. It is not on the path of a transaction.
