# genesis init read the balance 1,000 as 1

**Found by:** An independent model tester.

**How it showed:** With a further column that was empty in that row, the table was accepted with the balance 1.

**Cause:** Empty fields at the end of a row were removed before its fields were counted.

**Fix:** A balance and its next field that read as one number are refused if the row is wider than the header, or unless every row has all fields and a plain number there,
with its further numbers in the same columns. A unit after the digits, as in `1,000 USD`, counts as part of the number.
Further model testers found the tables that two earlier rules still accepted. If the split rows have no leading zero after the comma, omit a last
field, and have their numbers in the same columns as all other rows, the table remains indistinguishable from a right one.

A number counts as split before three digits with any suffix, or before two with at most a unit. So `1,000 gold coins` is refused, and a rank of `1st` is not.
That rule again accepted `1250,000` and `12,5`, which a further model tester found. Any number of decimals, also with an exponent, now counts too, if some row is short or has no number in that column.

**Test:** `genesisfile.TestBalanceWithACommaIsNeverTruncated`.

**Cost:** A table with short rows and a small number after the balance must be completed. One whose later columns hold a number in only some rows needs the balance as its last column.
