# A kill during the creation of a store hid that it was new

**Found by:** An independent model tester.

**How it showed:** A collector or executor got an empty disk, and its first start was killed while it created `data/batches`. After the next start it was ready
within 2 s. Emptying the holders in turn, each time after all were ready, then voided certified batches.

**Cause:** A store counted as new if its directory had no files. Pebble creates files several syncs before the store records that it may have lost writes.
After a kill in between, the store had files and no sync count, like an intact one from a release without counts.

**Fix:** Before any store is created, its witness in `sync-counts` gets a synced record with count 0. A store without a count whose witness has a record is new.
An old store gets its count before its witness does, so it never looks like that.
Rejected (reasoned): taking every store without a count, or every empty one, for new. An intact store of 198a0f1 has no count and may be empty.

**Test:** `host.TestInterruptedCreationLeavesTheStoreNew`, and `TestStoreWithoutSyncCountIsIntact` for old stores.

**Cost:** One sync for each new store. A store whose creation was interrupted under an earlier release is still taken for intact.
