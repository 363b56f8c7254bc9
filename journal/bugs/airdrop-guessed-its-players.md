# An airdrop minted for summary rows, and omitted players

**Found by** a model tester.

**Symptom.** `wallet airdrop` minted items for the counts and sums of a spreadsheet, read `5 100` as account 5100, and dropped each row that began with `# `. It exited with 0.

**Cause.** The reader dropped comments and anything above the header, and looked for a total only in the last row, by a few English words.

**Fix.** No row below the header is dropped, apart from blank ones and copies of the header. A title above the header must have no number in a cell of its own. A number with a
space is an error, and so is a row whose width shows that a number may have changed columns, or a quoted cell that may span several players.

A row with a second reading is an error that names its line, and is never dropped: one that begins like a comment, has a word such as `total` in a label, or whose number is the count, sum or
average of all rows above or below it. However a table is grouped and labelled, the summary nearest to one of its ends has that form. Lists and tables have the same rules, and a row that begins with `#` is a rank only if every row does so.
Some files have such values by chance, and are exempt: consecutive accounts, constant steps, and the first tenth of a sorted file. A count with rows on both sides is exempt too if the next account
is lower than the count, or over one in 50 of the counted ones. Without that, most shuffled lists of a network's active accounts would be refused.
`--player-count` makes a file clear: every row is then a player, and another number of accounts is an error. The messages about unclear rows do not print the number to pass.

**Failed attempts.** The first fix looked only at the rows above, and took `# banned,66` for a player. A second model tester had eight files mint for wrong accounts, such as one with its total below the header.
The second fix missed a count if any account was lower, looked only at the last row of a list, and took `#2027-01-05,66` for a rank. A third model tester showed those with five files.
The third fix added a row that repeats a player, such as a maximum, to the sum that it expected below. A fourth model tester showed that. A summary may now omit all repeated rows, or those directly above it.

**Why no structural rule exists.** A third attempt looked for a rule to replace these checks. Call a file *well-formed* if it is a list, or a header with rows, and each row has an account.

1. Every well-formed file is some creator's true list of players, because a label is any text and every number below the account count is an account. The ledger cannot help for the same reason.
2. Every well-formed file with two or more rows is also a shorter list with a summary, because an outdated total, or one of another range, is any number.
3. So the files that can mint for a summary are exactly those of two or more rows that the reader accepts without further input. Refusing more files shrinks that set, and only refusing all of them empties it.
4. `c;43` and `Ergebnis;126` have the same structure. A rule that ignores labels and values either accepts both, which is the first report, or refuses the guide's own file.

The checks therefore stay. They only refuse, and never drop or add a row. With the true `--player-count`, a further row either repeats a player or changes the count, so the result is exact.

**What stays.** Without `--player-count`, a summary gets an item if all of these hold:

- Its cell of the account column has a whole number that is an account.
- None of its cells has `total`, `subtotal`, `sum`, `count` or `average`, and its first does not begin like a comment.
- That number is not the exact count, sum or average of all rows on one side of it, or is exempt as above. A rounded average, a median and an outdated total are examples.

`TestOutdatedTotalIsNoPlayer` is expected to fail. Requiring `--player-count` would break the guide's command, and requiring one column would not help, because a list can end with its sum too.

Three sample files were saved in 126 ways, with other delimiters, encodings, titles and number formats. None was misread. An emptied cell in a file of one column is a blank line, and is skipped.
`4.101E+03` is refused, because a spreadsheet rounds that form.

The import of the genesis accounts also took an account above the header for a title. That went unnoticed if it had the highest ID, and is now an error.

**Tests.** `TestAmbiguousPlayerFilesAreRefused`, `TestSummaryIsRefusedUnderAnyLabel`, `TestExactSummaryIsRefusedInListsAndAmongLowAccounts`, `TestCommentedRowIsRefused`,
`TestRandomPlayersRarelyNeedAPlayerCount`, `TestPlayerCountDecidesAnUnclearRow`, `TestPlayerCountLetsNoFurtherRowAddAnAccount`, `TestPlayerFilesAsPeopleSaveThem`, `TestRangesOfAccountsAreNotTakenForTotals` and `TestImportNamesLineAndCause`.

**Cost.** Of unsorted files with 300 random players, 14% are refused among 400 accounts, 6% among 3,000, and none of 2,100 among 6 million. No sorted one was.
A file with comments needs an edit, and one with a player who looks like a comment or a total needs `--player-count`.
