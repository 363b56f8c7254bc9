# A node with a missing blob file was ready, and then panicked

**Found by:** An independent model tester.

**How it showed:** An executor lacked one `.blob` file of `data/archive`. It reported ready, and exited with status 2 and a stack trace when a peer asked for those blocks.

**Cause:** Pebble checks its tables when it opens a store, but not its blob files, and its report of such a corruption panics.

**Fix:** Opening a store compares each live blob file with the manifest. The node exits with status 1 and names the file, as for a missing table.
A further model tester got the same panic from a damaged footer, and from a file that was deleted while the node ran. Pebble 2.1.7 is the latest release and has the defect.
The store's file system now reads the footer whenever a blob file is opened, and reports a failure before Pebble sees it. Recovering from the panic was rejected, because compactions run on Pebble's goroutines.

**Test:** `pebblestore.TestStoreWithAnIncompleteBlobFileDoesNotOpen`, `TestBlobFileDamagedAfterOpenIsReported`.

**Cost:** One `stat` and one read of the footer for each blob file at a start, and another such read when a file enters Pebble's file cache.
