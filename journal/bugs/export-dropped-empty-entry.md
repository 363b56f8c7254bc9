# export dropped an empty entry after an atomic transaction without padding

**Found by:** An independent model tester.

**How it showed:** It was read in the code, and then shown by the test: a batch with three entries had two lines.

**Cause:** The count of expected padding outlived the next transaction.

**Fix:** Any other entry ends the padding.

**Test:** `audit.TestExportKeepsAnEmptyEntryAfterMissingPadding`.

**Cost:** None measured. It is not on the path of a transaction.
