# A leader stays until a quorum replaces it

## Problem

The leader changed with every view, so every faulty node got a turn within 3.2 s. Dead nodes could be skipped, but one that votes and then misbehaves as the leader cannot be told from an honest one
before its turn. In the model, 21 such nodes that began under load cost 21 failures, several of them in a row.

Keeping the rotation away from bad nodes took a penalty table, skipping by Nullify votes, and [two](central-leaders.md) [kinds](slow-nodes-delegate.md) of delegation. On network H with e072ed50:

- A quarter of the views were nullified for as long as an outage lasted.
- After the return, nodes led while their pools were still nearly empty. Blocks had 3, 27, 12, 3 and 25 batches instead of 14 each.
- **Ordering was not the cause of the seal gap of 869 ms.** No two proposals were more than 110 ms apart, and the chunks in flight passed after 1.1 s. The first dead leader's turn came late enough to be skipped.

## Options

| Option | Status |
|---|---|
| Rotate, with a shorter timeout for a proposal | Reasoned. A failure costs 145 ms instead of 230, and there are still 21 |
| Four views for each leader | Reasoned. A third of the transactions still meet a failure |
| The leader of a view follows from the gaps in the chain | Reasoned. It needs no message, but a faulty leader picks its successor by the number of orphans that it sends |
| Terms whose requests are final, as in PBFT | Reasoned. The false suspicions of paused nodes add up, and with f faulty requests each one replaces a leader |
| **Terms that a quorum requests, with requests that can be withdrawn** | Built and chosen |

Safety never depended on who leads, so an election is two unsigned numbers in each Votes message. It needs no nullification, and dead nodes cost nothing once they are passed over. One rating of health serves leaders
and combiners. The price is that a faulty leader orders the batches for up to 256 blocks instead of one. Its share of all blocks is the same, but the others must now check that it orders their work.

## Results

These are from the **model** of network H at 6,000 tx/s for 6 s, where the verifiers are not the limit. The behaviour begins 1 s after the step, in 21 consensus nodes or 93 collectors. Without faults the p99 is 434 ms.
After the change a faulty node is always the leader at that time, which happens in one period of three. The two builds also differ in unrelated commits. Cells are the p99 and the longest seal gap in ms, for seeds 1 to 3 or seed 1.

| | Rotation | Election |
|---|---|---|
| `silent` | 574 / 286 | 531 / 231 |
| `never-lead` | 1,121 / 829, 1,638 / 1,342, 919 / 590 | 510 / 242, 1,004 / 723, 488 / 200 |
| `equivocate` | 1,203 / 910, 846 / 534, 905 / 595 | 486 / 203, 1,119 / 828, 716 / 424 |
| `censor` | 998 / 657, 1,514 / 1,122, 761 / 409 | 655 / 349, 1,536 / 1,240, 822 / 519 |
| `delay`, by 120 and by 95 ms | 629 / 270 | 620 / 341 |
| `late-batches` | 598 / 127 | 600 / 144 |
| `nullify` | 555 / 254 | 442 / 120 |
| Collectors: `announce` | 659 / 385 | 674 / 326 |
| Collectors: `mute-assembler` | 513 / 607 | 512 / 165 |
| Noisy machines, a tenth of them slow | 596 / 291, 528 / 213, 447 / 104 | 450 / 84, 611 / 246, 475 / 146 |
| Network W with 0.1% loss; a region cut off | 765 / 104; 1,013 / 88 | 760 / 63; 1,002 / 117 |

The median with `never-lead` fell from about 495 to 358 ms, because the failures end. With `late-batches` it rose from 397 to 506, because that leader stays.

**Byzantine nodes still cost more than dead ones.** Each successor is faulty with probability 1/3 and costs another 200 to 400 ms, and seed 2 has three in a row.

**The outage did not improve.** With the leader among the dead, the next proposal comes after 210 ms, or 270 if the successor has died too. But the p99 of five seeds was 1,039 to 1,194 ms, against 897 to 1,133 with the rotation.
In both, the chunks in flight at the onset decide it. They passed 100 to 250 ms later after the change, also while the leader survived, and I did not find why.

**Real processes:** network P with `outage,steal=true` for 15 s, three alternating runs with seeds 1 to 3, badb2c8e against the same commit with only these changes. The candidate's outage always includes the leader. Both were overloaded
from the onset on, and **the election was worse in all three.** The cause is not traced. The host's contention was 1 to 5 s, and every audit and history check passed.

| | Rotation | Election |
|---|---|---|
| p99 (ms) | 7,463, 6,517, 6,447 | 24% refused, 7,008, 8,511 |
| Longest seal gap (ms) | 2,985, 1,250, 1,475 | 4,826, 1,937, 2,646 |
| Worst p99 of the first four seconds (ms) | 1,509, 629, 758 | 928, 733, 675 |

## What failed

- **Lagging by the median time of the peers' last messages.** In an idle network the last third of each round counted as lagging. Those requests were not withdrawn either, so two of four nodes never led.
- **That exposed a dependence on the rotation.** After a crash of all nodes, a seal may reach the others only in a block of a node that has it. A node now claims its sealed height, and is preferred once 24 blocks have omitted that seal.
- **Dropping a proposal of any node but the leader.** The nodes see a change at different times, so two sites fetched the old leader's last block, for 140 ms. Such a proposal is now kept. That took `censor` in seed 1 from 805 to 716 ms.
- **Judging a leader by notarizations alone** (reasoned). It could make one honest node sign Nullify in each view, and so prevent every finalization.

