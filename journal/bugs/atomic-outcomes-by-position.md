# Outcomes of atomic transactions depended on positions

**Found by:** An independent model tester.

**How it showed:** A `revoke` after another operation of its party failed with `late_revocation`, although the nonce was unused. With several parties, the first party's skip code won over an earlier code of the table.

**Cause:** Each step checked its nonce after the earlier steps had used it, and admission ended at the first party with a code.

**Fix:** Under rules version 5, only a sole `revoke` can be late, and admission checks all parties. The model has both versions.

**Test:** `execution.TestRules5CorrectsOutcomesAndRules4KeepsThem`, and `audit.TestKeyTrafficMatchesTheModel` under rules 3 to 5.

**Cost:** A skipped atomic transaction reads the accounts of all its parties.
