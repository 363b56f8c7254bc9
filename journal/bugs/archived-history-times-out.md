# An old history timed out on an archive with some latency

**Found by** an independent model tester.

**How it showed.** An account had 260 transactions in different archived segments, and each read of the bucket took 100 ms. `wallet history` printed no row and
failed after 26 s. The gateway went on reading for each request that the client had abandoned.

**Cause.** A page searched the index for its whole limit and then read up to 256 chunks in turn, however long that took. Clients give a page 8.8 s.

**Fix.** A page ends with a cursor after 2 s, or once its client has left. It searches the index in steps that double from 4 chunks, so that it can end between them.
Payouts, heights and decisions read one old block per row, and have the same limit. Histories, items, listings and payouts also end at 128 KiB, for a slow link.
A longer timeout in the clients was rejected by reasoning, because no fixed one covers every archive.

**Tests.** `TestPageOfASlowArchiveEndsEarly` and `TestLargePagesEndEarly`. They do not cover payouts, heights or decisions. In the tester's setting, the wallet now prints all 260 rows,
in 110 s at first and in about 50 s afterwards.

**Cost.** More pages are short, so a program must follow `nextCursor`, as the manual already required. A full page takes up to 7 searches of the index instead of one.
One search was not interrupted until [a later fix](first-search-of-a-page-has-no-limit.md).
