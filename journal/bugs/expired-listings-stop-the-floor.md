# Expired listings stopped every purchase of the floor

**Found by** a model tester.

**How it showed.** With 100,000 expired listings below the floor, none of 1,000 buyers got an item in 90 s.

**Cause.** An order ends without a write, so the index kept its row, and each page read and proved all ended rows before its first.

**Fix.** A page that has passed 32 ended rows requests a *sweep* of that list. The index then compares the following rows with the sealed state, and deletes the ended ones,
until 1,024 in a row are open. That covers listings, offers and an account's listings, whether they expired or lost their key, and it needs no conversion of an existing index.
A table by end time would have needed one, and would have missed revoked keys. A `list_item` that changes only its grant now restores the row.

Measured with 1,000 buyers on 32 cores that other work had oversubscribed five times, so only the comparison means much:

| Index | Buyers with an item | Time for all |
|---|---|---|
| No ended listing below the floor | 998 and 999 | 9 and 17 s |
| A sweep of 1,024 rows in each flush | 883 and 901 | 28 and 37 s |
| 16 times as many, and pages wait for it | 837 to 918 | 23 to 35 s |
| Also range deletions, which the store flushes after 100 ms | 998 to 999 | 7 to 10 s |

The wrong guess was that the sweep was too slow. It took 0.4 s. But each later scan passed 100,000 deleted keys in Pebble's memory table, and took 20 ms instead of 4.
The third row's changes stayed, and were not measured alone with range deletions.

`gateway.BenchmarkListPages` reads the first and the last page of 50 rows, with the client's verification. One run, on a simulated network with its simulated store, on a busy machine:

| Rows in the list | A page, all rows open | A page after the sweep, 50 rows open | Until the first full page after the expiry |
|---|---|---|---|
| 100,000 | 2 to 11 ms | 2 to 7 ms | 0.4 to 0.9 s |
| 1,000,000 | 2 to 4 ms | 2 to 4 ms | 3.3 to 4.1 s |

The ranges cover a drop's listings and offers, an item's offers, and an account's offers, listings and items. An account's ended offers and its items need no sweep.

**A regression of this fix,** found by a model tester. Every `list_item` of a chunk without a write of the item restored a row, even at a price that the item had only within that chunk.
No write deleted those, and the sweep kept them because the item was listed. 24,000 operations of one seller made a drop's listings and floor unavailable.
Now only the listing that the chunk leaves in force restores rows, and the sweep deletes any row that the sealed record does not have. Offers get rows only from writes,
so they had no stale ones, but the sweep compares them too.

**Tests.** `gateway.TestEndedOrdersLeaveTheIndexUntilTheyAreRenewed`, and in `index` `TestUnwrittenItemGetsOnlyTheRowsOfItsFinalListing` and `TestSweepDeletesTheRowsThatAnOpenOrderDoesNotHave`.

**Cost.** The first page after a mass expiry can still be empty, with a cursor, and the next waits up to 0.5 s. A new price writes one more index row.
