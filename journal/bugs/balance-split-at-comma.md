# genesis init read the balance 1,000 as 1

**Found by:** An independent model tester.

**How it showed:** With a further column that was empty in that row, the table was accepted with the balance 1.

**Cause:** Empty fields at the end of a row were removed before its fields were counted.

**Fix:** A balance and its next field that read as one number are refused if the row is wider than the header, or unless every row has all fields and a plain number there.
A further model tester found the tables that a first rule, on the number of fields alone, still accepted. If every balance has exactly one comma, no leading
zero after it, and the header a spare column, the table remains indistinguishable from a right one.

**Test:** `genesisfile.TestBalanceWithACommaIsNeverTruncated`.

**Cost:** A table with short rows and a small number after the balance must be completed.
