# Ordering paused for 20 s after power losses

**Found by** a model, in simulator seed 7010422, one of about 40,000. It was not shown with real processes.

**How it showed.** One of four consensus nodes was silent. After several power losses, full disks and one-way partitions had ended, the views from 120 on timed out one after
another, with timeouts that grew to 7.5 s. The three other nodes kept requesting certificates from each other. Sealing resumed after 20.6 s, and the simulator allows 20 s.
No safety check failed.

**Cause.** Unknown. No seal status was answered during the pause, so [the change to those answers](seal-statuses-answered-each-other.md) only gave the seed this schedule.

**Fix.** None was tried.

**Test.** `system.TestOrderingResumesInTimeAfterPowerLossesBesideASilentNode` replays the seed, and is allowed to fail.
