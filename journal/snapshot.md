# Snapshot sync

## Problem

A node with an empty disk replayed every write set since genesis, so joining took longer the older the ledger was, and
no archive could be pruned. journal/replica.md had rejected snapshots because an executor's trie holds unsealed writes
and cannot prove anything against the sealed root.

## Proving pages (reasoned)

| Option | Cost |
|---|---|
| Send the stored checkpoint and check the root at the end | One false byte wastes a gigabyte and does not identify its sender. |
| Freeze a sealed state by copy-on-write | Memory on the server grows for as long as the slowest client takes. |
| Undo the unsealed writes in each proof | Every sibling hash on the two boundary paths would have to be recomputed. |
| **Prove against the unsealed root, and reply when that root is sealed** (chosen) | Each page waits for a seal, so 256 are in flight. |

The earlier objection was wrong: an unsealed root is usually sealed half a second later, and a page whose root is rolled
back just times out. Pages then belong to different heights, exactly like the pages of a checkpoint, so the same rule
makes them a state: replay from the lowest height to the highest. They are stored as a checkpoint, and its manifest is
the one commit point. They overwrite the old trie in place, because keys are never deleted, so there is no second trie.
If the sync is abandoned, replay from the old height repairs the trie in the same way.

A branch hash does not commit to its key prefix, so a range proof also reveals the leaf on each side of the range. The
hidden subtrees to the right of a page give verified points at which to split the rest, which spreads the work over
executors without any hint from them. A page must be full unless it ends its range, so a faulty executor cannot answer
with trivial progress.

## When to take one

Replay measured at most 7 µs per transaction, heights included, and a snapshot 1.0 to 1.3 µs per entry (below). The
first guess of 10 µs per transaction chose snapshots too early. One executor's claim to have pruned is not enough: it
could then serve a single page and leave honest executors unable to execute. f+1 claims include an honest one.

## Backfill and the gateway's index

The archive is backfilled downwards, in segments of 64 heights, by a second instance of the catch-up window. Upwards it
would stop for good at the first height that every peer has pruned.

The first version also indexed downwards. The storefront's index, whose listings depend on the order of writes, ruled
that out. The index now waits at the gap, and a second index answers for the heights after the snapshot. "Not found"
from that one is an error, because a gateway would otherwise tell a player that another transaction used the nonce.

## What failed

An executor that said it had pruned a height was first excluded for 5 s. After a snapshot, that delayed the replay from
its base, and with a short retention the base was pruned by then, so the node fetched snapshots for ever.
`TestPrunedHeightsAreReportedAndReplacedByASnapshot` found it. The exclusion now covers only the pruned heights.

## Measurements

One network on 8 cores of a shared machine with a load average of 50 to 200: 4 executors, 1 gateway, 12,500,000
accounts, work 0. The snapshot runs used a binary whose cost model was changed to prefer a snapshot. One run each.

| Run | Time | Peak memory, against 4.27 GiB on an executor that stayed up |
|---|---|---|
| Snapshot, executor, 25,908,504 entries in 8,661 pages, at 1,000 tx/s | 26.3 s | 4.44 GiB |
| Snapshot, executor and gateway together, 26,104,757 entries, no load | 34.3 and 34.8 s | 4.45 and 4.57 GiB |
| Their backfill of 7,334 heights and about 1,090,000 transactions | at most 90 s | included above |
| Replay, executor, 8,880 heights and 1,151,942 transactions, no load | at most 8.1 s, or 142,000 tx/s | 4.41 GiB |

A full audit through the backfilled gateway passed. A page holds the server's read lock for 0.87 ms at the median and
1.7 ms at the 99th percentile (1,000 pages of a trie with 16M leaves). The effect on the servers' receipts was below the
noise of that machine, and is not known. With any lag above 8 heights made to take a snapshot, 1,800 seeds of the system
simulation passed.

Not tried: sending only the leaves that changed since the client's height. Nearly all entries in these runs were
unchanged since genesis, and were verified only to be discarded.
