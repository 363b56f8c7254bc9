# A node without its own copy accepted the blocks of a fork

**Found by** independent model testers, with real processes.

**How it showed.** A clone had written to the archive. A node that took a snapshot answered with the clone's blocks and was ready, so emptying
the nodes in turn could lose the real ones. A node that missed an epoch while the executors were down replayed them, and then exited at every start.

**Cause.** A block of the archive needed only a valid seal, and a [fork](segment-of-a-fork.md) has those.

**First fix.** A node stores the *linked* heights, and reads and serves no others from its archive. A height is linked when the node has compared it before a
deletion, or when the last block of its segment is the parent of a block that is on the disk or linked. After a snapshot, the node walks down the segments
and is not ready meanwhile. A mismatch marks the segment as forked, the backfill fetches its heights from peers, and the walk continues from those.
A replay takes heights without a known seal from executors. Without f+1 of them nothing is sealed, so waiting for that many delays nothing.

**Rejected**, by reasoning. Markers in the archive would let the clone disable this ledger's segments. Linking the past heights of an upgraded node would take
its history offline for hours, so they count as linked. Stopping the walk for good at a lost segment would make all earlier history unreadable.

**Left open by it.**
- If f+1 executors have missed an epoch and all others are down, they replay the archive unchecked. They cannot tell that from the loss of all other disks, in which
  refusing the archive would halt the network for good.
- A link proves a segment only if one chain fills it. Proving each block would make an emptied executor read the whole archive. A segment that someone splices from
  both ledgers, or replaces after its link, thus passes.
- The segment below a lost one is unchecked. So is one below over 31 gaps that the node cannot write back, where an independent model tester showed that
  the walk waited for ever (`TestSegmentsBelowManyGapsOfAnUnwritableArchiveAreReadable`). So are the blocks that a faulty peer takes from a fork for a backfill.

**Fix.** A node [traces every result header](../accumulator.md) from its own seals, and compares each archived or fetched block with it. That closes all of these,
and replaces the linked and the forked heights. The entry has the cost.

A model tester then found two faults in the tracer.
- A gateway that had followed an idle clone took a snapshot of this ledger, which compares no parent ID. The trace ended above its own headers without comparing them.
  It was ready and served both chains, and an audit through it failed. It now exits there, like a replay, because its indexes are of the clone too
  (`TestTracingStopsANodeThatHasCommittedTheResultsOfAClone`). Until the trace arrives, it still serves the clone's heights.
- Any reply of a peer postponed the reads of the archive. After an upgrade, one faulty peer could thus hold a node at two heights a second. Only a reply
  of 1,024 headers does so now (`TestPeerThatSendsSingleHeadersDoesNotDelayTracingFromTheArchive`).

**Tests.** `TestExecutorsThatAllMissedAnEpochReplayNoFork`, `TestForkedBlockInsideASegmentOfThisLedgerIsRefused`, `TestSegmentThatIsReplacedAfterItsCheckIsRefused`,
`TestForkedSegmentBelowALostOneIsRefused` and `TestBackfillRefusesTheForkedBlocksOfAPeer` cover the cases that were open.
`TestSegmentsBelowALostOneAreReadable`, `TestUpgradedNodesTraceTheirDisksAndTheArchive` and `TestEmptiedExecutorsReplayAnEarlierEpochFromTheArchive` show that history stays available.
