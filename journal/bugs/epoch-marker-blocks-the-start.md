# A marker of retained epochs blocks the start

**Found by:** A model tester, by reading [the check of retained epochs](given-up-epoch-outlives-the-data.md). It was in no release.

**How it showed:** A node exited at every start if `joined` or `data/retained-epoch` did not hold exactly a number, and the error named no remedy.
On a read-only node directory with a writable `data/`, no node started at all.

**Cause:** Every error of the two files ended the start. The start also deleted `joined` unconditionally, which fails on a read-only file system even if the file does not exist.

**Fix:** A damaged file has the safe meaning: the members must confirm all saved epochs. `joined` is deleted only if it holds an epoch, and a failure to delete it is a warning, as for `launch`.

**Test:** `TestDamagedEpochFilesLeaveTheEpochsUnconfirmed`, which also requires that nothing deletes a `joined` without an epoch. The read-only mount needs privileges, and was checked by hand.

**Cost:** A `joined` that cannot be deleted vouches for its epoch after each loss of `data/`.
