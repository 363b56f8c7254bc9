# audit and export succeeded on an old prefix

**Found by:** An independent model tester.

**How it showed:** Through a gateway that was cut off, both exited with 0 after 1 of 19,819 transactions.

**Cause:** They took the last height from `GetStatus`, which deliberately returns an old seal, and ignored its `IsReady`.

**Fix:** Both wait up to 30 s for a ready gateway with a recent seal, and otherwise fail with the highest height. `audit` gained `--to`, like `export`, so that a halted ledger can still be audited.

**Test:** `audit.TestOldPrefixPassesOnlyIfItsLastHeightIsNamed`.

**Cost:** A halted ledger needs `--to`.
