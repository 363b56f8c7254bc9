# An unreadable blob file was called corrupt

**Found by:** A model, while reviewing the check of blob files.

**How it showed:** In a test with injected `EACCES`, `EMFILE` or `EIO` for an intact `.blob` file, the store counted as corrupt. A node rebuilds such a store, or advises moving it away.

**Cause:** The [check of blob files](missing-blob-file.md) marked every error of `stat`, `open` and `read` as corruption.

**Fix:** Only a missing file, a wrong size or an invalid footer is corruption. Any other error stops the node with its cause, and leaves the store as it is.

**Test:** `pebblestore.TestUnreadableBlobFileIsNotCorruption`.

**Cost:** None.
