# Trade-offs on the transaction path

Each alternative was built as one commit on 9e56f10 and reverted by the next. All ran on the same 28 machines (154 cores) in
three regions, 80 ms apart: 42 collectors, 31 consensus nodes, 7 executors, 108 verifiers, 1,000,000 accounts, `--work 1000`,
`drop` at 6,000 tx/s for 12 s after a 3 s warm-up. Each of three rounds ran every variant once, on a new network, in the order
of the table. Every run sealed all 72,000 transactions. There were no faults and no audits in these runs. The machines got
faster from round to round, and the base ran first in each, so differences under about 30 ms are not established.

| Variant | Commit | p50 (ms) | p99 (ms) | Verifier cores | Executors' pushes (MB/s) |
|---|---|---|---|---|---|
| Base | 9e56f10 | 704, 688, 671 | 820, 827, 815 | 33.5 | 96 |
| Certificate from the cluster alone | 6e76bf2 | 669, 632, 611 | 790, 889, 717 | 33.4 | 96 |
| Draw after a consensus pass | 75c3202 | 823, 817, 773 | 969, 966, 940 | 33.1 | 95 |
| First stage without slack | 7df1ade | 651, 645, 592 | 753, 736, 683 | 26.3 | 74 |
| First stage with a slack of 4 | 6c3f088 | 675, 681, 651 | 778, 800, 993 | 39.8 | 118 |
| Chunks relayed by one verifier | b4d3eaf | 670, 675, 628 | 780, 782, 799 | 33.5 | 29 |
| Chunks of 64 instead of 128 | a flag | 844, 868, 796 | 1,096, 1,030, 989 | 37.9 | 105 |
| `baseline` | fcc692b | 734, 727, 724 | 851, 970, 873 | 33.8 | 96 |
| Base with the early draw and less executor CPU | 4d4f46d | 636, 588, 588 | 877, 836, 719 | 33.6 | 96 |

## Executor signatures before ordering: kept

The median wait is 35-60 ms lower without them, but certification itself is only 4-10 ms faster (77 against 81-87 ms), because
a cluster majority also needs another region. The rest is unexplained; consensus nodes do check 4 signatures fewer per batch,
on machines that were 75% busy. Without executor signatures, about 7 of 40 clusters with a faulty majority can each order a
batch that nobody serves, and every void stalls all seals for seconds (reasoned). That is not worth 50 ms.

## The draw: directly from shares, and now with the Finalize vote

A consensus pass before the draw costs 100-130 ms of median wait. [early-draw.md](early-draw.md) then removed another delay.
The last row is 70-100 ms below the base, more than the 40 ms of the simulator, but it also has
[executor-cpu.md](executor-cpu.md). Its p99 is no better: in its first run one executor was slow (result p99 261 ms), and every
chunk has some verifiers of each executor. Those verifiers asked their own late supplier first, and now ask another executor
(1bc2e55, not measured by itself).

## Slack of the first stage: 2

No slack is the best variant in a healthy network of equal machines: 22% less verifier CPU, and a lower wait because the
machines were less busy. It was rejected by reasoning about the full size. A block there has about 17 chunks and so samples
two thirds of all verifiers. One dead or slow verifier of 546 would then delay most blocks by a reminder and a widening, about
300 ms, until it is demoted, and a faulty one can alternate. A slack of 4 costs 19% more CPU and gained nothing.

## Chunk size: 128

The guess was that half the chunk gives half the verification time. The wait rose by 125-180 ms instead. Twice as many chunks
double the pairings on every consensus node, executor and gateway, and the consensus machines had no room for them. Verifier
CPU rose by 13%, and proofs by 10% because fewer keys share a path. Chunks above 128 were not tried: a batch would take longer
to fill than the 20 ms that a gateway waits.

## Relay through verifiers: not adopted

Relaying cuts the executors' egress to 30% and costs no measurable time inside a region. It was not adopted because a faulty
relay silences the 2 or 3 honest verifiers behind it, and they cannot tell that from a faulty executor. With a third faulty,
nearly every chunk would need a reminder (reasoned; the variant ran without faults). At 25,000 tx/s an executor pushes 57 MB/s,
which its machine carries. Above about 50,000 tx/s the relay should be the executor's own workers, which it already trusts.

## Executing before finalization

[early-execution.md](early-execution.md) has the three variants. On separate machines, `finalized_to_result_quorum` fell from
42 ms to 0.5 ms at the median, and the time from finalization to the seal from 284 to 246 ms.
