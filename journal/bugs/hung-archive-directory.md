# A hung archive directory blocked new receipts and the shutdown

Found by an independent model tester, with a file system whose server never answers.

**How it showed.** After one request for an old height, a gateway answered no receipt or history, also for new transactions. It
counted no failure, and ignored SIGTERM.

**Cause.** A bucket's calls have timeouts, and a directory's had none, so no outage was ever detected. A request that may need the
archive takes a slot of one pool, and the hung requests held all of them.

**Fix.** `objectstore.WithTimeouts` runs each call of a directory in the background, and abandons it after the bucket's timeouts or at
the shutdown. At most 1,024 calls stay blocked. A timeout marks the outage at once, so later reads fail without waiting. A request
gives its slot back after 1 s, which also covers an archive that hangs only for some objects.

A write now also deletes the temporary files in its directory that a crash has left for over 10 minutes.

**Tests.** `TestHungCallsEndAtTheirTimeoutAndWithTheContext`, `TestWorkThatWaitsForTheArchiveReleasesItsSlot` and
`TestWriteRemovesOnlyAbandonedTemporaryFiles`.

**Cost.** A goroutine for each call of the directory, and one more copy of each uploaded byte.
