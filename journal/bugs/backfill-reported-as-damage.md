# A backfilling gateway called its archive damaged

Found by an independent model tester.

**How it showed.** An emptied gateway with an empty archive answered a request for a height that it had not backfilled yet with
"the archive is damaged", and without `first_height`.

**Cause.** A height that the disk lacks is read from the archive, and an absent segment counted as damage. But a node stores a segment
only after it has fetched its blocks.

**Fix.** If the segment is absent, the answer is that of a node without an archive, with `first_height`, followed by the object's name.
The archiver still logs and counts a segment that existed and has vanished.

**Test.** `TestHeightThatIsNotBackfilledYetIsNoDamage`.

**Cost.** None.
