# One sum of approvals per lap

## Problem

An approval signed its chunk's index, so each chunk cost a hash to the curve, a subgroup check and a Miller loop: 0.6 ms on each of 64 consensus nodes,
10 executors and every gateway. At 290 chunks per second that is 11 of the 55 consensus cores. The guess had been half of them, and the message of f63c3d1 repeats it.
It also made [smaller chunks](equal-chunks.md) expensive.

## Options

A chunk's sample is a window of one permutation, and a result has one draw. The signer and a small number therefore identify the chunk, and many chunks can share that number.

| The number that is signed | Assessment |
|---|---|
| None | Reasoned. A verifier can be asked for any chunk, so its approval of a correct chunk would count for a wrong one. |
| The signer's rank divided by the sample size | Reasoned. It repeats in the next lap. |
| That, and the lap in which the chunk's offset lies | Reasoned, and unsafe. With 545 verifiers, chunks 0 and 20 both start in lap 0, and both base samples hold the first verifier. |
| The chunk's position among all chunks, sorted by the signer's rank | Reasoned. It has the fewest groups, but each node would sort the chunks for each signer. |
| **A reflection of the chunk indexes of each lap**, around the chunk whose base sample holds the signer | Chosen. A reflection is a bijection wherever its center is, so wrapping and demoted verifiers need no argument. It is its own inverse. |

`ApprovedResult` keeps its encoding. Its list has one sum per group, and rules version 1 is the case in which each chunk is a group. Unused groups between two laps take 49 bytes each.
The draw stays a separate term with its own random coefficient, because safety rests on its uniqueness. A verifier must now verify the draw for safety, and no longer only to protect its cores.

An aggregator sums only the shortest satisfied stage of each chunk, so that unasked approvals of high ranks add no groups. Partial results hid the cost per chunk
([sealing-latency.md](sealing-latency.md)), and were deleted.

## Measured

One run each, on one thread of a shared machine. `BenchmarkVerifyApprovedResult`, with 26 approvals per chunk:

| Chunks | A sum per chunk | A sum per group |
|---|---|---|
| 2 | 3.2 ms, 919 B | 2.4 ms, 815 B |
| 15 | 10.1 ms, 5,347 B | 2.6 ms, 3,727 B |
| 21 | 13.8 ms, 7,363 B | 2.8 ms, 5,071 B |
| 42 | 27.8 ms, 14,513 B | 4.0 ms, 10,873 B |

`BenchmarkAggregateCycle`: an aggregator sums and verifies 546 approvals in 3.8 ms. It needs 22 ms if one is invalid, and 260 ms if 181 are. Each faulty verifier can cause that
once per aggregator. Parts of 64 are bisected concurrently, but the busy machine showed no gain from 4 threads.

In the model of network A at 25,000 tx/s (one seed, before the model's recalibration), this change alone took consensus from 39.7 to 28.2 cores and the CPU per transaction from 26.6 to
26.1 ms. A gateway applied a block 2.8 ms after its seal instead of 10.2. The median wait fell by only 3 ms, because partial results had already overlapped the pairings.

## What remains

One profile of 16 of 64 consensus nodes on one overloaded machine, with 76 verifiers and therefore about four groups per result, had no dominant part. Reading and writing messages took 27%,
batched pairings 16%, the sums of ordering votes 10%, certificates 7%, the received seal 4% and signing 4%.
