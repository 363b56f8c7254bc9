# CPU time of an executor

## Problem

In a full-size run at 25,000 tx/s on separate 8-core machines, the executor's machine was the limit. The process
used 3.1 cores, and the kernel and the network about 1.7 more. Slower machines were 80% busy and fell behind
(`finalization_to_result` p99 575 ms). The profiles of the ten executors give, in cores per executor:

| Part | Cores |
|---|---|
| Contract runs that overflowed from 3 workers, which were 66% busy | 0.69 |
| Trie update and proofs (hashing 0.16, prefetch 0.11) | 0.43 |
| BLS, of which 0.22 for the approvals of seal records | 0.38 |
| Transport goroutines | 0.28 |
| Loading keys, for speculation and again for the block | 0.26 |
| File writes and syncs | 0.16 |
| Sequential validation (`commitPrefix`) | 0.08 |

## Benchmark

`GOMAXPROCS=4 go test ./internal/execution -run '^$' -bench ExecutorCPU -benchtime 100x` counts the CPU time of the
process while an engine speculates on and executes blocks of 3,000 drop transactions over 6,000,000 accounts,
including the encoding of jobs and the decoding of results. It excludes the worker, sockets, disk and BLS.

The machine was shared and its load varied, so one binary measured 27 to 35 µs at different times. Each comparison
therefore ran both versions at the same moment, and figures of different rows are not comparable.

## Changes

| Change | Before, after (per transaction) |
|---|---|
| Speculation waits up to about 56 ms for workers, which get twice the credit | Not measured. The profile bounds the gain at 0.69 cores. |
| `findLeaves` issues the loads of a level in a loop of their own | `GetMany` 4.5, 2.8 µs; the prefetch of hashes did not improve (one pair of profiles) |
| Speculation reuses its transition, and parses in place | Speculation 8.0 and 8.6, 7.0 and 7.3 µs; 8.6, 6.5 kB |
| Pointers to speculations replace three map lookups on the event loop | Within the noise; 6.5, 6.3 kB with presized jobs |
| Word comparison of keys, and one allocation per decoded list | Within the noise. The list change is aimed at gateways, where it was not measured. |
| Two interleaved SHA-256 messages | `Execute` 25.6 and 24.1, 23.8 and 22.2 µs; one node 174, 70 ns |
| Slab addressing without a conditional branch | `Execute` 19.3 and 20.1, 16.9 and 18.3 µs |
| A gateway archives effects as it received them | Not measured. The encoding was 0.03 cores in the profile. |

All together, in three pairs: 27.3, 30.9 and 30.6 µs before, and 20.6, 23.6 and 23.6 µs after. The median wall time of
`Execute` for 10,000 transactions on 8 threads (`BenchmarkEngine`, alternately) went from 62, 64 and 72 ms to 58, 58 and
57 ms. That benchmark includes late runs, whose number varies.

The interleaved hash is assembly code, because the standard library hashes one message at a time and the known
multi-buffer library for Merkle trees takes only 64-byte inputs, whereas nodes here have 65 or 66 bytes. It was removed
again (it is in 4572603), so the totals above are about 1.8 µs too low for the current code. That is 2% of the executor's
process, which does not pay for maintaining a cryptographic primitive under every state root.

## What failed (measured)

Huge pages for the whole Go heap, by advising a 4 GiB allocation at the start: 37.4 µs against 31.8 µs without, in one
pair. The guess was that TLB misses on fresh garbage were a large part of the cache misses.

## Not done (reasoned)

- **One subgroup check on the sum of the approvals.** The cofactor of G1 has the factor 3, so a signature outside the
  subgroup would pass with probability 1/3, and nodes would disagree about a record.
- **A multi-scalar multiplication for the signatures.** Miller loops, one per chunk, are over half of the cost, and it
  would save about 5%. Only fewer chunks or another approval format would save much.
- **The archive without a write-ahead log.** It would save a third of the written bytes, but each sync would become a
  flush, with five new tables a second.
- **Keeping leaf positions from speculation for the block.** Absent keys have no position, and the second lookup also
  warms the cache for the update.
- **Fewer pings.** Each verifier watches all executors, which makes about 900 pings a second per executor. The cost
  does not grow with the load, and a slower rate would change failover.
- **Relaying chunks.** An executor pushes each chunk to 2.6 verifiers, 57 MB/s in all. That is three quarters of its
  traffic, so it is probably most of the time in the kernel and the largest remaining cost.
