# Longer chunks and pruned batches

## Problem

[On 900 nodes](weights-on-900-nodes.md) a chunk had 77 to 101 transactions, and only 81 at 40,000 tx/s. A *cycle* is the chunks whose samples are disjoint, 17 to 21 there. A block
of over 128 transactions for each of them took two cycles, so every verifier paid the fixed cost of a check twice. That cost was about 6 ms. A check also had 1,106 bytes for each transaction.

## The number of chunks (model)

**The guess was that light work should have a few long chunks. That is wrong:** the draw then loads the machines unevenly, and a block waits for the busiest.
A throwaway model shared 8 cores among each machine's verifiers, with a block every 65 ms, 23 checks of each chunk, and an eighth of the machines at 55% speed.
Cells are the median and p99 of the milliseconds from a block's pushes to its last answer.

| Network, rate | 3 chunks | 5 | 9 | 13 | **One cycle** | Two cycles |
|---|---|---|---|---|---|---|
| H, 25,000 | 67, 105 | 56, 80 | 46, 61 | 42, 57 | **40, 52** | 52, 67 |
| H, 40,000 | 113, 234 | 84, 156 | 68, 102 | 60, 84 | **55, 74** | 72, 130 |
| H, 55,000 | 268, 646 | 182, 469 | 112, 261 | 92, 214 | **80, 160** | Overloaded |
| A, 25,000 | 246, 501 | 157, 316 | 94, 188 | 85, 122 | **62, 84** | 80, 112 |
| A, 40,000 | 1,004, 2,283 | 696, 1,560 | 402, 942 | 264, 603 | **186, 363** | 334, 703 |
| H without contract work, 100,000 | 60, 91 | 50, 69 | 40, 54 | 37, 51 | **36, 48** | 49, 62 |

Half the fixed cost gave the same winner. From 12,000 tx/s on, thirteen chunks won only at 65,000 on H, where one cycle was just overloaded. So the count does not depend on the work, and only the
greatest length changes. Blocks of up to one old cycle are cut as before, so **25,000 tx/s gains little.**

## The greatest length (reasoned)

With 256, one cycle holds 4,400 to 5,400 transactions, or about 70,000 tx/s. 512 would save a further 2 to 4% of the verifiers' time at 60,000 tx/s, in the largest blocks. But the limit on a chunk's
data must grow with its length, and 32 MiB would fill the queue of a verifier or of challenges with one message. It is now 16 MiB.

| What assumed 128 | Now |
|---|---|
| The congestion limit and costly runs | They apply to each half of a longer chunk. Those *sections* are the chunks of the second cycle, so a contended key's rate and the longest chain stay as they were |
| The 128 keys of resale records | They stay, and a block with many resales gets short chunks. See below |
| Locations in the archive's index | The index's high bits are at the top of the number, so stored segments keep their meaning |
| The marker of a trim, which is also the first byte of 255 | A list of over 128 batches always has its trim |
| Released decoders of whole blocks | **They fail.** Receipts keep their format, and trade one hash of the chunk's path for one of the outcome's |

Keeping chunks of 128 and checking two as one would have kept those decoders, except for their check of approvals. It needs a second kind of index in every message of verification, and shares no proof hashing.

## Resales and released clients (measured)

A released client takes a resale's amounts from whatever the chunk has written to the key `number/2 % 128`. A model tester sent 700 resales at once to an upgraded network,
with the Go client of `d3b75baa`, and read them back. Each design had one run.

| A chunk's records beyond 128 | What the released client did |
|---|---|
| Use further keys (`2636f085`) | Its event stream retried without end. Given another record of the chunk, it reported 188 of 188 wrong sales as proven |
| The same, with numbers that lead it to an unwritten key | No wrong sale, but the same retries. Not committed |
| Share a key with an earlier record (`dfd3a351`) | 632 of 700 sales silently lacked amounts. A stream of earnings retried without end, and a seller's history failed |
| **Do not occur** | Every event, amount and history was right, also in the released SDK |

