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

`GOMAXPROCS=4 go test ./internal/ledger/execution -run '^$' -bench ExecutorCPU -benchtime 100x` counts the CPU time of the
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

## Second round: towards 50,000 and 100,000 tx/s

At 50,000 tx/s the path from a block to its result took 110 ms per 100 ms block on the 8-core machines. The aim was under
40 µs of CPU per transaction for the process, and under 6 µs of wall time on that path.

A local executor with two workers, 6,000,000 accounts, `--work 1` and 25,000 drop transactions a second used 60 µs. The
profile gave 12.5 for the trie, 8.4 for BLS (5.9 of it the approvals of seal records), 5.8 for loading keys twice, 5 for
the transport goroutines, 3.8 for the event loop, 3.7 for hashing effects and 2.2 for the sequential commit. It allocated
9 kB. That network sends each chunk to one verifier, so it omits most of the traffic of the reference network.

### Method

The 32-core machine had a load average of 100 to 340 in the comparisons, so all versions ran at the same moment, and only
figures of one run are comparable.

- **Benchmark.** `GOGC=15 GOMAXPROCS=4 go test ./internal/ledger/execution -run '^$' -bench ExecutorCPU -benchtime 60x`, three
  times. Wall times are the 10th percentile of 100 blocks with `GOMAXPROCS=8`.
- **Process.** One network with two executors, one of each version, each with its own worker, and 20,000 tx/s offered.
  Both execute the same blocks, and an executor stops if another result is sealed. Only one of them supplies the verifier
  and the gateway, so the versions swap indexes between runs. The overloaded network executed 11,000 to 20,000 tx/s and
  left some transactions unanswered, so these runs say nothing about waits.

### Changes (measured)

| Change | Before | After |
|---|---|---|
| One traversal proves, writes and hashes a step, and proofs go straight into the chunk data; CPU of `Execute` | 22.2, 20.8, 20.4 µs | 21.1, 18.0, 18.3 µs |
| Keys with one ID share their lookup and their core; CPU of speculation and `Execute` | 27.1, 23.5, 23.9 µs | 24.7, 22.3, 22.0 µs |
| Chunks load their keys and probable allocations into one lock-free table; the same CPU | 24.7, 22.3, 22.0 µs | 24.4, 22.3, 19.5 µs |
| The same change; the sequential commit, in the process | 1.5, 2.0, 1.4, 1.8 µs | 1.1, 0.9, 1.1, 1.2 µs |
| Other cores hash finished chunks during the commit; wall time of `Execute` | 5.07, 5.48, 4.22 µs | 4.65, 5.04, 4.17 µs |
| A worker checks the approvals of seal records; BLS in the process | 7.3, 7.8, 11.2, 9.8 µs | 2.1, 2.3, 3.1, 2.7 µs |
| **All: CPU of the process** | 44.9, 51.5, 57.8, 53.0 µs | 37.2, 44.6, 46.7, 44.2 µs |
| **All: wall time of `Execute` in the benchmark** | 6.32, 6.73, 5.13 µs | 4.65, 5.04, 4.17 µs |
| **All: mean validation and Merkle update in the process** | 13.1, 23.5, 29.3, 10.0 µs | 11.0, 20.3, 24.4, 8.3 µs |

The last row is mostly waiting for a core. The hashing of effects has moved from the stage `execution_merkle_update` to
`execution_validation`, so only their sum is comparable. The CPU of the process is above the aim in three of four runs.
Two more runs with two verifiers and 30,000 tx/s offered, of which under 10,000 were executed, gave 58.1 and 50.4 µs before,
and 46.5 and 41.4 µs after.

An executor does need the approvals: a seal does not cover its evidence, and audits read that from the archive. But the
check needs no state, and workers are already trusted with results.

### What failed (measured)

- **Huge pages for the heap, again** (7a08620). Page faults fell from 0.10 and 0.16 per transaction to under 0.01, and a
  first pair showed 47.8 against 51.6 µs. That pair had not swapped the executors. With the swap and 35 s of load before
  the profile, it was 44.6 and 49.9 µs with huge pages and 44.1 and 50.0 without. A guess: the first touch of a page costs
  mostly in the hypervisor, whatever its size in the guest.
- **Reusing the candidates, slots and table of an earlier block.** Allocation fell from 5.7 to 4.3 kB per transaction, but
  `Execute` took 17.8 and 18.5 µs against 16.8 and 17.6. Memory that was last used a block ago is probably as cold as new.
- **Prefetching candidates, slots and runs, 32 transactions ahead of the commit.** 1.1 µs with and without, in one pair.
- **Prefetching the second cache line of a trie record.** It read into the next record, which another shard may be
  writing, and the race detector reported it. It was part of the second row above when that was measured.
- **Calling SHA-256 differently.** Independent inputs and a reused hasher were within the noise of `Sum256`.

### What remains

In the last four runs the trie took 7.5 to 8.9 µs, over half of it SHA-256, which the format fixes. Loading keys took
4.2 to 5.6, the transport goroutines 3.8 to 5.4, hashing effects 2.4 to 3.5, and BLS, now per block, 2.1 to 3.1.
Outside the engine, the copy of each sent frame allocated 1.4 kB per transaction and the encoding of effects 0.8 kB.

Not done (reasoned):

- **Keeping parsed transactions from speculation.** The second parse with its ID hash is 0.4 to 1.0 µs, on all cores.
- **Updating the trie during the commit, or during the next block's.** It would hide about 1 µs of wall time, but the commit
  reads the trie and may stop for a rerun, so it would need a second view of the state.
- **No overflow of speculation onto the executor while a block runs.** No profile of this round had any overflow, because
  the work was small.

## Speculation with a backlog

An executor with a backlog sheds speculation. It then ran those contracts between its commits, with its workers idle during each
commit, and so stayed behind. Since 99838ed it speculates on the next block during the current one.

With one executor on its own machine and `--work 100`, two runs before the change sealed 60,000 and 71,000 of 100,000 tx/s, and one
run after it sealed all. An alternating comparison failed for a mistake in its set-up, so
**the gain of this change alone is not established**.

## Third round: the limit remains

At 100,000 tx/s, 8 cores allow 80 µs per transaction for the process and the kernel together, and a block's path allows 10 µs of wall time.
At full size the process used 61 µs, so with the kernel both limits are close.

A local executor with one worker and `--work 1` used 50 µs at 20,000 tx/s (one profile): 10 for the trie, 6 for loading keys twice, 5 for the event loop,
4.5 for the transport, 4 for BLS, 2.5 for hashing effects and 2.2 for the serial commit. With the state in pages and
[the cheaper SHA-256 calls](verification-cpu.md), it used 46 µs at 17,500 tx/s on an overloaded machine, of which 7.4 for the trie. No part exceeds a fifth.

The commit is half of a block's wall time, 2.0 of 3.9 µs in the benchmark. Comparing keys inline there took `Execute` from 14.7 to 13.4 µs of CPU on one
thread, in one simultaneous pair.

Not done (reasoned): sharding the state over workers would move the trie and the loading of keys, about a third of the process. It would add a round trip
to every block, and the proofs, 600 bytes per transaction, would cross the network once more. A lost worker would then cost a shard of the state
instead of a retry, which is against the targets for failures. **No run of this round reached 75,000 tx/s, so the limit is not known to have moved.**
