# The manual's backup did not start after a resharing

**Found by:** An independent model tester.

**How it showed:** A node with the launch's `config.json` and a current `keys.json` refused to start, and the suggested `genesis join` overwrote its share. After the network had grown, a restored node refused the right `--intact-nodes`.

**Cause:** Both checks used epoch 0, in which a restored node starts. The share was exempt only if `config.json` named a later epoch.

**Fix:** A node starts with any share or none, and waits for the epoch that it fits. A first version still required some share from a node
without `genesis_hash`, and the promise check showed that a development node which had left then exited. `genesis join` keeps an existing share. A count that is too high for the known epoch makes the node wait for a later one, and `/readyz` says so.

**Test:** `nodedir.TestBackupOfEveryEpochKeepsItsShareUntilThatIsReplaced`, `ceremony.TestRepeatedJoinKeepsTheShareOfAResharing`, `consensus.TestIntactNodeCountOfALargerEpochWaitsForThatEpoch`.
Two older tests expected a refusal of an unknown share, which cannot be told from a later one. `TestNodeWithoutAFittingShareStartsAndGetsNoIdentity` replaces those cases.

**Cost:** A mistyped share or count shows in `/readyz` and the log, instead of ending the process.
