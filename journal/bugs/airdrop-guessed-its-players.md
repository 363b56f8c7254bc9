# An airdrop minted for summary rows, and omitted players

**Found by** a model tester.

**Symptom.** `wallet airdrop` minted items for the counts and sums of a spreadsheet, read `5 100` as account 5100, and dropped each row that began with `# `. It exited with 0.

**Cause.** The reader dropped comments and anything above the header, and looked for a total only in the last row, by a few English words.

**Fix.** No row below the header is dropped, apart from blank ones and copies of the header. A title above the header must have no number in a cell of its own. A number with a
space is an error, and so is a row whose width shows that a number may have changed columns, or a quoted cell that may span several players.

A summary row has the form of a player, so no reader can tell the two apart. The first summary of a table covers all rows above it, so a row with their count or sum is an error,
in any language. That only ever refuses a file, and names the line. Ranges and shuffled ranges have such values by chance, so a row that continues a constant step is exempt, and so is an unlabelled
count within the range of the rows above, unless it is the last row. Requiring one column would not help, because a list can end with its sum too.

**What stays.** A number that is neither labelled nor such a count or sum, like a year above a plain list, is an account. `--dry-run` prints the accounts.

The import of the genesis accounts also took an account above the header for a title. That went unnoticed if it had the highest ID, and is now an error.

**Tests.** `TestAmbiguousPlayerFilesAreRefused`, `TestPlayerFilesAsPeopleSaveThem`, `TestRangesOfAccountsAreNotTakenForTotals` and `TestImportNamesLineAndCause`.

**Cost.** A file with comments, or with a player who looks like a total, needs an edit.
