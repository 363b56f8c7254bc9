# One seal proves every earlier height

## Problem

A clone of a network has its keys, so a valid seal does not show that a block is of this ledger. Nodes kept sets of linked and forked heights, and
[guessed in four cases](bugs/fork-accepted-without-an-own-copy.md). Clients checked one signature for each height of a page, and could not tell that those heights were of one chain.

## The commitment

From rules version 6 on, `ChainState` holds the peaks of a Merkle tree whose leaf h-1 is the result ID of height h, up to `SealedHeight`. The options were reasoned.

| Option | Fault |
|---|---|
| A field of the result header | Installed clients decode receipts strictly. |
| An entry of the state | An empty block has no chunk that could write it. |
| A tree of block IDs | A block ID does not bind the state root or the voids. |
| Leaves only for the seals that blocks include | Voters need nothing new, but a prover must know which heights those are, and result headers do not say. |
| Voters take skipped results from their own records | A voter that lags in sealing would delay ordering. |
| Only the root in the header | It saves about 560 B, but the peaks become state that each restore, skip, recovery and new member must obtain. |
| **The peaks in the header, and skipped results in the proposal** (chosen) | 40 B for each one bit of the height. |

Each header is then a complete frontier, so epochs, snapshots and recoveries carry nothing new. A block skips at most 64 results, and a leader that is further
ahead includes an earlier seal. A voter also compares the seal's block with its own chain, because a clone's seal would stay in the tree.
I overlooked that a node also votes for a fetched block with f+1 votes, which has no proposal. It takes those peaks on the same trust as the certificates.

Installed clients decode block headers strictly too, so the peaks are encoded as voids. That costs 40 B for 32, and 192 of the 4,096 voids.

A transition has no space for the results between its block's `SealedHeight` and its own. New members lack their records, and draining the pipeline first
would add a wait to each change. Those few leaves are zero, and a proof reaches them by parent IDs, as it does the heights above `SealedHeight`. The leaves before the activation are zero too.
I assumed that they are always few. A model tester stopped the verifiers and approved a change 16 minutes later. Over 4,096 leaves were then zero, which no proof can hold,
so the histories with a row among the first of them failed for good. A block may therefore end an epoch only within 1,024 heights of its `SealedHeight`. The change waits for those seals anyway.
An all-zero subtree hashes to zero, so that padding is logarithmic. That and multiproofs are why the tree is not `sumdb/tlog`, whose shape and inner hashes it has.

## What a node keeps

The accumulator does not cover the heights before the activation, so nodes need parent IDs anyway. They use nothing else: the store `ancestry` has every result header,
and each read of an archive and each fetched block is compared with it. The options were reasoned.

| Option | Fault |
|---|---|
| One hash per segment | Each read must hash the whole segment, or needs a further object that can be lost and must be repaired. |
| Result IDs only, 32 B | Peers cannot prove those from before the activation. There would be two mechanisms. |
| **All headers** (chosen) | About 170 B per height with its subtrees: 300 MB a day at 20 blocks/s, beside 86 GB of blocks at 3,000 tx/s. |

Headers outlive a lost segment, and a new node gets them from peers without reading the archive. An upgraded node must read its archive once, unless a peer is ahead.
Counting the earlier linked heights as proven would have avoided that, and kept their guesses. Heights below a segment that was lost before the upgrade are now unusable down to the previous epoch.

The journal had argued that refusing an unproven archive could halt a network for good. It cannot: the network needs every height up to its seal, and those heights prove the archive.

A segment keeps its plain name unless a clone has taken that. Naming all segments by result ID would have changed the layout for everybody, and a listing could not be read before the trace.

My first tracer read 1,024 headers and then checked them. The archive refuses unproven heights, so it advanced by one height a second. A test of the upgrade showed that.

## Cost

Measured with Go benchmarks on a shared machine, in one run each. The last row is from a test that was not kept.

| | |
|---|---|
| A header at the age of a year, with 15 peaks | 608 B more. It goes to consensus nodes, executors and gateways, beside about 190 kB of transactions at 25,000 tx/s. |
| A voter, per block | 5 µs, and about 140 B for each skipped result |
| An executor or gateway, per height, with the store in memory | 4.5 µs |
| A proof of 1 and of 100 heights among a million | 1.4 and 57 kB, verified in 7 and 250 µs |
| Building a proof of 100 heights among 100,000, in memory | 2.3 ms |
| A Pebble store of a million heights, at a load average of 224 | 170 B per height. A commit takes 17 µs, a traced header 5 µs, and a proof of 100 heights 14 to 19 ms. |

## Limits

A node takes its newest seals from consensus nodes, and no later seal can prove those. [The follower](follower-lineage.md) compares them with its own chain, or asks f+1 nodes.

The bound on omitted heights is for one epoch. A page with rows at the start of four such ranges of full length exceeds a proof again (from reading), and needs a smaller limit.
