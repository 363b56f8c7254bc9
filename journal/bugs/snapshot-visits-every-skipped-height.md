# The end of a snapshot visited every skipped height

Suspected by a model tester, and confirmed by reading.

**How it showed.** It was not seen in a run. A new executor or gateway of a busy ledger would have made two passes over 630 million heights for each year, on its event loop.

**Cause.** `startSnapshot` called `OnSkipped` for each height, and `advanceBase` released the slot of each.

**Fix.** Both visit only the heights for which the node can hold data, and the last.

**Test.** `replica.TestSkippedHeightsCostBoundedWork`.

**Cost.** None.
