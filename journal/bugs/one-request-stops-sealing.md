# One request stops sealing for a minute

**Found by** a model tester on commit 832d8504. One account sent 16 atomic transactions whose last step fails, and 64 invalid `create_drop` with
8 inputs each. For 128 fees, every executor spent 18 to 33 CPU seconds on one core, and another account's payment took 35 to 74 s.

## Causes and fixes

None of the fixes changes an outcome, so they protect a network under any rules.

| Cause | Fix |
|---|---|
| `planHedge` tried every combination of an operation's inputs, 62,208 of them, in each plan, and scanned 128 earlier positions at each inner node. | A run is valid if it is valid for each input alone. The search tests each value once, and keeps one combination for each set of valid runs. The plan collects written values as it goes. An operation gets 12 searches. |
| A failed atomic transaction also reverted `unchangedCount`, so the lookahead never learned that a key's writers fail. Each step also counted as a stall, which started the hedges. | The failure counts like that of a plain operation. An atomic transaction is one writer, unresolved until its last step, and one stall. |
| Nothing bounded the reruns after wrong guesses, and each paid for a longer plan. | A block may waste 2 runs for each position and 2 for each committed one. An operation keeps 8 runs. |

No block of the marketplace was found that reaches the budget of guesses. A test application does, with 33 runs for each slot without it, and 6 with it.

**What failed.** A search that returned at the first input without a valid run chose other hedges, and took 98 rounds instead of 77 in
`TestHedgingBoundsRoundsPerBlock`. The final one returns what the enumeration did. Restoring `unchangedCount` alone left 5 runs for each
step, because a transaction's own first write reset the count, and its second step then waited for all earlier transactions.
A cap on each operation's guesses was only reasoned about: it would make the bids of a busy auction serial.

## The costliest blocks

`BenchmarkCostlyBlocks`: 32,768 slots with the default work on 32 idle cores, three runs alternating with 832d8504. CPU time includes speculation.
Runs of 832d8504 ended after 100 s, so they reached only some patterns, and the two with invalid operations were left out.

| Block | 832d8504 | Now | CPU for one fee, against a purchase |
|---|---|---|---|
| Plain purchases | 0.25, 0.32 s | 0.20 to 0.26 s | 1 (0.62 to 0.67 ms) |
| Failing atomic transactions on one set | 95 s, 31,762 rounds | 1.2 to 1.3 s, 84 to 95 rounds | 1.0 |
| The tester's request, repeated | Not run | 0.7 to 0.9 s | 0.9 |
| Readers of a price that each plan changes | 0.9 s | 0.8 s | 1.7 |
| A chain of failures beside invalid operations | Not run | 2.6 to 3.0 s | 2.5 |
| A chain of failures | 5.4 s | **3.0 to 3.4 s** | **2.9** |

The aim of 10 times a purchase is met, and that of 2 s is missed: a chain of failures needs 3 runs for each slot. Such a block costs 32,768 fees.
`BenchmarkSearchForCostlyBlocks` mutated patterns over all operations 12,000 times, and reached 2.7 runs and 126 plan steps for each slot, which the patterns above about match.
The bound is on work, and the search found no serial chain. The next section has one.

## Failing transactions on sliding sets

A second model tester let each failing atomic transaction share a set only with the next. No key then had enough failed writers to raise its limit, and hedges cannot guess
what a transaction's own earlier steps write. 4,096 fees took 1,637 rounds on real processes.

Steps now assume that unresolved transactions fail, once any atomic transaction with a chain has failed in the block. The tester's script takes 181 rounds, and 1 run for each slot instead of 3.5.
Assuming that only in hedged sections gave 442 rounds and 3.6 runs, because each small block had to stall five times first. The test is `TestFailingAtomicTransactionsOnSlidingSetsRunAtOnce`.

## Further serial blocks

A search over such patterns then found a true chain, in which each atomic transaction succeeds only because an earlier one has failed. After its fix, a model ran `BenchmarkSearchForCostlyBlocks/rounds` and found two more.
None of the fixes changes an outcome.

