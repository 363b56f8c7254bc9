# A snapshot congested a slow link

Found by an independent model tester, with real processes.

**How it showed.** A snapshot of 31 MB took 108 s and 129 MB at 10 Mbit/s. At 5 Mbit/s it was abandoned as one that no executor serves.
[Longer timeouts for the next attempt](snapshot-pages-always-time-out.md) did not prevent either.

**Cause.** Each executor had up to 48 pages in flight, whatever the link carried. They queued for longer than their timeout of 4 s, and
were dropped on arrival and requested again. The node also pulled the parts of the heights that the snapshot was about to replace.

**Fix.** An executor has twice as many requests open as it delivered pages in one second, and at least 2. A late page is used if its range
is still missing. The timeouts double as soon as f+1 executors have sent late pages. No parts are pulled during a snapshot. In the same run,
the snapshot now ends at 10 and at 5 Mbit/s in one attempt, at about the rate of the link.

Rejected (reasoned): a limit that shrinks with latency, which leaves one page for each long reversal of an executor's unsealed writes,
and one limit for all executors, which a faulty one could fill and keep small.

**Test.** `TestSnapshotEndsOnASlowLink`, at 2 and 0.5 Mbit/s, which also bounds the bytes received.

**Cost.** The number of pages in flight at most doubles with each round trip, so a snapshot reaches its full rate a few round trips later.
Transactions are not affected.
