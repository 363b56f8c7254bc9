# An unknown record turned off the count of an inventory

**Found by** a search for the mistake of [the unknown operation in a history](any-price-purchase-was-unknown.md).

**Symptom.** Once later rules had written one item, a gateway could return that item as the whole inventory of any account. Both clients ended the list without an error.

**Cause.** A page with such a row skipped the check of the total, and so did the later pages.

**Fix.** The row is ordered and counted like any other. Its owner is unknown, so the list lacks `isComplete`, and the cursor carries that to the last page.

**Tests.** `TestUnknownRecordNeitherEndsNorShortensAnInventory`, and the scenario of later rules in `scenarios.test.ts`.

**Cost.** None.
