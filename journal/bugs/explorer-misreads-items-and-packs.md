# The explorer misreads items and packs

**Found by** a model tester on commit 832d8504.

| How it showed | Cause | Fix |
|---|---|---|
| A burned item or an opened pack "does not exist" | The SDK reads its record as null | The page checks whether the proof has a record |
| A frozen item looked unlocked in an account's table | The table showed only the price | It shows the lock |
| A pack's page omitted that its contents can be seized or are sale-only | Only the pack's own terms were read | The table of odds has each edition's terms |
| Odds of 99.9996% read "100%" | Rounding to four digits | "Over 99.99%" |
| "Show the next rows" seemed to skip about 50 listings | No row was missing, but the window stayed at the button | The list scrolls to its first row |
| "Read at another height" lost the selected drop | The form had the account's route | It has the page's route |

**Tests.** `sdk/test/explorer-items.test.ts`, and the last test of `explorer-orders.test.ts`.
