# A backfill waited for good for an archive that it could not read

Found by an independent model tester, in the fix for false reports of lost segments.

**How it showed.** An executor started with an empty disk. Its archive was read-only, and two adjacent segments were unreadable. It
stayed at "backfilling heights 1-203 from the archive" and reported no loss, although three peers had every block.

**Cause.** The backfill asked a peer only for segments that were diagnosed as damaged. In a store that cannot be written, that diagnosis
needed a successful read of the adjacent segment.

**Fix.** If the archive delivers no block, the backfill asks a peer at once, whatever the diagnosis. The diagnosis now also accepts
a read of the last object that was readable. Trying all listed segments was rejected, because a listing of an old archive is slow.

**Tests.** `TestBackfillAsksPeersIfTheArchiveDeliversNothing` and `TestSegmentWithoutANeighbourIsDamagedInAReadOnlyStore`.

**Cost.** Until a segment counts as damaged, each request to a peer follows one failed read of the archive.
