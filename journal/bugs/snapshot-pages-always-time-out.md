# Every attempt at a snapshot could time out

Suspected by a model while fixing snapshots behind a full window, and reproduced in package tests.

**How it showed.** A gateway that could not replay abandoned one snapshot after another, in two cases. In the first, the executors
stayed so far ahead of advancing seals that each reversal of their unsealed writes took over 3 s. In the second, the two nearest
executors ignored requests for pages.

**Cause.** An executor refused a page after 3 s even if it was still proving it, and every attempt had the same timeouts. A silent
executor was excluded only for the time of one request, so two of them took turns until the attempt ended.

**Fix.** An executor answers every request that it has admitted, however late. After an abandoned attempt with a timeout, the
requester doubles its timeouts, up to 32 s for a page. It also prefers the executors with the fewest timeouts since their last page.
Faulty executors cannot lengthen the timeouts while others serve, because that takes an abandoned attempt or f+1 late executors.

Rejected (reasoned): accepting late replies, which needs a record of every expired request ([slow links](snapshot-on-a-slow-link.md) later required it),
and proving the requests that are open
when a reversal ends, which misses a requester that has just moved to another executor.

**Tests.** `TestSnapshotIsServedIfEachReversalOutlastsARequest`, with 8 s for each read, and
`TestSnapshotIsFetchedPastTheNearestExecutorsIfTheyAreSilent`.

**Cost.** After three such attempts, one that nobody serves suspends replay for 80 s or more instead of 10 s. The longest reversal
that was measured took 7.7 s. Transactions are not affected.
