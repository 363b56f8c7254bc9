# A limited key exceeded a limit that replaced no limit

**Found by:** An independent model tester.

**How it showed:** A key spent 1,001 without a limit, got the limit 500, and spent another 401 on that day. `remint check` rejected the ledger.

**Cause:** The spending of a key without a limit was not recorded.

**Fix:** Rules version 5 records it, with a saturating sum. The model follows the ledger for rules version 4, so `remint check` accepts those heights.

**Test:** `execution.TestRules5CorrectsOutcomesAndRules4KeepsThem`, and `audit.TestKeyTrafficMatchesTheModel` under rules 3 to 5.

**Cost:** One more state write for each transaction that a limited key without a daily limit signs or sponsors.
