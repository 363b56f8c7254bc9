# A node with a hung disk stayed ready

Suspected by a model that read the journal, and confirmed by reading the readiness checks.

**How it showed.** A sync that never returns lets a node sign nothing, but the event loop keeps running and follows the chain.
The node logged `the disk is stalled`, and no readiness check looked at its disk, so an operator could stop f further nodes.

**Cause.** Only errors of the disk counted as failures.

**Fix.** Pebble reports each unfinished write or sync every 2 s. From 10 s on, such a report fails `/servingz` and `/readyz`, until
the reports end. Rejected: exiting, because a paused machine would look the same, and a new process would hang on the same disk.
A read that hangs while no write does is still not detected.

**Tests.** `TestHungSyncFailsCheckDiskUntilItEnds` and `TestNodeWithAHungDiskIsNeitherServingNorReady`.

**Cost.** A node that is paused during a write is unready for up to 5 s after it resumes.