So a batch's header counts the operations that may write such a record. If the batches of any long chunk have over 128, the whole block is cut into chunks of one section.
That block loses the gain of long chunks, and a drop, with few resales, keeps it. Nobody verifies the count. A collector that overstates it shortens the chunks of its blocks.
If it understates it, the operations beyond 128 are `congested`. That limit alone, without the count, would have skipped half of a rush of resales at each attempt (reasoned).

## Bytes (measured)

A batch now commits to a Merkle tree, and a chunk has a range proof of each batch that it cuts. Cutting only between batches would save as much, but lose [equal chunks](equal-chunks.md).
A verifier can no longer check the `ByteCount` of a cut batch. Its holders do, so only colluding executors could understate it, and that changes no outcome.

These are bytes for each transaction, with 6,000,000 accounts, uniform senders, 85% purchases and batches of 92:

| Block | Design | Chunk length | Sibling hashes | Branch headers | Leaves | Own transactions | Rest of the batches | Total |
|---|---|---|---|---|---|---|---|---|
| 1,617 | Before | 77 | 566 | 23 | 57 | 134 | 153 | 933 |
| | Pruned batches | 77 | 566 | 23 | 57 | 134 | 5 | 785 |
| 4,000 | Before | 95 | 557 | 22 | 56 | 134 | 127 | 896 |
| | Both changes | 190 | 516 | 21 | 55 | 134 | 2 | 728 |

The 173 further bytes on 900 nodes were not broken down. By the workload's mix, about 110 are the paths of items and sellers, and 9 the ticket. The rest should be the nonces and counters of returning players.

**The target of 500 is missed.** The siblings alone exceed it. These options remain, all reasoned:

| Option | Bytes saved | Why not |
|---|---|---|
| Omit the sender's key from its leaf, and pack the branch headers | 47 | It needs a second proof format. Every executor would convert each proof, which costs about what sending less saves |
| Check the state's update by key range, apart from the execution | About 50 | Paths get 4.4 hashes shorter with 21 ranges, or 160 bytes. But both checks need each key's old value, and one its new value, about 110. A verifier would also pay two fixed costs again |

## Real processes (measured)

`bench/costs.sh --block-interval-ms 250 --duration 10s` has 76 verifiers and blocks of two old cycles. On a busy machine without contract work, pruned batches alone took a check from 899 to 759 bytes, in one run each.
Longer chunks alone gave these results on 32 quiet cores, in three alternating pairs with `--work 1000`. The host was contended in the first run.

| Greatest length | Mean length | A check (µs) | A check (bytes) | Verifiers' messages a second | All executors' CPU per transaction (µs) | p99 (ms) |
|---|---|---|---|---|---|---|
| 128 | 101 | 208, 198, 198 | 742, 735, 736 | 1,033, 960, 944 | 975, 928, 935 | 488, 473, 477 |
| 256 | 201 | 187, 189, 192 | 687, 690, 687 | 601, 601, 609 | 869, 887, 906 | 466, 469, 473 |

That is 9 µs, so the fixed cost was only 2 ms there. It has not been measured on 900 nodes.

## What remains in a check

Without contract work, a profile of `VerifyChunk` had 47 µs for each transaction: 14 for signatures, 10 for the transition, 8 for the new root, 6 for opening the proof and 4 for the other hashes.
Planning up to 64 runs at once instead of 22 should have saved wake-ups. With cold caches and `--work 1000`, the CPU time went from 155, 147 and 151 µs to 156, 148 and 150.
A chunk of 256 took 19.6, 18.3 and 18.8 ms instead of 19.8, 20.2 and 20.6. A chunk could then waste three times as many runs, so the change was dropped.
Eight threads make a check only twice as fast as one, probably because the signatures, the planning and the new root are serial.
