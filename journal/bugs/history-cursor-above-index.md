# A lagging gateway skipped rows in the middle of a history

**Found by** an independent model tester.

**Symptom.** A client took the first page of a history from one gateway, and the second from one that had just been paused. The rows
between that gateway's index and the cursor were missing, without an error.

**Cause.** The search began at the lower of the cursor and the indexed height. That is right only for a first page.

**Fix.** A page with a cursor above the indexed height fails with `unavailable`, which clients retry elsewhere. `ListDecisions` had the
same mistake. Reading the search also showed that a page kept the rows of a scan during which postings moved to the archive. It now drops them.

**Test.** `TestCursorAboveTheIndexIsAnError`.

**Cost.** A cursor that names a future height is no longer taken for the newest page.
