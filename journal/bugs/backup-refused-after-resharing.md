# The manual's backup did not start after a resharing

**Found by:** An independent model tester.

**How it showed:** A node with the launch's `config.json` and a current `keys.json` refused to start, and the suggested `genesis join` overwrote its share. After the network had grown, a restored node refused the right `--intact-nodes`.

**Cause:** Both checks used epoch 0, in which a restored node starts. The share was exempt only if `config.json` named a later epoch.

**Fix:** A joined node starts with any share and waits for the epoch that it fits. `genesis join` keeps an existing share. A count that is too high for the known epoch makes the node wait for a later one, and `/readyz` says so.

**Test:** `nodedir.TestBackupOfEveryEpochKeepsItsShareUntilThatIsReplaced`, `ceremony.TestRepeatedJoinKeepsTheShareOfAResharing`, `consensus.TestIntactNodeCountOfALargerEpochWaitsForThatEpoch`.
Two older tests expected a refusal of an unknown share, which cannot be told from a later one. They now cover a missing share and a wrong vote key.

**Cost:** A mistyped share or count shows in `/readyz` and the log, instead of ending the process.
