# State on disk

## Problem

Executors and gateways held the whole trie in memory, at 125 B per entry. `market` adds 0.35 entries per transaction, so by
extrapolation a 6 GiB gateway was full after 8 hours at 3,000 tx/s, and a billion entries needed 125 GB. A checkpoint rewrote the
whole state and a restart read it. The root depends only on the entries, so storage could change without changing any proof.

## Roofline (reasoned before building)

At 25,000 tx/s on uniformly scattered accounts, with nothing cached but the references above them. The disk writes 200 MB/s,
or 8,000 B per transaction, of which the archive and the batches need about 1,000.

| Per transaction | Drop purchase | Resale of an old item |
|---|---|---|
| Pages read | 1: an account shares its page with its nonces and counters | 4: buyer, seller, item, and the references above the item |
| Reads at 4 KiB | 100 MB/s | 400 MB/s, so a mix of only resales needs a faster disk or locality |
| Written as whole pages of 1.2 kB, with a share of their parents | 2,000 B | 6,000 B |
| Written as changed leaves and one hash per page | 200 B | 400 B |
| The same two after an LSM's amplification of 5 to 20 | 10-40 kB, or 1-4 kB | 30-120 kB, or 2-8 kB |

- **Hashes are recomputed, not stored.** An item takes 13 B, and its two hashes would take 64. Recomputing a page of 64 costs 127
  hashes, about 13 µs, and checks the page against its parent for free.
- **The top must be paged too.** A billion entries make 20,000,000 pages, and a reference in memory takes 120 B: 2.4 GB and growing.
  So references form pages in the same way, in tiers.
- I estimated 35 µs of CPU per miss, eviction included. **That was wrong by a factor of two**: Pebble's `Get` alone takes 27 to 37 µs,
  building the page 18 to 30, and evicting it 8.

## Layouts

Commit 7863898 has both behind `Options.RewritesPages`, and 537e278 removes the first. `BenchmarkAgedState`, with
`-accounts 7200000 -cache-mib 384 -test.benchtime 960x`: 120,000,000 entries, 1,200,000 uniformly scattered transactions, a sweep
every 80,000. Each is one run on 2 cores of an overloaded machine, with the files in the kernel's cache, so only the counts are exact.
The runs are too short for the deepest compactions, so both amplifications will rise. Each cell is drop / resale, per transaction.

| Layout (measured) | Page weight | Page reads | Read calls | Written to Pebble | Written by Pebble | CPU |
|---|---|---|---|---|---|---|
| Whole pages | 128 | 0.89 / 3.09 | 1.75 / 6.85 | 1,591 / 4,324 B | 7,259 / 23,427 B | 132 / 521 µs |
| **Appended changes** | 128 | 0.89 / 3.09 | 0.76 / 3.26 | 212 / 424 B | 608 / 1,586 B | 103 / 429 µs |
| Appended changes | 64 | 1.04 / 3.97 | 0.89 / 4.24 | 242 / 516 B | 657 / 2,069 B | 86 / 432 µs |
| Appended changes | 250 | 0.88 / 2.86 | 0.75 / 2.97 | 209 / 414 B | 587 / 1,321 B | 99 / 409 µs |

Whole pages would take 180 MB/s on drop day, and appended changes take 15. Changes are Pebble merge operands, which its
default merger concatenates, so a read is still one point lookup with Bloom filters.

Only reasoned about:

- **One key per leaf** writes as little, but a page becomes a range scan through every level without filters, and compactions
  handle 50 times the keys.
- **Whole pages in blob files** avoid most amplification, but still write 100 MB/s with the log, before garbage collection.
- **An append-only layout like QMDB's** changes the root.

The page weight hardly mattered in that benchmark, which never inserts a key next to an account. On a real network it did. Dense keys
filled pages of weight 128 exactly, so an account's first nonce split its page and rewrote both halves. A limit of 191 gives the same
pages with room to grow: an executor wrote 27 MB instead of 89 MB for the same 120,000 transactions (measured, this change alone).

## Design

- **Stubs in the existing slabs.** An absent page is a leaf record with an empty value, so the lookup loop is unchanged but for an atomic
  load, and the slabs still have no pointers. Readers install and evict pages by compare-and-swap under the read lock, and
  detached nodes are freed after one empty hold of the write lock. Every method of the trie loads what it lacks, so a missing prefetch
  costs time and never a wrong answer. An entry takes 140 B instead of 130.
- **The division into pages is a function of the entries.** There is no separate code to split or merge, the parallel import yields the
  same pages, and a test compares the two. Two simpler rules failed on paper: cutting greedily mixes leaves into upper pages, and never
  merging gives sequential items pages of two.
- **Sweeps are not atomic.** Capturing all changes at once would block execution for about 200 ms (reasoned). A capture takes 256 pages and
  their ancestors instead, so the stored pages are always a trie, with stale hashes only on paths that the replay rewrites.
