# Execution: speculation, validation and congestion

## Problem

A transaction costs about 0.5 ms of contract work, so a block of 1,250 takes over 600 ms on one core,
and 25,000 tx/s need more cores than one machine has. The result must equal sequential execution
although 85% of the transactions share one supply counter, one creator balance and the fee pool.
Every run that starts after finalization adds to the wait of the whole block.

## Design (alternatives reasoned, not built)

| Option | Assessment |
|---|---|
| Locks on declared keys | Serializes a drop: 2,000 tx/s |
| Multi-version memory shared by threads | Needs one address space, so it stops at 8 cores and cannot start before ordering |
| Runs as records of host calls, replayed in block order (chosen) | A run needs only its inputs, so any machine can make it at any time; the replay is serial, 1 to 2 µs per transaction |

A run stays valid while every answer that it observed stays the same. Counters answer only success
or failure. The less the contract observes, the fewer runs are repeated.

## How it was measured

`GOGC=10 GOMAXPROCS=8 go test ./internal/ledger/execution -run '^$' -bench Engine -benchtime 10x`, with
6,000,000 accounts and 4 blocks between speculation and execution. The batches of a block are
speculated in a random order, which is pessimistic. A *late* run starts after `Execute`. The work is
100 iterations, so times show the engine's own cost and not that of late runs.

The 32-core machine was shared, with a load average of 13 to 120. Run counts and sizes barely depend
on that. **The times are inflated by an unknown factor and serve only for comparison.** No time was
measured on an idle machine or with remote workers.

## Predicting the effects of blocks in flight (measured)

The first version speculated against the latest executed state only, and ran only one transaction
per writable key. The others got a signature check and waited for their block. That looked good on
runs per transaction, and the count of late runs showed the flaw: with 1,000 buyers per listing,
all contract work happened after finalization.

Now each key has a prediction: the value of the latest speculative write, and the number of pending
increments. A transaction waits while unfinished runs may write its key; the number allowed to run
together is 1 + 3 times those that left the key unchanged. Blocks of 10,000, one run each:

| Workload | Runs/tx before | after | Late runs/tx before | after |
|---|---|---|---|---|
| Drop, created in the first block | 1.424 | 1.015 | 0.424 | 0.015 |
| The same with a limit of 2 and Zipf buyers | 1.494 | 1.108 | 0.494 | 0.108 |
| Sell-out | 1.652 | 1.103 | 0.652 | 0.104 |
| A new drop every 25,000, each selling out | 2.042 | 1.255 | 1.042 | 0.255 |
| Market, purchase 1,000 transactions after the listing | 1.230 | 1.231 | 0.709 | 0.231 |
| 1,000 buyers per listing | 1.002 | 1.087 | 1.000 | 0.087 |

Uniform and hot-sender transfers had 1.000 and no late run already. What remains comes mostly from
the random order: with batches in block order, `TestWorkloadsNeedFewRuns` requires under 2% of late
runs on all of these.

The last row includes a change to the contract, which was not measured alone. A buyer used to read
the whole item, owner included, so each losing run would have depended on who won. It now asks first
whether the item is listed, and a wrong guess of the winner repeats two runs instead of 1,000.

A collector that sends batches which are never ordered can make predictions wrong for up to 15 s.
That costs reruns and never changes a result.

## Congestion (measured)

A key that was written 4 times in a chunk is congested, which bounds a true chain to 4 serial runs
per 128 transactions. Counters never count. Repricing did, although it forms a chain only because
the contract read the old price. It now observes the owner and the listed flag, and stores with
`Amend`, which does not count. With half of the traffic on 4 items, and blocks of 10,000:

| | Congested | Runs/tx | Late runs/tx |
|---|---|---|---|
| Before | 37.9% | 1.297 | 0.297 |
| After | 0 | 1.097 | 0.097 |

No other workload had a congested skip. Exempting the first listing too was rejected (reasoned): a
cycle of listing and cancelling would then have 8 serial runs per chunk.

## From finalization to the result (measured)

The guess was that the serial replay dominates. The profile showed the step before it: one core
declared and read every key, about 78 ms of a 178 ms block, page faults included. The keys are now
split into up to 8 shards that fill in parallel. Median of 15 uniform blocks, both versions running
at the same time, three times:

| Block | One shard | 8 shards |
|---|---|---|
| 1,250 | 23.3, 13.0, 13.7 ms | 20.1, 10.3, 10.3 ms |
| 10,000 | 162.7, 96.3, 107.6 ms | 115.5, 63.4, 71.4 ms |

CPU per uniform transaction in the last of these runs:

| Part | µs | Cores |
|---|---|---|
| Parse | 0.9 | all |
| Declare and read keys | 4.7 | 8 |
| Attach speculative results | 0.4 | 1 |
| Replay | 0.9 | 1 |
| Sort and hash the effects | 4.8 | all |
| Trie and proofs (see `state.md`) | 21 | all |
| Encode and hash chunk data | 1.7 | all |

That is about 35 µs, or a bound of 230,000 tx/s on 8 such cores with nothing else to do, against
140,000 to 160,000 in the two better runs. The trie is the next bottleneck. Not tried: hashing a
chunk while the next ones are replayed, and applying one block while the next is validated.
`Execute` allocates 4.8 to 5.5 kB per transaction without reruns. Sizing the lookahead's journal in
advance changed that by less than 1%.

The drop workload is no faster, although it touches fewer keys. Timing each phase of a block of
10,000 gave about 2 ms to parse, 7 to read keys, 5 to attach speculative results, 20 to replay, 5 to
hash, 20 for the trie and 1.5 to encode. Attaching now runs in parallel: 1.1, 1.1 and 1.2 ms against
4.9, 5.4 and 5.2 ms, with block medians of 64.2, 65.3 and 66.2 ms against 67.9, 70.7 and 65.7 ms. The
replay is the largest serial part and is open: about a quarter of it is the lookup of each minted
item's key, which is known only then.

## Worker messages (measured)

A message costs the executor 50 to 110 µs, and coding a task and its result 2.2 to 2.6 µs (203 bytes
out, 157 back). Jobs of 16 ms split a batch of 64 into three, 21 transactions per job on average.
Speculative jobs now take 34 ms and carry 64, which cuts the messages by two thirds. The worker
spreads a job over its cores, so it still takes about 5 ms on 8 (reasoned). Urgent jobs stay small.

## Verification (measured, unchanged)

For a chunk of 128 drop transactions without contract work, `VerifyChunk` takes 9.2 ms of CPU, of
which 5.3 ms is parsing and the batched signature check, and allocates 2 MB. The other 3.9 ms, much
of it opening the proof and computing the end root, is under 6% on top of signatures and the 64 ms
of default work, and about 20% with a work of 1,000.
