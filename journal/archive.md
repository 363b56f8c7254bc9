# History in an untrusted archive

## Problem

At 3,000 tx/s an executor's disk grew by 86 GB a day and a gateway's by more. Pruning lost the blocks, left the gateway's
index growing, and made a rebuilt gateway fail every list. A local lookup also read one row of every index segment ever
stored. The consensus stores grew by 3 kB per height until the epoch ended.

## Blocks

Two nodes store different evidence for one height, so their segments differ byte for byte. My first design recorded each
segment's hash, and would have reported a valid replacement by another node as damage. Blocks are instead verified against
their seals at every read, which costs pairings but needs no record at all.

The archiver persists nothing. It lists the archive at its start, and verifies a segment immediately before deleting it. A
record of "verified at upload" would have saved one read, but would be 83 minutes old at the deletion.

Measured with `drop`, 1,000,000 accounts, 3,000 tx/s for 200 s on a shared machine: two full segments had 166,733 and 154,295
transactions, at 150 and 152 B each with zstd's default level, against about 330 B on disk. Signature and public key are 96 B
of that. The gateway with an archive used 104.9 s of CPU and 1,092 MiB, the one beside it without 100.3 s and 974 MiB. One run.

A second run had six nodes on one directory, with segments of 256 heights and 2,000 retained heights, for 1,620,000
transactions. An executor's block store stayed between 234 and 402 MB after its first deletion. The run showed a fault that no
test had: nodes uploaded the same segment at once, read each other's version back and reported damage, 5 or 6 times each on the
two that I watched. A differing read-back now leads to a verification, which follows a replacement, and a random lag spreads
the uploads. Conditional writes would prevent the race, but not every S3-compatible service has them.

In that run five archived receipts took 6 to 8 ms and an unknown ID 1.5 ms. A gateway with an emptied disk was ready after 22 s
and had verified the archive after 58 s, and a full audit through it passed at 20,800 tx/s.

## The index (options reasoned)

A year has 616,000 segments, and a lookup of an unknown transaction ID must rule out all of them.

| Option | Cost |
|---|---|
| One index per segment | 616,000 reads. |
| A filter per segment on the local disk | About 1.5 GB a day, so the disk still grows. |
| A local pointer per key to its last segment | Bounded by the state, but transaction IDs have no such key. |
| Merged indexes with every location | Each level repeats the whole index, and a hot account makes one object unbounded. |
| **Merged indexes that name only the child, sharded by hash** (chosen) | At most 15 objects per level, and a descent. |

Level L of 16^L segments has 16^L shards, so every object is about the size of one segment's index, and every job reads 16
slices and writes one object. In a test with 4,660 segments an absent key takes at most 20 reads. Level 0 measured 31 B per
transaction, and level 1 14 B.

An index has no seal, and a forged one could hide a transaction. Its bytes depend only on the blocks, so each gateway computes
it and keeps the digest. That is why index pages use varints and no zstd, whose output may change with its version. A
gateway without those digests must read the whole archive again. Until then it uses the stored index as a hint, because a
hit proves itself. Signing the digests with the node key and storing them in the archive would remove that wait after a lost
disk. It is not built. The hash is public, so a client who grinds transaction IDs can enlarge one shard, at one fee per entry.

The local index used to be one sequence from height 1, with a second store for the heights after a snapshot. Its rows
already carried their segment's height, so segments can be added in any order, and the second store is gone.

Screening runs in four jobs that all submissions share, so it never reads the archive. It refuses with `unavailable`, and a
background lookup has the answer for the retry. Reads of the archive have their own work slots, and fail at once from the
first failed read until a listing succeeds.

## Lists from the state

Items were postings of every acquisition, which a scan of the state cannot produce in bounded memory and which grew with
trades. They are now ordered rows by owner, at one more row per mint and two per trade. The scan runs between flushes while
sealing continues, and needs no consistent view, because each later write deletes the rows of its old value.

That has a cost. `BenchmarkStoreHeights` with 3,840,000 mints, run alternately, took 4.6, 3.7 and 3.9 µs of CPU per transaction
before and 7.8, 6.9 and 7.6 µs after: a tenth of a core at 25,000 tx/s.

## Consensus stores (reasoned)

| Option | Fault |
|---|---|
| End the epoch on a timer | Stops ordering and restarts every role each time. |
| Delete only what an archive holds | Consensus nodes would need an archive, although they hold only copies. |
| **Keep 100,000 sealed heights** (chosen) | A node that was away for longer must skip. |

A skip must not pass the last 300 blocks, which prevent ordering a batch twice. The node therefore skips only to the height
that f+1 peers name as their lowest. A seal record proves itself, so one source suffices there, if the record is at least half
a retention period old. A replica that is that far behind gets no seal records, and so never the refusals that start a
snapshot. The executors' claims now start it.
