# A recovery resumes an old epoch (open)

**Found by** an independent model tester, in the fix of [the second launch](restored-genesis-members-launch-again.md).

**Symptom.** A network grew from 1 to 4 nodes of each role, and every consensus node lost its `data/`. The first members were restored from backups, the executor with a copy of its `data/`
from epoch 0. With `--intact-nodes 0` they sealed epoch 0 again, and a receipt was lost, although three of four executors were intact.

**Cause.** The recovery waits for every executor of the epoch that the node knows. For the restored nodes that was epoch 0, whose only executor was the old copy.

**Not fixed.** Their disks equal those of a network that has never left epoch 0 and has lost its consensus disk, which the procedure must resume. Until a later member reaches them,
only the operator knows the difference. The manual now has the operator compare the epochs before using the flag, which is a precaution and no fix.

**Left to try.** The procedure could require the operator to name the epoch, and the node would wait for it as it does for a count that is too high. That changes a released command line.

**Test.** None of its own. `TestNetworkRestoredFromCopiesSignsNothingAgainstALaterSeal` has the form without the flag.
