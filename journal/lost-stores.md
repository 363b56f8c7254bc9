# Detecting the loss of one store

## Problem

A consensus node asked its peers whether its disk was old, but the answer covered only the store `chain`. A review deleted
`data/sealing` alone, and the node voted again at heights where it had voted, against I4. A holder without `batches` broke its
availability promises with no sign at all. The fault's kind is any one store that is deleted or replaced by a copy, and the copy
may have been taken while the node ran, so a mark that is written at the start or the stop cannot reveal it.

## Options

| Option | Verdict |
|---|---|
| Merge `sealing` into `chain` | Reasoned only. It needs a migration, helps no other role, and leaves a rollback of the merged store to the peers. |
| Each store records the sync counts of the others, inside its own syncs | Reasoned only. It misses the writes since the other store's last sync, which is unbounded while ordering stalls. Collectors and verifiers have one store. |
| A synced manifest before each signature | Reasoned only. It is exact, but puts a second fsync on every step of the critical path. |
| Compare inode numbers, to recognize any copy | Reasoned only. Moving the directories of more than f nodes would halt the network, and a snapshot keeps its inodes. |
| A sync count in the store, copied to an unsynced witness file after each sync | Chosen. |

The witness is written after the sync and before its callbacks. So it never exceeds the count of an intact store, which excludes
false alarms, and it covers every released signature. The page cache keeps it through any exit of the process. A power loss can
revert it by the kernel's writeback delay, about 30 s. A rollback goes unnoticed only if it follows a power loss with no start
in between, and the copy is younger than the reverted witness.

A new store counts as lost too, since its witness may have been deleted with it. A store with neither count nor witness is one
of commit 198a0f1, and is intact. The mark of a loss is kept in the store until the role has dealt with it.

**Cost, measured** with `host.BenchmarkSync` on a shared machine, three runs: 240 to 288 µs for a plain sync, and 188 to 226 µs
with the witness. The added batch and `pwrite` are below the noise.

## What each role does

| Store | Reaction | Reason |
|---|---|---|
| `chain`, `sealing` | The node rejoins as with an empty disk. | The two are one unit. The tip of an intact `chain` is not synced, so it does not bound the forgotten seal votes. |
| `batches` | Not ready until the backlog at its return is sealed | The holder cannot name the batches that it signed. |
| `signatures`, `answers` | A warning | Results and answers are deterministic, so the node signs the same again. |
| `archive`, `checkpoint`, `index` | A warning | They are verified against seals, and fetched or rebuilt. |

A holder could wait until every promise has expired. That takes 300 heights, or 75 s on an idle network, and would apply to each
first start. Counting the backlog is not exact, because the pool is not first in, first out. A batch that is left over is voided
and resubmitted only if all of its f+2 executors lose it within those 300 heights.

## A whole directory from a backup

The witnesses are then as old as the stores, and only peers can tell. They kept a node's latest votes in memory, so a restart of
all nodes hid the rollback of any node that was absent from the last certificates. Each node now stores one vote of each peer
every 16 views, without a sync. In the simulator, that rollback was missed in 6 of 6 seeds without the stored vote and in 0 of 30
with it.

**Wrong guess:** that a restored node tells its peers that its disk is old. It first answers as an intact node, until a reply
reveals otherwise, and a test on real processes showed an empty node counting that answer. Within the fault bound this is safe.
Beyond it, the manual has the operators empty every restored disk first.