- **Unsealed writes.** A capture waits in memory until its height is durable in the archive. A rollback merges the waiting captures with
  one of the reversed keys. Undo records on disk were the alternative: they cost 180 B per transaction and another format.
- **Lazy write-back.** A state that fits in the cache is swept only every 128 to 192 MiB of blocks, so a new ledger pays little.

## What failed

- The first eviction walked every branch of every cached page of references, on one core: 72 of 450 CPU seconds in a profile. It now
  follows only marked paths, and takes 8 µs per evicted page with the freeing.
- The simulator deletes single stores. With checkpoints at every height, a node that lost only its archive no longer started. The
  manifest now has its base's seal and its newest height, and such a node recovers as after a snapshot.
- The first restart at a billion entries took 11.9 s, and 5.0 s at 120,000,000 with little to replay. `pebble.Open` waits for the
  compaction that the flush of its log starts. Compactions are now held back until it returns.

## Limits

- The slabs of branches and of leaf records each keep their own peak, which `remint_state_allocated_bytes` shows. Freed records were at
  first reused only for the same size. [A long run](soak.md#free-slots-of-the-state-cache) showed that to be a leak.
- Reads by anonymous clients share a gateway's cache with its commits, and can evict their pages.
- A snapshot still transfers the whole state, also to a node that lacks only a little of it.

## Network measurements

`bench/aged-ledger.sh` on one 32-core virtual machine with one disk, which 4 executors, 2 gateways, 12 other nodes and the load tool
share: `drop` with `--work 0` at 15,000 tx/s. Its players follow a Zipf law, so they hit the cache more often than those above.

A new ledger of 12,000,000 entries, before and after this change, in three alternating runs of 20 s. No sweep fell into them.

| | In memory | On disk |
|---|---|---|
| p50 (ms) | 123, 116, 115 | 123, 115, 107 |
| p99 (ms) | 516, 161, 164 | 228, 170, 148 |
| Cores of the 4 executors | 7.2, 5.9, 5.9 | 6.1, 5.8, 5.3 |
| Sealed with 45,000 tx/s offered | 22,867, 23,768, 16,756 | 21,142, 16,159, 18,321 |
| Executor's memory (MiB) | 2,822 to 2,829 | 3,318 to 3,325 |
| Restart (s) | 4.7, 4.0, 3.3 | 2.0, 2.0, 1.8 |

The overloaded rate varies too much to show a difference, though its median is lower. The added memory is mostly Pebble's cache.

Aged ledgers at commit 537e278, before the larger page weight and the held-back compactions, one run each. The machine's
memory was not limited. Instead, the kernel's cached copy of the aged states' tables was dropped every second.

| Entries, accounts, cache | 12,000,000 (new), 6,000,000, 3 GiB | 120,000,000, 7,200,000, 384 MiB | 1,000,000,000, 60,000,000, 3 GiB |
|---|---|---|---|
| State on disk (MiB) | 386 | 1,839 | 15,093 |
| Generated, imported and ready after (s) | 23 | 29 | 222 |
| p50, p99 (ms) | 119, 174 | 171, infinite | 284, 1,532 |
| Refused | 0 | 2.6% | 0.8% |
| Cores per executor, per gateway | 1.7, 1.2 | 2.8, 2.5 | 3.0, 2.8 |
| Sealed with 30,000 tx/s offered | 30,000 | 17,644 | 18,617 |
| Largest executor, gateway then (MiB) | 3,958, 3,607 | 3,287, 2,418 | 5,919, 5,781 |
| Blocking reads of one executor | 0 | 66 of 267,000 | 0 of 622,000 |
| Restart, then catch-up of 150,000 transactions (s) | 3.3, 1.0 | 5.0, 2.5 | 11.9, 3.0 |

[The manual](runs/before-ccfd265/README.md#an-old-ledger) has the same runs at 2c983aa, with both changes and other work on the nodes. At a billion entries an
executor then wrote 140 MB of pages instead of 566, nothing was refused, the p99 was 706 ms and the restart took 6.2 s. Two further runs at
that size gave no result, because generating the ledger took 355 s or more and they had 360.

The saturated rate stayed at 63% of what a new ledger sealed, and was about the same at 120,000,000 entries with the files in the kernel's cache. So the disk is probably
not the limit. I suspect the CPU time of misses on a machine that six replicas share, but took no profile at saturation. In a profile at
3,000 tx/s, the state cost an executor per transaction: 17 µs in Pebble's `Get`, 12 to build pages, 12 to capture, 5 to evict, 4 to find
missing pages, and up to 25 for the writes and compactions of all stores. Not tried: multi-buffer SHA-256 for page loads, building only
the requested path of a page, one iterator for a batch's sorted reads, and skipping the second prefetch of a speculated batch.

[aged-ledger.md](aged-ledger.md) continues from here.
