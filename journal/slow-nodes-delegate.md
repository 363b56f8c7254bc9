# Slow consensus nodes delegate their views

## Problem

On 900 nodes, arrival to ordered took 290 to 320 ms, against a floor of 193 ([where-the-time-goes](where-the-time-goes.md)). I read the traces of that run again,
with each node's clock corrected. Four nodes' clocks were 47 ms off, which had made their proposals look late.

| At 25,000 tx/s | p50 / p99 (ms) | On the path to the receipt? |
|---|---|---|
| A gateway's oldest transaction waits for its batch | 19 / 51 | Yes. The median is 43 at 3,000 tx/s |
| From the batch's sending to the proposal | 86 / 184 | Yes |
| Between the proposals of consecutive views | 55 / 79 to 96 | Yes. This, and not the skipped views, is why 17 of 20 blocks a second are made |
| The same across one skipped view | 54 to 57 / 148 to 186 | Only if the skip is late |
| From the previous proposal to a quorum of draw shares | 170 / 283 | Yes. It includes the two rows above |
| From the notarization to the finalization | 84 / 114 | No. The draw needs no finalization, and at both rates the median approvals came 60 ms or more after it |

So the median has little to gain, and the tail is what slow leaders cause. A node on a starved machine lags intermittently, and each peer judges it separately:

- If most peers skip it only at their second judgement, the next proposal comes after 145 to 210 ms.
- If 12 to 21 peers skip it, its block is notarized without their Finalize votes. The draw then needs the slowest of the others, and came 40 to 130 ms late.
- If f+1 skip it after it has proposed, it and its children wait for the finalization of a later block, or are abandoned.

## Options

| Option | Status |
|---|---|
| Every leader keeps its turn for 8 views, as [between distant regions](central-leaders.md) | Reasoned. A handover costs nothing here: the interval is the same within a site and between two. A censoring leader would cost 8 views instead of one |
| Peers remember a lag for longer | Reasoned. Any threshold leaves nodes about which the peers disagree |
| A node delegates if its vote has recently followed the notarization | Replayed on the trace: 12 of the 139 views with 8 or more Nullify votes remain. But faulty leaders could make every honest node late, and so get all views |
| **The f nodes that take longest to sign and sync a vote delegate** (c3d390c3) | Replayed: 11 of 139 remain, and 3 of 57 at 3,000 tx/s. Built and chosen |

The replays assume that a delegate is never skipped. One node decides, so there is nothing to disagree about, and its measure depends only on its own processor and disk.
A node whose votes take at most a sixth of the block interval never delegates, so nothing changes on quiet machines with fast disks. Wide networks keep their rule.

At most f nodes are slow or absent, and the delegates are the other n-f. Faulty nodes that claim to be fast therefore lead under half of the views, as they do when f honest
nodes are skipped. If they claim to be slow, nobody else delegates. A slow node keeps one view in 1,024, and all views while a batch may be censored.

## Measured with real processes

Network P with `shared`, `WORK=300`, 21 s at 800 tx/s, three alternating runs with seeds 1 to 3. It has 13 consensus nodes. The last two columns each add one change to the second.
All but the first also have the [fix for late certificates](bugs/late-certificates-cost-no-token.md).

| | Before | Delegation | With a longer hold (0f78ac7c) | With shorter batches (2d8afbd6) |
|---|---|---|---|---|
| Nullified views, for about 310 blocks | 74, 94, 81 | **41, 34, 36** | 63, 23, 38 | 55, 51, 57 |
| Blocks with some Nullify votes | 11, 14, 9 | 15, 12, 12 | 22, 13, 21 | 21, 13, 22 |
| Between proposals, p99 (ms) | 147, 226, 119 | **118, 105, 103** | 125, 115, 101 | 121, 186, 135 |
| Arrival to a quorum of draw shares, p50 | 327, 348, 292 | 307, 316, 297 | 298, 327, 288 | 279, 333, 270 |
| The same, p99 | 743, 740, 456 | 596, 526, 532 | 556, 562, 464 | 469, 608, 502 |
| Proposal to finalization, p50 | 232, 249, 247 | 230, 233, 247 | 230, 245, 251 | 212, 243, 243 |
| The whole wait, p50 | 638, 673, 575 | 585, 587, 584 | 572, 617, 569 | 536, 633, 561 |
| The whole wait, p99 | 1,106, 1,412, 848 | 889, 919, 1,057 | 955, 938, 840 | 795, 957, 885 |
| Votes messages per second | 3,109, 3,132, 3,285 | 3,333, 3,526, 3,268 | 3,064, 3,192, 3,046 | 3,348, 3,189, 3,281 |
| Consensus cores | 3.4, 3.2, 3.4 | 3.5, 3.2, 3.5 | 3.4, 3.3, 3.4 | 3.3, 3.3, 3.5 |

Delegation halves the nullified views and shortens the longest gaps in all three runs. The whole wait was better in two and worse in one, so its gain is not proven. I expected
fewer blocks with some Nullify votes too, and was wrong: here more than f nodes are starved at once. It makes 7% more blocks, with their messages.

In `BenchmarkSlowNodes` (virtual time, one seed), 21 leaders withhold their proposals and 16 honest nodes have slow disks. The p99 went from 829 to 830 ms with syncs of 30 ms, and from 1,569 to 873 with 100 ms.

## Built and removed

- **A Finalize vote waits 60 ms instead of 40** for the next vote. On the trace, 12% instead of 35% would then be sent alone. It saved 8% of the messages and no measurable CPU time.
  In the model of H it delayed the finalization by 10 ms and the median receipt by 4.
- **Small batches wait 20 ms** until a certification takes 100 ms, instead of half of that time. The median was better in two runs and worse in one, and more views were nullified.
  It changes nothing at 25,000 tx/s, where batches are large. On quiet machines at 3,000 tx/s it should save 12 ms of the mean, which is not measured.

## What remains

The 100,000 messages a second are 1.5 from each node to each other for every block, so sending to all nodes cannot go below two thirds of that. Halving them needs votes that are combined within a site.
In an earlier profile at 25,000 tx/s, signature checks of votes, certificates and approvals are 11 to 12% of a node each, and reading from its connections 13%.