| Block | Cause | Fix | Rounds for each slot in the simulator |
|---|---|---|---|
| Chain of atomic failures | Its steps have distinct keys, so no failure counted as that of a chain, and every step waited for its writers. | Any failed atomic transaction starts the assumption that unresolved ones fail. | 0.22 to 0.014 |
| Early failures: `reveal_packs` without a pack | A run that failed before it accessed its key did not raise `unchangedCount`, because the journal would add the key to the proof. A seal check gets no hedge. | The commit raises the count outside the journal. | 0.25 to 0.002 |
| Rare writes: `add_limited_key` with new limits once in 64 | A success without the write did not raise that count either. | The same. | 0.40 to 0.05 |

`BenchmarkCostlyBlocks`, 32,768 slots, three runs each. Those on 12 cores alternated, and other cores of the machine were busy:

| Block | Before, 12 cores | After, 12 cores | After, 24 cores | Runs for each slot |
|---|---|---|---|---|
| Plain purchases | 0.19 to 0.27 s | 0.21 to 0.22 s | Not run | 1 |
| Chain of atomic failures | 4.8, 4.9 and 11.3 s | 3.8 to 4.8 s | 2.2 to 2.3 s | 3.0 to 2.5 |
| Early failures | 4.7 to 4.8 s | 0.4 to 0.7 s | 0.25 s | 0.25 |
| Rare writes | 19, 19 and 37 s | 10.9 to 13.7 s | **8.3 to 8.6 s** | 6.0 |
| Chain of failures | Unchanged | 4.2 s (one run) | **3.2 s** | 3.0 |

On real threads the atomic chain was not serial, because hedges started there. Its gain is that of fewer runs.

**Cost.** After a failed atomic transaction, two carts for each listing take 1.23 runs for each slot instead of 1.

**Open.** The aim of 2 s is missed by the last two rows. Rare writes start the hedges, which then spend the whole budget of guesses on stale values: without hedges that block has 2.3 runs for each slot.
`TestRareWritesOfOneKeyCauseFewRuns` is its expected failure.

| Tried | Result |
|---|---|
| No hedge beyond the 8th operation of a plan on a key with two written values | 2.3 runs for that block, but 5.6 runs and 0.15 rounds for a variant from the search, with a second `add_limited_key` between the repeats. Not kept. |
| A writer limit of 1 + `unchangedCount` | 5.9 runs |
| Hedging after any failed atomic transaction | 0.009 rounds for the atomic chain, but 2.9 runs |
| No long plan while many runs are in flight | Up to half of the plan steps, and no measurable time on 12 cores |

Letting a failed atomic transaction add depth needs new rules, and would let 4 fees congest an item without paying its price (reasoned).

## Related suspicions

- **The largest chunk.** The most writes of any operation in `TestEveryOperationHasBoundedChunkData` are 26, for an auction with 8 payees. A sponsor and a nonce's overflow add at most 10, and the decoder allows 44.
- **Trie paths that chosen IDs deepen** (calculated, not run). 64 drops give one ID a path of 2.1 kB. A `deliver_pack` with 8 such editions has about 20 kB of chunk data, or 30 times a purchase, and stays below
  the 64 kB that a chunk allows for each slot. Only hashed keys would remove that, which needs a migration of the whole state.
- **A batch's unverified count of log records** (read, not run). An overstated count halves its block's chunks, and an understated one makes resales `congested`, which clients resubmit.

**Tests.** `execution.TestCostlyBlocksHaveBoundedWork`, `TestFailingAtomicTransactionsRunAtOnce`, `TestChainOfAtomicFailuresRunsInParallel`, `TestOperationsThatOmitTheirWriteRunInParallel`, `TestWrongGuessesHaveBoundedWork` and `TestRandomBlocksHaveBoundedWork`
count runs and plan steps. The tester's script now passes.
