# genesis init read the balance 1,000 as 1

**Found by:** An independent model tester.

**How it showed:** With a further column that was empty in that row, the table was accepted with the balance 1.

**Cause:** Empty fields at the end of a row were removed before its fields were counted.

**Fix:** A balance and its next field that read as one number are refused if the row is wider than the header, or if any row omits fields.
In a table whose rows all have the header's width, they are two fields.

**Test:** `genesisfile.TestBalanceWithACommaIsNeverTruncated`.

**Cost:** A table with short rows and a small number after the balance must be completed.
