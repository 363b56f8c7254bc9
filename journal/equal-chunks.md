# Equal chunks

## Problem

On network A at 25,000 tx/s a block had about 15 chunks, each one batch of up to 128 transactions. About 375 of 546 verifiers got one, and the block waited for the machine whose five verifiers
had drawn large ones. From the draw to the approved result took 129 ms, of which 41 are the wide-area delay. Perfectly divided, the verification would take 26.

## The rule

Under rules version 2 a block has the fewest whole laps of equal chunks. A chunk is at least half full unless the block is smaller. That keeps two earlier bounds: the fixed cost of a verification per
transaction, and the [chains](dependency-depth.md) per transaction. A typical block still has 21 chunks instead of 15, so a workload that fills every chunk with a chain has 40% more serial steps (reasoned).

## A boundary inside a batch (reasoned)

A header has one flat hash of its batch, and consensus sees only headers.

| Option | Assessment |
|---|---|
| Each part becomes a batch with its own header | No stored format changes, but consensus can no longer check that the chunks cover the block, and every verifier needs the block. |
| A Merkle tree in each batch | The fewest bytes. Every holder of a batch would need the rules version. The model has its gain, below. |
| A SHA-256 midstate for the leading transactions | It removes half of the extra bytes, and needs a stronger assumption about the hash. |
| **Whole batches to verifiers, parts to replicas** | Chosen. `BatchesHash` covers the headers and the numbers of trimmed transactions. An ID covers every byte of a transaction, so `OutcomesRoot` authenticates a part, and history holds each transaction once. |

A zero trim has no bytes, so stored blocks decode and hash as before.

## Cost (measured)

`BenchmarkChunkBoundaries`: 16 batches of 86 on 6,000,000 accounts, without contract work, three runs on one thread of a busy machine.

| Per transaction | 16 whole batches | 21 equal chunks |
|---|---|---|
| Chunk data (bytes) | 761 | 953 |
| Executor's CPU, with signatures (µs) | 55, 51, 53 | 43, 48, 52 |
| Verifier's CPU (µs) | 57, 54, 56 | 47, 52, 56 |

The CPU differences are noise. The bytes grow by a quarter, and so do the approvals in the model.

## Gain (model)

Network A, healthy, 25,000 tx/s for 10 s, seeds 1 and 2. All rows have [approval groups](approval-groups.md). Whole batches are the code of f63c3d1, and the other rows change one constant or cost.

| Design | Draw to approved (mean ms) | p50 (ms) | p99 of the median second (ms) | Consensus cores | CPU per transaction (ms) |
|---|---|---|---|---|---|
| Whole batches | 110, 105 | 419, 418 | 485, 487 | 37, 38 | 27.3, 26.9 |
| Whole batches of at most 64 | 102, 102 | 412, 412 | 481, 501 | 40, 42 | 27.9, 27.3 |
| **Equal chunks** | 102, 100 | 416, 414 | 486, 468 | 37, 39 | 27.5, 27.0 |
| Equal chunks of at least 32 | 100, 99 | 414, 411 | 476, 464 | 38, 39 | 27.6, 27.1 |
| Equal chunks, trimmed bytes not charged | 100, 99 | 415, 412 | 488, 467 | 38, 38 | 27.6, 27.0 |

**The guess was a gain of 25 ms, and the model shows about 7 in this stage and 4 in the wait.** Equal work is not equal time: a block now always waits for the slowest machines. The larger pushes also arrive 2 ms later.
The p99 of a whole run depends on its few random pauses: 496, 498 and 468 ms with whole batches in three seeds, against 503, 529 and 493. In the model a chunk has only 4 or 5 transactions, each standing for 16, so its
chunks are less equal than real ones.

Smaller batches gain as much in the median, partly because they close sooner. They cost certificates, which grow with the rate, while equal chunks add no chunk to a full lap.

With faults or near capacity, in seeds 1 to 3 for 15 s, the results are mixed:

| Scenario | Whole batches | Equal chunks |
|---|---|---|
| A changing tenth at quarter speed: p99 (ms) | 786, 3,047, 2,094 | 648, 752, 897 |
| A quarter silent: p50 (ms), refused | 797, 756, 663; 3,040, 0, 17,168 | 875, 699, 1,439; 6,912, 0, 0 |
| 38,000 tx/s, where the executors are the limit: refused | 2,832, 0, 43,280 | 26,528, 33,792, 43,552 |

An earlier run of the first scenario for 10 s went the other way, with 652 against 827 ms. The loss in the last row may come from the larger pushes, which use the executors' cores. That was not confirmed.

## What remains

In the model's trace a chunk arrives 14 ms after the draw, and the median verifier answers after 36. The last chunk passes 58 ms after that, the wide-area delay included, and summing takes 2.

| Option | Why not |
|---|---|
| Send chunks to the workers before the draw, so that four machines push | Reasoned. It could save about 7 ms, but the workers are two thirds busy with the contract. |
| Faster signature checks on verifiers | In a local profile without contract work they are 42% of a verifier, two fifths of that in decompressing points. The library takes no hints. Proofs are 14%, the approval 4% and the draw 3%. |
| Tables for the two fixed keys of the draw's pairing | Reasoned. Under 0.1 ms of CPU per transaction, and the Go bindings lack them. |
