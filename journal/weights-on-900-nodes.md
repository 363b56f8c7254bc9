# Weights and cheaper checks on 900 nodes

## Question

[Weights](weights.md), [cheaper checks](cheaper-checks.md), [signatures in lanes](signature-lanes.md) and [delegation](slow-nodes-delegate.md) were decided on 32 cores, where a block has one chunk.
Only many machines show whether they hold with 17 chunks and 470 checks a block, on real stolen time and mixed processors. So, on network H and beside d3b75baa on the same machines:

- What are the waits at 3,000 and 25,000 tx/s, and what does a check cost?
- At which rate does the p99 pass 1 s, and what is the bottleneck there?

## The run

Commit 41a90a8a ran its four rates on one ledger. It was then stopped, and d3b75baa ran two on the same 90 machines. Each cell is **one run**, with tracing on, so the commits did not alternate.
d3b75baa began with 25,000 tx/s on a cold ledger, whereas 41a90a8a had run 20 s at 3,000 tx/s. Nothing was refused, every receipt matched the independent replay, and both audits of 2% passed.
All machines had AVX-512 IFMA. They lost less time than [in the first run](where-the-time-goes.md). [runs/h-41a90a8a](runs/h-41a90a8a) has the raw results.

| Rate, length | Commit | p50 / p99 (ms) | p99 over the limit of 315 | Checks of a transaction | A check: µs, bytes | Messages a second | Verifiers' stolen time: mean, worst |
|---|---|---|---|---|---|---|---|
| 3,000, 20 s | 41a90a8a | 385 / 470 | 1.5 | 25.7 | 413, 949 | 250,000 | 11%, 55% |
| **25,000, 45 s** | **41a90a8a** | **465 / 591** | **1.9** | 27.6 | 202, 1,118 | 365,000 | 11%, 58% |
| | d3b75baa | 687 / 1,040 | 3.3 | 29.5 | 222, 990 | 390,000 | 13%, 73% |
| 32,000, 25 s | 41a90a8a | 535 / 691 | 2.2 | 28.7 | 187, 1,023 | 374,000 | 11%, 53% |
| 32,000, 20 s | d3b75baa | 730 / 1,006 | 3.2 | 26.2 | 211, 980 | 383,000 | 12%, 53% |
| 40,000, 15 s | 41a90a8a | 986 / 1,290 | 4.1 | 24.2 | 192, 1,055 | 416,000 | 11%, 52% |

The p99 at 25,000 tx/s fell by 43%, and is 1.26 times that at 3,000. The capacity for a p99 of 1 s lies between 32,000 and 40,000 tx/s, and d3b75baa's was at or just below both of its rates.
That is far from twice. The run does not separate the four changes. On 32 cores, weights alone had [a worse tail](weights.md) at moderate load. They stay, because the whole is better here.

## The phases at 25,000 tx/s

The times are milliseconds after the proposal, in the median height of 41a90a8a.

| Phase ends with | Half | 90% | Last | Tail | Half at 40,000 tx/s | Why the last ones are last |
|---|---|---|---|---|---|---|
| Arrival of a gateway's oldest transaction | -93 | -72 | -67 | 5 | -92 | |
| First vote | 46 | 60 | 92 | 32 | 48 | The same few nodes, which a quorum does not await |
| Execution | 60 | 80 | 80 | | 71 | Three of the ten executors, in over half of the heights |
| Draw | 143 | 150 | 150 | | 152 | The same |
| A chunk reaches its verifier | 151 | 165 | 243 | 78 | 166 | |
| **The verifier answers** | **175** | **205** | **413** | **208** | 290 | Slower machines |
| **Every chunk has passed** | **315** | 328 | 328 | | 820 | Waiting for the check that decides the block |
| Seal | 372 | 394 | 423 | 29 | 904 | Waiting for others |
| Receipts | 369 | 376 | 376 | | 896 | |

| The check that decided a block, mean (ms) | Draw to arrival | Queue | Running | Intake and sync | Return |
|---|---|---|---|---|---|
| 25,000 tx/s | 25 | 11 | 44 | 45 | 42 |
| 32,000 tx/s | 35 | 57 | 62 | 44 | 38 |
| 40,000 tx/s | 152 | 329 | 78 | 67 | 38 |

At 25,000 tx/s the queues are gone. Five machines that lost 43 to 58% of their time still decided 56% of the blocks.

| Percent of the cores, at 25,000 and 40,000 tx/s | Computing | In the kernel | Waiting for a disk | Stolen | Idle | Sent by each (MB/s) |
|---|---|---|---|---|---|---|
| Verifier | 38, 57 | 13, 17 | 3, 2 | 11, 11 | 35, 14 | 0.9, 1.3 |
| Worker | 34, 52 | 3, 3 | 0, 0 | 10, 8 | 52, 37 | 4.1, 6.5 |
| Executor | 21, 30 | 27, 28 | 3, 3 | 9, 5 | 40, 35 | 102, 162 |
| Consensus | 20, 21 | 21, 21 | 4, 3 | 11, 14 | 44, 41 | 4.3, 4.7 |
| Collector | 7, 8 | 18, 19 | 4, 4 | 8, 6 | 62, 63 | 8.8, 13.1 |
| Gateway | 11, 17 | 9, 12 | 0, 1 | 8, 11 | 71, 60 | 4.6, 7.1 |

## What stands in the way

**The verifiers' cores bound the rate.** At 40,000 tx/s they are 14% idle. Profiles of ten verifiers at 25,000 tx/s put 56% in the contract, which is 112 µs of a check's 202.
The draw's pairing has 7%, the proof and the trie 6%, Go's scheduler 5% and the signatures 4%. With 21 checks of 150 µs, 50,000 tx/s would need 158 of the 312 cores. These are the next steps, all only reasoned:

- **Fewer checks.** Spare checks and hedges make 28 where 21 would do, even at 32,000 tx/s. That is the largest remaining factor.
- **Fewer, longer chunks at high rates.** At 40,000 tx/s a chunk had only 81 transactions, against 101 at 32,000, so the costs per chunk rose.
- **The deciding check spends 45 ms in the draw's pairing and the sync,** as long as it runs. On a machine that loses half of its time, each hand-over between threads can meet a pause.
- **Bytes and messages are unchanged.** Every approval still goes to ten executors, and every vote to 63 nodes.
- **The other roles' machines are 35 to 63% idle** at 40,000 tx/s, so some of their cores could go to the verifiers.

## The same on 32 cores

Commit 306e36c0 adds the fixes of false backlogs to 41a90a8a. It alternated with d3b75baa on one machine without AVX-512, with `bench/pinned.sh` for 20 s and seeds 1 to 3, and with `bench/costs.sh`.
Nothing was refused, and every history check passed. The host's own contention varied, so the last row gives the seconds for which its cores waited in each run of about 115 s.

| Three runs | d3b75baa | 306e36c0 |
|---|---|---|
| `step`, p99 (ms) | 797, 688, 552 | 690, 550, 557 |
| `shared`, p99 (ms) | 2,337, 2,181, 1,683 | 1,232, 1,911, **2,333** |
| CPU time of a transaction (µs) | 8,117, 7,682, 7,487 | 8,058, 7,235, 7,278 |
| CPU time of a check (µs) | 260, 243, 238 | 247, 227, 227 |
| The host's contention (s) | 231, 55, 2 | 102, 3, 30 |

The p99 on shared cores is 1.8 to 4.2 times that on quiet ones, where 1.25 is the aim. In each pair, the commit with less contention won, so these runs show no gain on shared cores.
