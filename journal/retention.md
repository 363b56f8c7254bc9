# Retention and memory

## Problem

The archive grows by about 320 B per transaction, or 8 MB/s on a drop day, and was never pruned. An executor was also
seen at 3.7 GiB after 2,000,000 transactions, a quarter of a drop day that must fit in 6 GiB.

## Memory

A heap profile at 12M entries showed 1,440 MiB of trie and little else but the cache of chunk data, which is bounded at
384 MiB. Nothing leaked. `GOGC=50` added half of all that as garbage, which at 25M entries would be 1.75 GiB (reasoned).

| Option (reasoned) | Cost |
|---|---|
| Move the trie out of the Go heap | A stale `Leaf.Value` faults, and small heaps collect too often. |
| A memory limit of 5 GiB | Continuous collection once the state alone reaches it. |
| **Set GOGC after each collection so that garbage stays at 1 GiB** (chosen) | One brief stop of the world per change. |

Up to 2 GiB of live heap this collects less often than before, and at 3.5 GiB 1.75 times as often. The trie has no
pointers, so a collection does not scan it.

Measured with 12,500,000 accounts, which gives the 25M entries of the end of a drop day, and 745,000 transactions at
3,000 tx/s on an overloaded machine: the live heap was 3.5 GiB on executors and 3.0 GiB on the gateway, and peak resident
memory 4.68 to 4.77 GiB and 4.56 GiB. The old setting was not measured at that size, nor either at 25,000 tx/s.

The same run forced checkpoints. One of 25.9M entries took about 70 s without load, and each page held the read lock for
0.8 ms at the median and 2.0 ms at the 99th percentile (measured apart, on 16M leaves). Pebble frees a deleted range only
after a flush, which the idle checkpoint store would not make, so bulk stores now flush 10 s after such a deletion. The
store was then 1,181 MiB after the second checkpoint, the size of one.

## Retention (reasoned)

The setting counts heights, not bytes or days, because the archive is keyed by height and a client asks by height.
Pruning is one range deletion every 256 heights, never above the checkpoint's base. The first height is published before
the deletion, so a concurrent read reports "pruned" and not "not found".

The gateway's index is not pruned. It is what lets a gateway tell a transaction that executed in a pruned height from one
that never executed.

Consensus nodes do not prune. Replay, backfill and other consensus nodes all take seal records from them by height, and
none of those could continue from a pruned one without a further protocol. Their stores held 12 MiB where an archive
held 413 MiB, with 4 verifiers.
