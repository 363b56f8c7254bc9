# Why six regions were slower than their model

## Problem

With 0.1% loss, the [model](drop-day-model.md) of network W had a p99 of 738 ms, and a real run 1,413. I suspected TCP: slow start, small windows
on rarely used connections, and late dials. That was wrong.

## The trace

[Commit c2dba18](runs/w-c2dba18) ran on W's 68 virtual machines at 2,000 tx/s, with a trace and with a send time in every frame. The wait was 1,032 / 1,576 ms
(p50 / p99). The client added nothing to the wait that gateways measured, and the median did not fall in 40 s.

| Median, ms | Model | Real | Real, with larger batches |
|---|---|---|---|
| Oldest arrival to proposal | 167 | 458 | 236 |
| Proposal to notarization | 169 | 216 | 166 |
| Proposal to signed result | 39 | 168 | 91 |
| Proposal to draw | 259 | 387 | 278 |
| Draw to approved | 160 | 245 | 183 |
| Approved to answered | 132 | 111 | 107 |
| Longest wait of a height | 723 | 1,199 | 804 |

The collectors' machines had no idle time: 27% went to user code, 50% to the kernel and 17% to the host. The executors' had 15%. These machines tunnel their traffic,
so a packet cost about 45 µs, and nearly every message is a packet and an acknowledgement. A message to or from those two roles was 10 to 25 ms late at the median, and
one between other roles 2 ms. The model charges 45 µs per message, a third of the real cost.

Most messages belonged to batches. Each gateway closed one every 20 ms, so there were 271 a second, of 7 transactions. With an [assembler](ordering-latency.md) in each of
six sites, a batch takes 16 offers, 102 votes, 47 notices and 10 outcomes.

TCP mattered only for chunks that were pushed to another site. They were 30 / 410 ms late, and were 15% of the pushes while executors lacked CPU time.

## Options

One network [switched between the variants](runs/w-variants) every 10 s, three times each, so that all met the same machines. Each figure covers 7 s.
`variants.patch` there has their code. All rows but the first include the second.

| Variant | p50, ms | p99, ms | Busy share of collectors, executors |
|---|---|---|---|
| Before | 1,075, 1,272, 955 | 1,610, 3,080, 1,331 | 94%, 78% |
| Small batches wait 50 ms, and an executed batch's certificate is not repeated | 729, 734, 727 | 883, 863, 876 | 70%, 81% |
| Blocks every 75 ms | 738, 737, 715 | 932, 897, 870 | 69%, 74% |
| Delayed acknowledgements on the control lane | 704, 735, 740 | 825, 904, 918 | 67%, 77% |
| Both, and small batches wait 75 ms | 688, 714, 717 | 833, 864, 849 | 56%, 69% |
| No announcements of batches | 770, 767, 788 | 905, 905, 1,271 | 67%, 77% |
| `GOMAXPROCS` 1 for collectors and 6 for executors | 711, 701, 812 | 1,185, 852, 1,407 | 66%, 82% |

Delayed acknowledgements saved 5% of the packets, because few links carry more than one message in 40 ms. Fewer assemblers were only reasoned about: they would save a third of the votes,
and take the slack out of the voting quorum.

## Choice

A batch of less than a quarter of a chunk waits for half of the measured certification time, between 20 and 75 ms. That is 20 ms in one site, as before, and 60 to 75 on W. Batches at
network A's full load are larger, and do not wait longer. A constant would have been simpler, but would slow a light load in one site by up to 55 ms for a small saving. The wait also grows
when holders lack CPU time, which relieves them.

[Homes](copies.md) use the same rule. With three copies and 50 ms, collectors were saturated again and the wait was 914 / 1,388 ms, which is why the limit is 75.

In the model the rule moves W from 645 / 751 to 650 / 762 ms, and from 14.5 to 11.5 ms of CPU time per transaction (one seed). The block interval stays, as do announcements.

## A delegate that skipped its own view

Most of the remaining tail came from 12 views in 300 s that timed out without a proposal, all for one reason. Penalties are local, so a [delegate](central-leaders.md) can be alone in
wanting to skip the view that it leads. It then voted Nullify and did not propose. The others waited 0.5 s for their timeout and penalized it, which caused more such differences.

A node no longer judges a view that it leads. If the others skip it, it joins their votes, as a scheduled leader always did. Alternatively, the others could join a leader's
own Nullify vote at once (reasoned). A faulty leader could then send that vote to some nodes and a proposal to the rest, and orphan its successor's blocks without a penalty.

## Results of commit 6668e00

[One set of machines](runs/w-6668e00) ran ccfd265, then this commit with CUBIC, and then the other rows on one traced ledger. Each row is one run at 2,000 tx/s after a
warm-up of 10 s, or 20 s for ccfd265. Operators lost 0.1% of their packets unless noted. No transaction was refused or timed out.

| Run | Seconds | p50, ms | p99, ms | Longest, ms | Target |
|---|---|---|---|---|---|
| ccfd265 | 30 | 902 | 1,175 | 1,305 | |
| CUBIC | 25 | 717 | 844 | 931 | |
| BBR | 60 | 711 | **842** | 986 | p99 900: met |
| Three copies | 25 | 803 | **988** | 1,217 | 1.2 times that p99: met, at 1.17 |
| Singapore silent for 25 s | 50 | 748 | **1,113** | 1,817 | p99 1,500, and no wait above 3,000: met |
| The east, with half of the leaders, silent for 25 s | 50 | 808 | **1,092** | 1,870 | The same: met |
| 1% loss | 25 | 833 | **1,400** | 1,603 | 1.2 times: **missed**, at 1.66 |

All six generators' histories of the traced ledger had no violation. Its audit passed, and executed a tenth of the heights again. The two shorter runs were stopped before their audits ended,
and the run with CUBIC also before two of its six checks.

Each stage's median is now within about 20 ms of the model's, apart from the longer grouping. Collectors are 61% busy and executors 73%, with 84 batches and 19 blocks a second. The host took 1 to 4% of
each role's time, against 10 to 17% for executors and collectors in the first trace. Other machines can therefore be slower: ccfd265 had a p99 of 1,588 ms on another day.

I expected CUBIC to be worse, as it is [on one link](packet-loss.md). The probable reason for the equal result is that chunks stay within a site while executors keep up. It was not run with 1% loss.

**At 1% loss the bottleneck is leader skipping.** A vote that waits for its retransmission is overdue, so its receiver skips the sender's next views. Nodes cast 49 such votes a second, against 1.6 at 0.1%. In 25 s, 51 views were nullified, against none
in 60 s at 0.1%, and none had timed out. A typical second had a p99 of about 1,030 ms, and two episodes with such Nullify votes had 1,500. In one a block was abandoned, and in the other a
finalization took 596 ms instead of 320. The model has 831 ms. Two remedies are untried: to count a vote as overdue only after a further round trip, which would skip a
slow leader later, and the [UDP copies](packet-loss.md#choice) of votes.

## Limits

- A silent region's processes were paused, so their kernels still acknowledged packets. Its clients stayed connected to the other regions. No partition was run.
- The release and ccfd265 did not alternate. Only the variants above did, and they did not include the final rule or the delegate's fix.
- W's regions were not run with network A's machines and load.
