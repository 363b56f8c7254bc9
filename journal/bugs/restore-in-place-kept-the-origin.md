# A restore in place kept the origin file valid

**Found by** an independent model tester, in the fix of [the recovery of an old epoch](recovery-resumes-an-old-epoch.md).

**Symptom.** An executor's backup was restored with `rsync -a --delete`, or beside a mounted `keys.json`. With `--intact-nodes 0` and no `--latest-epoch`,
the first members sealed their ended epoch again, and a receipt was lost.

**Cause.** The file `origin` identified the directory by `keys.json`, which neither restore touches.

**Fix.** It describes `epochs/` instead, which is what the recovery relies on. Removing an entry changes that directory's change time, and no program can set that time back.
The node renews a valid file whenever it saves an epoch.

**Test.** `nodedir.TestRestoreInPlaceThatRemovesAnEpochIsRecognized`.

**Cost.** One small synced write per epoch on each executor.
