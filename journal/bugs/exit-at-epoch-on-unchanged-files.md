# Nodes exited at an epoch change because of files that had not changed

**Found by:** An independent model tester.

**How it showed:** Nodes with a read-only `keys.json`, or with a typo in a `config.json` that awaited a restart, exited at the next epoch.

**Cause:** Each epoch reread and rewrote both files, to record the epoch in `config.json`.

**Fix:** A running node no longer touches `config.json`, and writes `keys.json` only for a new share. If that fails, the share stays in `changes/`, and the node keeps voting but is not serving.

**Test:** `nodedir.TestEpochChangeRewritesNoUnchangedFile`, `TestShareWaitsInChangesWhileKeysCannotTakeIt`.

**Cost:** None measured. It is not on the path of a transaction.
