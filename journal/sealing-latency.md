# Processing between the draw and the seal

## Problem

At 25,000 tx/s the draw took 146 ms to become an approved result, and that took 56 ms to become a seal. Each stage has one
40 ms delay. The rest is chunk pushes, verification and signature work, and this entry covers the last two.

All figures are from the development machine, with up to 10 runnable threads per core. Wall times are noisy there, so
they are CPU times unless marked. None of the changes was measured by itself on separate machines.

| Operation | CPU (µs) |
|---|---|
| Decompress a signature / check its subgroup / hash to the curve | 22 / 85 / 84 |
| Miller loop, alone / as one of 8 | 397 / 261 |
| Final exponentiation | 473 |
| Sum of 24 keys / 64-bit multiplication | 46 / 57 |
| Lagrange coefficients / multi-scalar multiplication, for 43 shares | 43 / 826 |
| One signature: sign / verify | 254 / 1,283 |

A chunk therefore costs each voter 0.61 ms, and its aggregator 0.55 ms more to decompress 25 approvals. Both started only
when the last chunk had passed, one after the other.

## Verifying while the last chunks are awaited

| Option | Result |
|---|---|
| Hash the statements in advance | Reasoned only. Removes 14% of the cost from the path. |
| Check one sum of all chunks, without random coefficients | Reasoned only. Removes a third, and would let a record hold sums that are invalid by themselves. |
| One statement for all chunks, and so one pairing | Reasoned only. Changes the stored seal records. |
| Precompute the Miller loop of each whole sample | Reasoned only. Wasted for every chunk that lacks one of its 26 approvals. |
| Verify each chunk as it passes | Reasoned only. Each check has 0.9 ms of fixed cost, and a message for each voter. |
| Verify halving batches, and send each to the aggregator's site | Chosen. |
| Send a batch before verifying it | Reasoned only. Overlaps about 2 ms more at 17 chunks, but an invalid notice would no longer prove its sender faulty. |

A batch starts when the passed chunks are at least half of the unverified ones, and at least 3. A voter keeps one valid sum
per chunk from any sender, so it checks only the remainder of the complete notice, whichever aggregator sends that.

An early sum omits the two slowest verifiers of its chunk. Absences from approved results make verifiers suspects, so the
change would have caused widening (reasoned). The complete notice therefore names the verifiers that answered after their sum.

A share also carries its y coordinate, which its recipient checks against the curve equation in place of a square root. The
stored approval keeps its encoding. Decompressing on several cores was committed first (23420e5) and became unnecessary.

`BenchmarkSealLatency` runs 16 real sealers and 546 scripted verifiers in virtual time, and delays each piece of work by half
its measured CPU time, as on two free cores. The table has the time that this adds to a seal, in ms, in three runs each.

| Version | 17 chunks | 80 chunks |
|---|---|---|
| Before | 18.8, 21.8, 22.1 | 83, 86, 93 |
| Batches | 12.5, 13.3, 14.7 | 64, 65, 71 |
| Batches and y coordinates | 7.7, 9.7, 9.9 | 42, 44, 49 |

At 80 chunks the checks take longer than the approvals are spread, so little overlaps. Smaller batches would help, and would
cost CPU when it is scarcest. `BenchmarkHeight` with 20 chunks shows the price of the present ones: a voter receives 3 more
messages, and spends 22 to 25 ms per height against 22 to 27, within the noise. An aggregator spends 43 to 49 ms against 58 to 76.

Combining 43 shares takes 2.7 to 3.4 ms with their y coordinates, against 3.0 to 4.0. One invalid share costs 73 ms, because
every share is then verified. A consensus node already ignored its sender afterwards, and an executor now does too.

## The verifier

A real verifier process with `--work 1000`, 6,000,000 accounts and 1,300 tx/s, one profile of 17 s each, in µs per transaction:

| Part | Before | After |
|---|---|---|
| Contract | 116 | 116 |
| Parsing and signatures | 33 | 36 |
| Opening the proof | 10 | 8 |
| Canonical proof and end root | 19 | 7 |
| Committing and planning | 10 | 8 |
| Draw, once per height | 10 | 10 |
| Runtime, transport, disk and the rest | 42 | 41 |
| All but the contract | 124 | 110 |

- The proof is encoded again and the writes are applied in one traversal, without a copy of the partial trie.
- A thread plans only when no request is left. Before, every finished run executed the whole horizon tentatively.
- The proof is opened while other threads check the signatures in parts. A batch of 24 to 84 costs 30 µs per signature and one
  of 128 costs 25, so this trades up to 5 µs per transaction for a shorter serial phase.

Without contract work, `VerifyChunk` of 65 to 105 transactions on 4 threads took 85, 92 and 93 µs per transaction before and
84, 78 and 71 after. Its mean wall time fell from 6.6, 7.7 and 8.0 ms to 4.7, 5.8 and 6.1. On one thread it takes 68 to 71 µs,
so a verifier with a backlog would save about 9 µs by running one chunk per thread. That was not built.

With `--work 5000`, consecutive runs of the versions differed by less than the noise. Two processes of each version then ran
at the same time on the same 8 busy cores, with a chunk every 120 ms. The mean wall times of five runs, in ms:

| Before, 4 threads | After, 4 threads | After, 8 threads |
|---|---|---|
| 99, 96, 77, 94, 70 | 93, 87, 71, 92, 67 | 85, 85, 68, 80, 63 |

All three used 630 to 705 µs per transaction. Part of the last gain is only a larger share of contended cores, but the threads
cost no measurable CPU and use cores that would be idle, so a verifier now has 8.

The guess was that the contract's parallelism limits the tail. The arithmetic says otherwise: 5 verifiers with 100 transactions
each, on 8 cores that need 1 ms per transaction, take 62 ms however they are scheduled, and the measured p99 is 66 ms. A block
waits for about the 97th percentile, so only fewer verifiers per machine shorten it much.

## Not built

| Option | Why not |
|---|---|
| Check the draw during the execution | Reasoned only. It saves no CPU, and 1.3 ms only on a machine with free cores, which is not the one that a block waits for. |
| Execute before the signatures are checked | Reasoned only. A faulty collector could make skipped transactions cost contract work. |
| Sync the attempts before the Finalize vote | Reasoned only. It saves one sync when the result is early, and needs the block before the vote and a share that is signed but withheld. |
| Shorter scheduler slices for the threads that do not run the contract | With 5 busy threads on 2 cores, a sleeping thread woke 0.7 ms late on average, and 0.2 to 0.3 ms late with a 200 µs slice. Short slices for all threads gained nothing. The last verification of a machine ends when its cores are free, so the tail would not gain (reasoned). |
| `SCHED_IDLE` for the contract | The same test gave 0.1 ms, but any other process could then starve a verifier. |
