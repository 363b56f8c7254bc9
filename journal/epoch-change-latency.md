# The wait during a change of epoch

## Problem

On network H at 25,000 tx/s, a resharing among the same members gave seconds with a p99 of 2,210, 1,822 and 904 ms, against a healthy 522. The longest gap between seals was only 330 ms.
The aim is twice the healthy p99.

## Where the time went

One traced run of 900 nodes with 16.9 million state entries. Times are in ms from the proposal of the epoch's last block. The oldest transaction that missed the epoch arrived at -123.

| Step | Half | 90% | Last | Limit | Waits for |
|---|---|---|---|---|---|
| The last block with batches is sealed | 240 | | | 230 | The ordinary pipeline |
| Executors sync it, and the last block is sealed | 324 | | | 310 | One sync and two delays |
| Consensus nodes enter | 354 | 376 | 467 | 325 | A check of 11 ms, and the save |
| Executors enter | 367 | 377 | 399 | 325 | The same. Restoring the state took 7 ms |
| Gateways enter | 374 | 385 | 387 | 325 | The same |
| Verifiers enter | 415 | 436 | 491 | 365 | f+1 executors, one of them distant |
| Consensus nodes have rejoined | 450 | 470 | 632 | 405 | One round trip |
| **Collectors enter** | **548** | **724** | **899** | 365 | 31 share 8 cores and a disk, and each used about 32 ms of CPU time |
| The first batch is proposed | 672 | | | 450 | A certificate, from a cluster with new connections |
| **The backlog is proposed** | about **1,200** | | **1,700** | 770 | The refunds of the first batches |
| Its receipts arrive | about 1,760 | | 2,300 | 1,050 | Verifiers, after a burst of 15,000 transactions in three blocks |

**The limit** counts delays of 40 ms, one check of the transition, and a capacity of 50,000 tx/s for the backlog. The first batch can be proposed at 450, and its receipts take 280 more, so the oldest transaction waits **about 850 ms**.
If the backlog keeps its order, no later one waits longer. TCP and TLS add 160 ms at an author whose new cluster has no majority in its site, which is two in three.

There was no wait for a timer. The losses were:

1. **Credit.** Every balance restarted at 0, so a gateway could borrow 223 transactions from each author: 9,000 in all, for a backlog of 15,000 and more. The rest waited a whole pipeline for refunds, and then came as one burst.
2. **Authors.** Gateways chose new ones. [They once kept them](arrival-to-draw.md#an-epoch-change), and commit 397838d0 lost that without a failing test.
3. **Order.** Refused transactions returned to the front of the queue in the order of their refusals. Transactions from before the change were still being proposed at 1,230.
4. **The transition** reached collectors after 546 verifiers, and after two saves in a row. Executors hold different evidence for it, and a node verified each variant that arrived during its first check.
5. **The hold** for [copies](copies.md) restarted at 0 just as all gateways routed their copies again.

## Options

The model of network H now has the scenario `epoch`. It has no handshakes, and saves take no time. The figures are the worst second's p99 for seeds 1 and 2, where a healthy one has about 410 ms. Each row adds to those chosen above it.

| Option | p99 | |
|---|---|---|
| Before | 1,577, 1,627 | |
| Savings carry over | 1,450 (seed 1) | Chosen. New authors have none |
| Gateways keep their authors and the hold, with a window of 8 requests | 1,354, 1,427 | Chosen |
| A window of 4, or of 2 | 1,300, 1,300; 1,258, 1,314 | |
| The transition is passed on before the save, to collectors first (window of 4) | 1,215, 1,337 | Chosen |
| A leader's budget of 80 or 50 ms instead of 150 for the first blocks (window of 4) | 1,317, 1,349; 1,535, 1,432 | Worse: the leader defers the busiest authors, which have the oldest batches |
| A window of 2 | 1,235, 1,281 | |
| **A window of 1** | **1,111, 1,148** | Chosen. The leader's equal shares then follow the order of arrival |
| No author waits for handshakes | 1,182, 1,125 | The bound for any way to connect in advance |

I expected a large window to be best, because it certifies the backlog in one round. But the pipeline needs 300 ms for it anyway, so only the order matters.

With up to 8 copies of each transaction, the model refused 368 before and none after, with a p99 of 1,231 ms. Over 21 seeds, the worst second has 1,042 to 1,256 ms (`TestBacklogOfAnEpochChangeKeepsItsOrder`).
The single check of each result has no measurement of its own.

These were only reasoned about:

| Option | Why not |
|---|---|
| Authors connect to all collectors before the change | 16,800 handshakes, and connections that never close, for no gain in the model |
| Carry debts over too | An author without savings would stay in debt for the batches that the epoch's end voided |
| Carry over the verifiers' weights, the leader's health and the speculative runs | No verifier was demoted before the change, no view failed, and the first blocks executed in 10 to 20 ms |
| Skip the rejoin | Its launch vote reveals a lost disk (I4), and it overlaps the certification |
| Skip the subgroup checks of 64 share keys, which with their decompression take 6.5 of the 11 ms | Every node would rely on the approving quorum for them |

## Real processes

55 nodes under `bench/wan`, with real handshakes at 80 ms, 2,000 tx/s, the least debt limit, and their directories in memory. A healthy second has a p99 of about 355 ms.
In three alternating runs the worst second had **988, 1,030 and 921 ms before, and 781, 764 and 746 after**, with no refusal. Six earlier runs with more nodes and load were discarded, because other work saturated the machine during five of them.

With the collectors and gateways of this version and the other roles of 832d8504, or the reverse, a change caused no refusal and the audit passed. Old executors refuse the offers beyond the debt limit, which the authors repeat.

## On 900 nodes

One run, which also had other changes to admission and execution. The seconds had a p99 of **1,418 and 920 ms**, against a healthy 483, and nothing was refused.

| Step | Half | 90% | Last | Half, before |
|---|---|---|---|---|
| The last block is sealed | 310 | | | 324 |
| Verifiers enter | 383 | 395 | 409 | 415 |
| Collectors enter, of which the save takes 10, 26 and 43 | 424 | 540 | 554 | 548 |
| The first batch is proposed | 501 | | | 672 |
| The backlog is proposed | about 700 | | 910 | about 1,200 |
| Its receipts arrive | about 1,270 | | 1,490 | about 1,760 |

## What stands in the way

The worst second is at 2.9 times the healthy p99, so **the aim is missed.** The limit is 1.8 times.

- For 575 ms no batch can be ordered: the new clusters derive from the last seal, and that follows the seal of every earlier block. Only two committees that run at once would remove that, which [epochs](epochs.md) rejected.
  The transactions of the first three blocks with batches waited up to 860, 925 and 1,040 ms.
- Some of the oldest requests took 200 to 320 ms from their gateway to a block, and so missed those three. The likely causes are the last tenth of the collectors and the handshakes, which the trace does not separate.
- Those requests were in the next two blocks, which had 85 batches. Their chunks passed 350 and 410 ms after the draw, against 90 for an ordinary block. Smaller blocks help only if the leader knows the age of a batch's transactions.
