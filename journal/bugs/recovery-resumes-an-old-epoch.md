# A recovery resumed an old epoch

**Found by** an independent model tester, in the fix of [the second launch](restored-genesis-members-launch-again.md).

**Symptom.** A network grew from 1 to 4 nodes of each role, and every consensus node lost its `data/`. The first members were restored from backups, the executor with a copy of its `data/`
from epoch 0. With `--intact-nodes 0` they sealed epoch 0 again, and a receipt was lost, although three of four executors were intact.

**Cause.** The recovery waits for every executor of the epoch that the node knows, and assumed that at most f of them were restored. For the restored nodes that was epoch 0,
whose only executor was the old copy. Its `data/` equals that of a network which has never left epoch 0, and which the procedure must resume.

**Fix.** The recovery now checks that assumption. Once an executor has synced a block that is newer than its start, it writes the file `origin` with the inode number and change time of `epochs/`, and renews it with each epoch.
A directory from a backup lacks the file. It does not match in a copy of the whole directory, or after a restore that removed an epoch. The executor reports that with its tip.
f+1 executors sign each transition, so one of them still has it in `epochs/` unless more than f were restored. If more than f may be, an emptied node with a count of at most f waits.
It goes on in a later epoch that it learns of, or once the operator names its epoch with `--latest-epoch`. With that flag it also waits in every earlier epoch.
A count above f needs no such rule, because one of those intact nodes voted for the epoch's last block.

Rejected, by reasoning:

- Requiring the epoch always. That breaks a released command line where it is safe. The manual's procedure has the flag, though.
- A mark in `data/`. An executor whose `data/` alone was emptied or rolled back still has its epochs, and a snapshot of that volume would keep the mark.
- The same rule for a start without `--intact-nodes`. A moved network equals one that was restored from copies, so it would not start either.
  That also holds if only a missing file counts, because a move may take just the backup's files and `data/`, and a node that eabed06 ran has none.
  Waiting only while a member is silent stops a moved network with one dead node, and misses this case, in which every member of the old epoch answers.

**Tests.** `system.TestProcedureResumesNoEpochThatHasEnded`, `system.TestProcedureNeedsNoNamedEpochWithFRestoredExecutors`, `TestProcedureNeedsTheEpochAfterTheExecutorWasRestored`
and `nodedir.TestOnlyTheDirectoryThatWroteTheOriginFileIsNotRestored`.

**Cost.** One file per executor, and one byte in `TipReply`. A recovery needs `--latest-epoch` if more than f executors were moved, upgraded from eabed06 or given another owner after the halt.

**What remains.** A snapshot of the volume with the whole directory keeps both numbers, and so does the original of a directory whose copy ran on, as a model tester showed. Nothing on the machine differs then, and the old epoch resumed without `--latest-epoch`.
The recovery now also [waits for a later seal of a gateway or an archive](../outside-seals.md), which `system.TestProcedureResumesNoEndedEpochFromVolumeSnapshots` tests.
