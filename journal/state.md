# State trie: layout, parallel steps and proof size

## Problem

After executing a block, an executor needs a multiproof and an end root for each of its 20 to 80
chunks, and each proof is against the state that the previous chunk left. That sequential chain is
on the path of every transaction. Calling `Prove` and `Update` per chunk measures 30 to 40 ms per
20 chunks on a 12M-leaf trie with 8 cores, against a goal of 10 ms. Each proof also goes to 26
verifiers.

## Workload and results (measured)

`GOMAXPROCS=8 go test ./internal/ledger/state -run '^$' -bench . -benchtime 50x` (`BenchmarkBuild` with one
iteration), on a shared 32-core AMD EPYC virtual machine with SHA extensions and a load average
near 5. The trie has 6M accounts and 6M items. A step writes about 465 keys: 192 uniformly random
accounts, 128 nonce words, 32 counters, 110 consecutive new items and 3 hot keys. Three runs each:

| Operation | Means of the three runs |
|---|---|
| `ApplySteps`, 20 steps | 7.1, 6.2, 6.5 ms (30.9 ms on one core, one run) |
| `ApplySteps`, 80 steps | 24.4, 21.3, 22.3 ms |
| `Prove` and `Update` for each of 20 steps | 39.7, 30.9, 29.8 ms |
| `Get` / `GetMany` of one step's keys | 556, 508, 521 / 282, 235, 250 µs |
| `OpenProof` and `ComputeRoot` of one step | 1.7, 1.8, 1.6 ms |
| Building 12M leaves | 1.86, 1.85, 1.85 s; 130.1 heap bytes per leaf |
| Proof of one step | 101 to 102 kB, or 790 bytes per transaction |

## Roofline

A step rehashes about 4,500 nodes (estimated from the depth below the point where 192 random paths
separate). A branch is 66 bytes, or two SHA-256 blocks. The profile puts about 11 ms per 20 steps in
`crypto/sha256`, so hashing alone needs 1.4 ms on 8 cores. The median call takes 6.0 ms:

| Phase | Median | Cores |
|---|---|---|
| Split into about 50 shards | 0.4 ms | 1 |
| Run the shards | 4.6 ms (32 ms of CPU) | 8 |
| Hash the split branches | 0.25 ms | 1 |
| Assemble 2 MB of proofs | 0.7 ms | 8 |

Of the 32 ms, hashing takes about 11, prefetching 7 (nearly all of it waiting for hash lines) and
encoding 5; most of the rest is the walks of the writes. We are a factor of 4 above the hashing
bound. Not tried: multi-buffer SHA-256, and one traversal that proves and writes together. The
largest shard takes 2.0 ms, which limits the gain from more than about 16 cores.

## Parallel steps

- **Parallel within each step** (measured, as `Prove` and `Update` above). It has a barrier per step
  and a sequential proof, and is no faster than `ApplySteps` on one core.
- **A sequential pass that versions the nodes, then parallel hashing** (reasoned). The pass visits
  90,000 nodes per 20 steps on one core, and every version needs memory.
- **Shards that each run all steps** (chosen). The top of the trie is split by key count. A shard
  records its hash and its proof fragment for each step, and the top is derived afterwards. There is
  one barrier for all steps, and the shards share only two allocation counters.

A branch cannot be split in a call that inserts a node above it. Such an insertion consumes one of
the bits that the path skips, so it happens at most 144 times per path, and costs at most the
one-core time above. Reads of absent sparse keys never prevent a split. A block whose writes all
fall under one existing leaf runs on one core, but has few distinct paths to hash.

## Tuning (measured, one change at a time)

Means of 40 calls for 20 steps, in three alternating runs; each row includes the rows above it.

| Version | Means | Note |
|---|---|---|
| First version | 9.7, 9.1, 8.7 ms | |
| Key path by pointer; no search when all keys go one way | 9.7, 8.5, 9.4 ms | Within the noise; `appendNode` fell from 7.1 to 5.1 ms of CPU in single profiles |
| Fragments stay in pooled buffers | 9.5, 10.8, 10.1 ms | Within the noise; allocation fell from 5.1 to 3.8 MB |
| Populate each new page in one background call | 9.8, 10.2, 8.1 ms | See below |
| 8 shards per core instead of 4 | 9.9, 8.5, 11.5 ms | No gain; reverted |

The guess that copying dominated was wrong: the means hid rare long calls. Timing each call showed
a median of 6.5 to 7.0 ms and a 90th percentile of 11 to 13 ms. Insertions first touch a huge page
every few calls, and all cores allocate from that page. `MADV_POPULATE_WRITE` in a goroutine cut the
90th percentile to 7 ms, but a few stalls moved to proof assembly, probably because heap growth
waits for the address-space lock. With one call per 2 MiB, the means of 80 calls were 7.2, 7.7 and
7.0 ms against 8.0, 8.8 and 8.4 ms without populating (90th percentiles 7.0, 7.6, 7.0 against 11.2,
12.8, 12.2 ms). The mean is still above the 90th percentile, so some rare stalls remain.

## Memory layout (reasoned; the total is measured)

A branch is 12 bytes of topology plus, in a second slab, the 64-byte hashes of its children. A
lookup reads only the dense topology, and neither hashing nor proving visits a sibling. A leaf is a
record of 8-byte slots with varint length and height: 64 bytes for an account and 40 for an item. A
fixed 32-byte leaf with a separate value would take 140 bytes per leaf instead of 128.

The first page doubles from 16 nodes up to 12 to 16 MiB, so a trie with one leaf takes about 4 kB and only
full-size pages ask for huge pages. They are on the Go heap, not in a private mapping, so a stale
`Leaf.Value` cannot fault. The price is that they count towards the garbage collector's target.

## Proof encoding (reasoned; the total is measured)

About 2,800 sibling hashes, near 90% of a proof, follow from the number of random accounts and the
binary shape. The rest is kept small: one byte per branch for the bit delta and the revealed sides,
and for a key only the non-zero bytes that its path does not imply. Compressing a key against the
previous leaf is about as short, but makes each shard's fragment depend on its neighbour's.

A branch hash does not commit to the key prefix, so absence needs a leaf, and consecutive new items
can reveal as many old ones (at most about 3 kB per step).
