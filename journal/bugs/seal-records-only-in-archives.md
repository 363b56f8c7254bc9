# Consensus nodes could not recover seal records from archives

Found by an independent model tester.

**How it showed.** All consensus nodes lost their data, and the operators followed the manual. Ordering resumed, but the sealed
height stayed at 0, because every executor had moved the first heights of the epoch to its archive.

**Cause.** The consensus nodes recover the chain from the executors, and then need the seal record of each of its blocks. Executors
answered that request only from their disks, which keep fewer heights than their copies of the chain.

**Fix.** An executor answers a consensus node from its archive too, with up to 64 records and one request per node at a time. It
verifies each block first, because the requester blames it for an invalid record.

Rejected: letting consensus nodes skip to the first record on an executor's disk, which a faulty executor could choose.

**Test.** `TestConsensusGetsRecordsFromTheArchiveOfAnExecutor`.

**Cost.** One verification of a block for each record that is served from the archive.
