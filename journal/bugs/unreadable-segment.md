# An unreadable segment was never reported or repaired

Found by an independent model tester.

**How it showed.** With one segment whose reads failed, audits failed for good while no metric or log line named it. An emptied executor
kept reading it instead of asking its peers, and stayed unready.

**Cause.** Every read error other than "not found" counted as a possible outage. The probe then found the archive available, and
nothing followed from the two facts together.

**Fix.** A failed read makes the archiver check that segment. Three failed checks, each followed by a successful probe, are damage: the
node logs the loss, fetches the blocks from peers and stores the segment again. Each listing also checks one damaged segment, so one
that has become readable counts again.

A second model tester found that a bucket which denied every read passed the probe, whose object is absent. The node then reported a loss and uploaded
intact segments again and again. Damage now also needs a successful read of a small object that exists, or of an adjacent segment if the node cannot write one.

Rejected: treating the first error as damage, which would raise the alert for lost data at each throttled request.

**Tests.** `TestSegmentIsNotDamagedIfEveryReadIsDenied`, `TestUnreadableSegmentIsReportedAndRepaired` and `TestUnreadableSegmentKeepsNoEmptiedExecutorUnready`.

**Cost.** One read of the whole segment after a failed read, one at a time.
