# A node with a missing blob file was ready, and then panicked

**Found by:** An independent model tester.

**How it showed:** An executor lacked one `.blob` file of `data/archive`. It reported ready, and exited with status 2 and a stack trace when a peer asked for those blocks.

**Cause:** Pebble checks its tables when it opens a store, but not its blob files, and its report of such a corruption panics.

**Fix:** Opening a store compares each live blob file with the manifest. The node exits with status 1 and names the file, as for a missing table.

**Test:** `pebblestore.TestStoreWithAnIncompleteBlobFileDoesNotOpen`.

**Cost:** One `stat` for each blob file at a start.