A model that had not written the election found these, and each has a test in the simulator:

- **Passing over candidates without a bound.** Once sealing had paused for 24 blocks, two faulty nodes claimed a seal alternately. Each was elected and passed over before its timeout, and nothing was ordered
  in 7,000 terms. From term n on, only absence counts now. Penalizing such a candidate instead (reasoned) lets honest ones displace the f penalties.
- **Checking for late work only with all blocks.** A leader that sent one of 31 nodes no proposal censored for its whole period, 5.65 s instead of 0.6 s, because that node's request was needed. A missing block is now a reason to blame.
- **Penalizing every resignation.** A slow node that had recovered did not lead for 4,096 views.
- **Passing over slow and remote nodes in every period.** They never led. One now gets a block in 1,024 views, as under the rotation. The cost of that handover is not measured.

The check for late batches still pauses while more are due than fit a block. In the simulator, a leader that ordered one batch in each block stayed for 0.55 s up to 128,000 tx/s, and for 1.8 s at 205,000.

## A resignation is final

On 900 real nodes without a fault, two honest leaders proposed view 303 within 6 ms, and sealing paused for 675 ms. Node 30 had resigned after view 301 and entered its successor's term. Its term then fell again, which
reset its claim, so it proposed twice more. Other nodes recognized a resignation only while the leader claimed the same term, and could withdraw their requests afterwards. That these withdrawals lowered the term is inferred, because the trace omits them.

Each node now remembers the terms whose leader has resigned. That leader never proposes there again, and no node that saw the resignation withdraws its request. This needs no message or wait, and changes no rule for signing.
Two deterministic tests failed before, one for each half. The effect on real nodes is **not measured**.

## A request holds the vote

A leader that was replaced without resigning could still propose the same view as its successor. Its proposal and the requests each take one delay, so they cross often. On network H with 3c97040c, under overload,
two leaders proposed view 2643 within 12 ms. Three views were nullified, and the successor was blamed and replaced too.

A node that requests a successor now holds the leader's new proposals until one is attested or a round trip has passed. A successor that has such a proposal extends it. One that lacks it has received a quorum's requests
first, so those nodes have normally not voted. This adds no message, changes no rule for signing, and does nothing while no node requests a change.

**Measured in the simulator,** with 16 honest nodes in three sites, the leader paused for 60 to 260 ms in steps of 10, and three seeds:

| Of 63 runs | Before | After |
|---|---|---|
| Split views | 8 | 0 |
| More than one change of the leader | 21 | 1 |
| Longest gap between finalized blocks (ms) | 361 | 223 |
| The same for pauses of 80 to 130 ms without a split | 117 to 217 | 191 to 223 |

The last row is the price: the paused leader's block no longer counts before the change. In the **model** of network H at 3,000 tx/s, the longest seal gaps in ms were:

| | Before | Only the hold | With the extension |
|---|---|---|---|
| `pauses`, seeds 1 to 3 | 204, 209, 138 | 115, 208, 144 | 115, 208, 144 |
| `censor`, seeds 1 to 3 | 343, 1,011, 319 | 333, 1,018, 817 | 382, 1,018, 706 |
| `never-lead` and `equivocate`, seed 2 | 713, 716 | 713, 664 | 713, 664 |
| `leader-outage`, seed 1 | 577 | 577 | 577 |

In seed 3 of `censor`, the first leader is no longer passed over at the launch, so two censors lead in a row instead of one. Without the extension, their honest successor proposed beside a block that became attested, by the times of the votes through f faulty nodes and one late requester.
Holding the last proposal of a leader that has resigned was tried too. Two tests of slow nodes then found a healthy node that never led, so that proposal is not held.

The first version also held for as long as a request lasted. The only node with a decision blames every leader, so it never voted in time, counted as lagging and never led. `TestRestoredDisksForgetNoSealedKeep` found that.
A request now holds only for its first round trip or while more than f nodes share it, and a Finalize vote suffices against lagging. The model's figures precede this change. The effect on real nodes is **not measured**.

**Faulty successors and the outage are unchanged.** A successor needs one round trip for its first proposal and the requests one more delay, so a shorter timeout would replace honest ones. Preferring nodes that have led well
gains nothing against those that begin to misbehave later (both reasoned). In the outage of that run on network H, finalization paused for about 220 ms. The seal gap of 440 ms was at a height that had been finalized before the successor's first proposal.

## An author's disk

A certificate needs no particular holder, so I expected a slow sync to cost at most one more wide-area delay. But a store blocks writes for a few syncs whenever it replaces its log, and holders wrote on their event loop. A writer
in the background of each holder was replaced by a queue in the host, which serves every store. That this caused the author's stall of a second on network H is read from the code and **not measured**. In the latest run most late batches came from authors on two of the nine machines, and that cause remains.

## False announcements

A leader now anticipates only the batches of authors with a recently ordered one, and none for 1,024 blocks after a view has failed for a certificate. Collectors can still fail one view in that time, and add 35 ms by ending anticipation.

## An abstaining node counts as absent for a finalization

A model tester emptied up to f disks during crashes. In 5 of 519 simulated rounds, ordering resumed after 4.7 to 5.5 s. In the round that was traced, one node had timed out and signed Nullify for the whole lookahead. The emptied node could sign neither
Finalize nor Nullify there, but was not absent, so the others did not join, and notarized 12 idle blocks without a finalization. `lacksFinalizers` now counts it. All rounds of those seeds then took at most 2.6 s.
