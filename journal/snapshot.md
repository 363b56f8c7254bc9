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
the one commit point. They overwrite the old trie in place, so there is no second trie. No key was deletable then;
a page now also deletes the keys that it lacks ([deletion](deletion.md)).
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

## Memory and catch-up rate under load

The full-size runs had not recorded the peak. The question was whether a snapshot holds the old and the new state at once. It does
not, because pages overwrite the trie in place, and nothing had to be fixed.

The network had 4 executors, 6,000,000 accounts, work 0 and 6,000 tx/s of `uniform`, or 20 blocks per second. One executor was
killed, and restarted from a copy of that disk for each run. Four of the five snapshot runs used a binary that prefers
snapshots. The machine had 32 cores and a load average above 100. The time excludes the 4 to 10 s of loading the local state.

| Path | Heights behind | Time | Transactions caught up, against the live rate | Peak memory | On a peer that served it |
|---|---|---|---|---|---|
| Write sets | 5,100 | 11 s | 150,000 tx/s, 25 times | 2.86 GiB | 3.30 GiB |
| Write sets | 14,300, of which 5,700 were empty | 26 s | 107,000 tx/s, 18 times | 2.96 GiB | 3.70 GiB |
| Snapshot, 13,800,000 entries | 6,000 | 22.5 s | 14 times | 3.07 GiB | 3.32 GiB |
| Snapshot, 14,200,000 to 15,200,000 entries, four runs | 13,400 to 17,000 | 11.7 to 16.7 s | | 2.96 to 3.01 GiB | 3.42 to 3.77 GiB |

The peaks are `VmHWM`, read 4 to 45 s after the catch-up. The returning executor is below its peers, whose caches of batches and
proofs are full. The slower replay is still 4 times 25,000 tx/s, but that rate was not run.

Serving cost each peer at most 0.1 core more than the 15 s before. No transaction was refused or timed out, and the longest gap
between seals was 900 ms, against 343 ms between catch-ups. The median wait was 118 to 312 ms against 102 to 329 ms. The returning
executor shared their cores, so a delay from the state's read lock cannot be told from that. The peers grew by about 0.3 GiB more
than their new entries explain. They had restarted on a full window just before, and the cause was not found.

## All executors behind

Consensus keeps finalizing empty blocks while nothing is sealed, 4 per second, so the window does not prevent it. Three of the
four executors were killed under load for 22 minutes, until 5,118 heights were unsealed; the fourth can execute only 128 of them.
Sealing resumed when the first of them had loaded its state. It sealed 1,842 heights in the next 8 s, and had caught up when it
was next read, 90 s later. Peak memory was 3.06 to 3.21 GiB. In the simulator, with all four down for 5,000 heights, three seeds
sealed within 0.4 s and had no gap above that. `TestAllExecutorsReturnFarBehind` keeps the scenario, with 600 heights.

## Pages of a clone

A page needed only a valid seal, and a clone's are valid. A model tester let one executor serve a clone's state. The gateway exited on the wrong state root, or, with a page from a million
heights ahead, stayed incomplete. It served no false value, because an incomplete state is not read.

A page is now held until the node has its own result of that height, and is written only if the state roots are equal. During a sync, the follower therefore delivers the records above the base.
A different root bans the source. A page from beyond the node's seals is requested again after 4 s, and the last f sources of such pages are asked last. The rejected options were reasoned:

- **Refuse a page above the latest seal at once.** An honest page can overtake its seal.
- **Ban after the timeout.** A short loss of the consensus nodes would ban every honest executor.
- **Start again on a wrong root.** The faulty executor could spoil every attempt.

The cost is a wait for the node's own seal, which was not measured, and a state root in memory for each height of the sync.
