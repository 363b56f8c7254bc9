# Replica: sealed state without execution

## Problem

Gateways need the sealed state and every outcome within milliseconds of the seal, from executors
that may lie or fail. An executor that returns after 5,000 blocks must catch up at three times the
live rate in constant memory (I7). Execution cannot do that: 25,000 tx/s already takes 13 cores.
Test machines write 200 MB/s and have 8 GiB of disk for about 8,000,000 transactions.

Except for the benchmarks, the measurements below come from one network on one shared 32-core machine: 4 executors, 1 gateway,
6,000,000 accounts, work 10, 85% `buy_drop` and 15% `transfer` from uniformly random accounts. Other
jobs kept the load average between 50 and 390, so rates are lower bounds.

## Getting blocks to a gateway (reasoned)

| Option | Cost |
|---|---|
| Pull after the seal | A round trip and a transfer on the path of every receipt. |
| Push from f+1 executors | Never late, but 4 times the bytes and checks. |
| **Push from one leased executor, pull what is missing at the seal** (chosen) | One round trip for the heights between a failure and the next lease. |

A part repeats its block and result, so it is checked on arrival and only the comparison of a result
ID waits for the seal. A source that misses 3 heights is replaced. In simulation, with 20 to 25 ms
one-way delay, every height is delivered within 200 ms of its seal while the source crashes
(`TestGatewayStreamsBlocksAndSurvivesItsSource`). Catch-up is the same pull over a bounded window, so
it needs no second protocol.

Verifiers lease a supplier in the same way. Its first version pushed only chunks that were drawn
after the lease. Those drawn between a power loss and the new lease then waited for an aggregator's
timeout and a pull, for a tenth of the verifiers per failed executor, while the first stage tolerates
2 absent of 26. A new lessee now also gets its chunks of the drawn, unsealed results. This was found
by reading and is tested in simulation. Its gain on a network was not measured.

## Unsealed writes (reasoned)

An executor is several heights ahead of the seal. A persistent trie would copy every path for every
height. Each write already carries its old leaf, for reads at past heights (I13), so the effects are
an undo log at no extra cost, and the trie is updated in place. The price is that an executor cannot
prove anything against the sealed root, and that a rollback takes the write lock.

## Checkpoints (reasoned)

A consistent copy of 12M leaves would hold the lock for seconds or need copy-on-write. A checkpoint
instead reads pages of 256 KiB at whatever height is sealed. The pages are not a state, but
replaying the archive from the first page's height overwrites every key that changed, and the root
check proves the outcome. One is due after 96 to 144 archived bytes per leaf.

## Catch-up (measured)

An executor started with an empty disk, 2,761 heights behind, while 10,000 tx/s continued. It applied
2,639 heights (about 1,700,000 transactions) in 25 s: 105 heights/s, or 5.3 times the live rate of
heights, and about 68,000 tx/s, on 2.7 cores. It then executed again, after one catch-up. Its peak
memory was 3.1 GiB, against 3.7 GiB for an executor that had stayed up.

The profile put 30% in the trie update, 28% in checking approvals and 12% in merging the write sets
with a map and a sort. The merge mattered most, because it ran on one core for a third of the elapsed
time, in series with the update. Each chunk's writes are already sorted, so a parallel pairwise merge
replaced it, and a restart now also decodes the archive on all cores. With `GOMAXPROCS=8`, alternating:

| | Map and sort | Pairwise merge |
|---|---|---|
| `BenchmarkMergeWrites`, 128 chunks | 103, 102, 99 ms | 41, 36, 41 ms |
| Restart: genesis state and 2,040,000 archived transactions | 21.3, 20.2 s | 10.4, 10.5 s |
| `BenchmarkCatchUp`, simulated network, one simultaneous run each | 71,000 tx/s | 113,000 tx/s |

The catch-up on the real network preceded this change and was not repeated.

## Snapshot sync (reasoned, rejected at first)

Snapshots were first left out, because executors and gateways need the whole archive anyway, and because
pages could not be proven against a sealed root. journal/snapshot.md has the design that replaced this,
and a later measurement of replay.

## Disk (measured over 1,610,000 transactions)

| | Executor | Gateway |
|---|---|---|
| Bytes written per transaction, logs and compactions included | 986 | 1,113 |
| The same at 25,000 tx/s | 25 MB/s | 28 MB/s |
| Archive growth per transaction | 308 B | 318 B |
| Other stores | batches, 120 to 154 MiB, not growing | index, 240 to 354 MiB |

The run ended before the first checkpoint, which adds at most 20 MB/s while it lasts. By extrapolation,
8,000,000 transactions take 2.7 GB of archive (a tenth of those measured were skipped and wrote nothing)
and at most two checkpoints of about 1 GB each. The
archive is not compressed. journal/retention.md covers pruning.
