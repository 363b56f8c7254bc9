# The first search of a history page ignored the page's time limit

**Found by** a model, by reading an [earlier fix](archived-history-times-out.md). Real processes reproduced it.

**How it showed.** An account had 6 transactions in different groups of archived segments, and each read of the bucket took 600 ms. The first page had one row and took 10.3 s,
where clients allow 8.8 s.

**Cause.** A page ends after 2 s, but only between searches of the index. The first one looks for 5 chunks, in two tables with earnings, and each chunk of a sparse history
costs a descent through the archive's index. The page then read one chunk and discarded the rest.

**Fix.** Once the page is overdue or its client has left, a search ends at the next chunk that it finds. That is the result of a search with a lower limit, so cursors are unchanged.
The same page now takes 4.9 s, with 39 reads instead of 65. Each ran once.

Rejected, by reasoning: ending a search before its first chunk. The page would have no row, and clients take such a page to every other gateway.

**Test.** `index.TestOverdueSearchEndsAtItsFirstSpan` fails without the fix. It does not cover the page's use of it, which the run above does.

**Cost.** One reading of the clock per chunk. A page still needs the descent to its first row and that row's chunk, so a bucket that takes over a second per read can exceed a client's timeout.
