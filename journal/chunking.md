# Chunks: boundaries and size

This is the design of rules version 1. [equal-chunks.md](equal-chunks.md) replaces its boundaries.

## Problem

A chunk is the unit that a stateless verifier executes again. Its size sets the time from the draw
to the approvals, which is on the path of every transaction. It also sets three costs: proof bytes
(sent to 26 verifiers each), approvals (26 per chunk, to each of 3 aggregators) and pairings (one
per chunk, on every consensus node, executor and gateway). Its boundaries must be checkable by
consensus, which never sees transactions. Otherwise an executor could omit a transaction between two
correct chunks, or get several samples for one input by cutting it in several ways.

## Boundaries (reasoned)

| Option | Why not, or why |
|---|---|
| The executor chooses, by measured time | Honest executors must sign identical results, and one input would have many valid ones. |
| Exactly N transactions, across batches | Even sizes. A verifier checks a batch by the hash of its whole content, so it would need both cut batches in full, or a Merkle tree in each batch. |
| One chunk per batch | Simplest. Batches close on a timer, so small ones each cost a sample of 26 and a pairing. |
| **Longest runs of whole batches with at most N transactions** (chosen) | `SplitChunks` needs only the batch headers and the voided set. |

The price is uneven chunks. Batches of 65 transactions fill chunks only half, and the last chunk of
each block is partial. Two adjacent chunks always exceed N together, which bounds the loss at 2.

## Size (measured)

One block of 1,280 transactions from uniformly random accounts (85% `buy_drop` on one drop, 15%
`transfer`) in batches of 16, on 6,000,000 accounts with work 5,000. Times are CPU time on one core
of a shared machine with a load average near 50, in three runs. They are about 1.4 times the idle
cost of the contract work.

| N | Chunk data per transaction | `VerifyChunk` per chunk | `VerifyApprovedResult` per block | Result | Archive per transaction |
|---|---|---|---|---|---|
| 16 | 909 to 918 B | 11, 16, 13 ms | 71, 67, 75 ms | 18.1 kB | 356 B |
| 32 | 843 to 855 B | 22, 24, 22 ms | 37, 40, 36 ms | 9.1 kB | 342 B |
| 64 | 791 to 801 B | 45, 47, 43 ms | 21, 21, 21 ms | 4.6 kB | 334 B |
| 128 | 749 to 751 B | 115, 91, 91 ms | 12, 11, 11 ms | 2.4 kB | 331 B |

The evidence was signed by 4 verifiers, so it omits most of the key aggregation.

Proof size hardly argues for large chunks: each doubling saves one hash per random path, about 6%.
The verifier's time per transaction is flat too. The real trade is between the verifier's latency,
which is linear in N, and the signature work, which is linear in 1/N. At 25,000 tx/s with full
chunks:

| N | Chunks per second | Approvals per second, each sent to 3 aggregators | Cores of evidence checks on each node |
|---|---|---|---|
| 32 | 781 | 20,300 | 0.74 |
| 64 | 391 | 10,200 | 0.41 |
| 128 | 195 | 5,100 | 0.22 |

## Choice

N is the genesis parameter `chunk_transactions`, and its default is 128. It also bounds a batch, so
64 would need at least 391 certificates per second, the whole budget of the consensus nodes. A
verifier with several cores gets the latency of a smaller chunk anyway, because `VerifyChunk` uses
up to 8. With one core per verifier, 64 should save 30 to 45 ms plus queueing. That was not measured
on a network.
