# The full-size runs

All runs have 900 operator nodes, 6,000,000 accounts and `--work 5000`, on 8-core machines. `docs/performance.md` describes
the machines and has the final figures. This entry has every full-size run in order, the failed ones included.

## Roofline before the first run

The contract takes 620 µs on these machines, against 480 µs on the development machine. With about 110 µs for signatures,
proofs and pairings, 26 verifications of 25,000 tx/s need 480 cores, and each executor 17. Verifiers receive 850 bytes per
transaction, so each executor sends 57 MB/s. The path had 11.6 wide-area delays, or 465 ms. The first plan gave the verifiers
576 cores; measuring the contract raised that to 728.

## Runs

| Commit | Verifier cores | Scenario | Result |
|---|---|---|---|
| b3d0d55 | 728 | Step to 25,000 tx/s, 22 s | p50 820 ms, p99 1,096 ms. Verifier machines 72% busy, the slowest 89%; draw to approval 339 ms |
| b3d0d55 | 728 | Power loss, 55 s | Failed. The wait grew to 7 s and 36,036 transactions were refused |
| 231e4dc | about 1,400 | 40,000 tx/s in one site, first load | p99 3,111 ms |
| 231e4dc | about 1,400 | 50,000, 40,000 and 45,000 tx/s | p99 4,239, 859 and 1,602 ms |
| 231e4dc | about 1,400 | f Byzantine nodes in every role, 40 s | p99 2,198 ms |
| e954c9a | 880 | Step to 25,000 tx/s, 300 s | p50 578 ms, p99 680 ms; draw to approval 140 ms |
| e954c9a | 880 | Power loss, 86 s | Worst 10 s 4,932 ms, gap 2,530 ms, no refusal |
| b9912c0 on consensus nodes and restarted nodes | 880 | Power loss, 40 s | Worst 10 s 3,246 ms, gap 1,571 ms |
| ade9f6d | part of 467 in all | `--work 1`: the step with 150,000 reads/s, 12 s; then a power loss | Read p99 59 ms. Worst 10 s 1.6 s, gap 0.63 s |
| a3da0a7 | part of about 2,040 in all | 50,000 tx/s in one site, 30 s | p50 710 ms, p99 1,044 ms |
| a3da0a7 | part of about 2,040 in all | 100,000 tx/s with `--work 1000` | Failed. 70,521 tx/s sealed, about 75,000 once steady, the rest refused |
| a3da0a7 | part of about 2,040 in all | f Byzantine nodes in every role, 22 s | p50 855 ms, p99 1,275 ms |
| d008dca | 880 | Step to 25,000 tx/s, 300 s | By generator: p50 474-483 ms, p99 725-741 ms; maximum 1,444 ms |
| d008dca | 880 | Power loss, 60 s | By generator: worst 10 s 2.05-2.30 s; gap 1.10 s, no refusal |

The step's p99 fell from 1,096 to 680 ms through more verifier cores, the early draw and less executor CPU together. The
stages suggest about 200 ms for the cores and 40 ms for the draw at the median; they were not run separately at this size.

From e954c9a to d008dca the median fell by 100 ms, and **the p99 rose by about 55 ms**. About half of the median's gain is the
assemblers' ([ordering-latency.md](ordering-latency.md)). The cause of the tail is unknown. Two machines had unresponsive links
when the load began, after a warm-up of 10 s instead of 20, and the maximum was 1,444 ms against 873. So the first seconds are
the suspect, but the timeline that would show it was lost.

The timelines of all runs from ade9f6d on were lost before they were committed, and only their summaries remain. So were the
results of the audit and the history check after the d008dca runs. The audits after the a3da0a7 runs sampled only the latest
heights, which were empty, and show nothing.

## Why the first power loss overloaded the network

The guess was that 28% spare capacity covers the loss of a tenth. It does not, because demotion also widens the first stage
from 26 to 29: the other 492 verifiers each do 24% more. The slower machines saturated, waits passed the client's 2 s hedge
delay, and hedged copies added a sixth to the load. The hedges now have a budget ([overload.md](overload.md)), and the
verifiers have 880 cores.

## Why the second one missed

The network recovered by itself in 14 s, but about 350 chunks were widened to 112 verifiers or more, 60 of them to all 546.
The same code had widened none that far on 154 cores. Two rules fed on themselves. A verifier that had acknowledged counted as
failed after 600 ms, while queues reached 1.1 s. And a verifier that was absent from three approved results counted as failed
at the draw, although widening itself makes busy verifiers absent.

b9912c0 raises the work timeout to 1.5 s, and lets absences alone widen by one stage only. The two were measured together.
About 35 chunks then went to 112 or more, and the queue's p99 fell to 418 ms. The price is that a faulty verifier which
acknowledges and stalls costs 1.5 s until it is found silent. On 154 cores at 3,000 tx/s, with a third of the verifiers
doing that in 5 s periods and f faulty nodes in every other role, the p99 went from 1,411 ms (b857f0d) to 2,337 ms. That is
inside the 4 s target, and the power loss is the likelier event.

The remaining gap of 1.57 s equals the work timeout, and those 35 chunks are about two heights. So a third of their samples
had not approved after 1.5 s, which matches the dead tenth plus the verifiers of the two dead executors. Why their pulls were
that slow is not known. A lease move takes about 400 ms in simulation, and the smaller network does not show the gap.

The target was met after aggregators began to release the verifiers of a passed chunk, and to widen only on evidence
([sealing.md](sealing.md)). Other changes came with those, and none was run by itself at this size.

## Capacity

At 50,000 tx/s the executors took 110 ms per 100 ms block, and ran some contracts themselves. About 16 chunks a second were
widened to stages 3 and 4, and verifiers used 1,030 cores instead of about 860. Lease changes rose to 84 a second, and some
executors reached their limit of 82 verifiers.

The first run at 40,000 tx/s was far worse than the same rate a minute later. The guess is that the executors' heaps and page
caches were touching new memory, which is slow in a virtual machine. It was not confirmed. The 50,000 run came between the two
and may have had the same handicap.

With the relay through workers and less executor CPU, 50,000 tx/s took 873 verifier, 298 worker, 52 consensus and 25 executor cores.
With `--work 1000` and 100,000 offered, an executor's process used 4.3 cores and had a backlog of 2 s. Verifiers changed suppliers
234 times a second, and their pulls added 31% to the chunk traffic. A rig with one executor, `--work 100` and smaller samples had
sealed 60,000 and 71,000 tx/s in two runs, and then 100,000 at a p99 of 0.9 s with 99838ed. So it did not predict the full
network.

## What the smaller rehearsals found

- A gateway used its 8 best authors even if only 2 were near, which cost 75 ms at the median (101 against 26 ms to the batch).
- All three aggregators were in one region, and widening collapsed under load: see [sealing.md](sealing.md).
- Half of the ordered transactions were hedged duplicates under overload: see [overload.md](overload.md). With that fixed,
  4 times the capacity sealed 75% of it at `--work 1000` and 85% at `--work 5000`, where a skipped duplicate costs less in proportion.
- Two runs of the step sent nothing, because their start time had passed before the command reached 162 machines.

## Power loss of every machine

On 154 cores with b9912c0, `market` at 2,000 tx/s with every transaction sent twice, and 300 reads/s: one region was cut off in
one direction for 4 s, and 4 s later all 25 operator machines lost power. They restarted after 3 s, one executor with an empty
disk. Sealing resumed about 3 s after the restart, and waits were normal 8 s later. 98,602 transactions got receipts, 1,398 were
refused and none timed out. The three clients' histories and a full audit showed no violation.

In the 4 s between the two faults only a few hundred transactions were sealed, so recovery from a partition that stops sealing
is slower than it should be. The simulator has a similar case ([simulation.md](simulation.md)).
[recovery.md](recovery.md) has the causes.

## The tail of reads

At full size, 150,000 reads/s on 6 gateways had a p99 of 36, 145 and 241 ms in the three regions. A read must reach the highest
seal that its client has seen, and a gateway that is a little behind sends the client to the next one. The guess was that this
reached distant gateways, at 80 ms each. 48c53c4 asked the same gateway again, up to 4 times 10 ms apart, and was worse in each
of three alternating runs: 173, 248 and 110 ms against 63, 33 and 71 ms (136 cores, 6 gateways, 8,000 tx/s, `--work 100`,
1,000,000 accounts). The next gateway is normally the other near one, which has the seal. The change was removed.
[reads.md](reads.md) has what worked.

## The release on a smaller network

e63bf4e ran on 136 cores in three regions, with `--work 500`. `runs/before-198a0f1/power-loss-small.txt` is 8,000 tx/s while 14 verifiers,
5 consensus nodes, 7 collectors, 2 executors and a gateway were cut off and lost power. `total-power-loss-small.txt` is `market` with
two copies while every machine lost power. The ledger passed a full audit and the history check.

To look for the p99 that had risen at full size, e954c9a and e63bf4e then alternated at 6,000 tx/s, for 15 to 20 s each:

| p50 / p99 (ms) | e954c9a | e63bf4e |
|---|---|---|
| 7 collectors on each machine of one core, 98% busy | 721 / 981, 776 / 1,391, 709 / 1,084 | 674 / 1,146, 723 / 1,652, 726 / 1,558 |
| The collectors spread over machines with spare cores | Not run (a late start), 652 / 810, 704 / 976 | 521 / 666, 534 / 981, 537 / 880 |

With spare cores the median is 120 to 170 ms lower, and the p99 ranges overlap. On saturated collectors the new p99 is worse in each
pair: the assemblers' messages cost CPU, and a batch took 85 ms to form instead of 35. At full size the collectors had 6 machines
instead of 7, but the mean time to a batch was a normal 26 ms, so this does not explain that run.

In the run with a p99 of 981 ms, a third of the requests went to another region. That led to the search for near authors
([gateway.md](gateway.md#near-authors-with-few-clusters)).

## After the redesign of verification

These runs used `remint bench`. [runs/](runs) has their timelines, statistics and audits. Figures are p50 / p99 in ms.

| Network, commit | Step | Three copies | Slow tenth | Outage of a quarter |
|---|---|---|---|---|
| 142 cores at 6,000 tx/s, 198a0f1 (one generator's share) | 692 / 1,057, from one generator alone | 3,516, 5% refused | 1,244 / 1,899 | Worst 10 s 2,484, no refusal |
| 150 cores at 6,000 tx/s, 5411b98 (one generator's share) | 803 / 1,352 | 717 / 1,023 | 1,296 / 2,249 | 3% refused |
| H, c8d8890 | 470 / 773 | 473 / 561 | 685 / 1,454 | 2.7% refused, gap 1.9 s |
| H, 265a400 | 448 / 682 | | 573 / 962 | No refusal, worst 10 s 3,568, gap 1.3 s |
| A, de1cd74 | 466 / 685 | 488 / 657 | 636 / 1,027 | No refusal, worst 10 s 2,785, gap 0.8 s |

On the small network the new code was worse without copies. Its consensus machines had 2 cores for two nodes and the tunnels, and a fifth
of the views were skipped. I took that for saturation and went on to H, but did not confirm it. **Skipping lagging leaders may cost more than it gains
when every node lags.** Neither small run has a finished audit.

From c8d8890 to 265a400, three things changed together: the relay through workers was off below 200 MB/s, the early replacement of
stragglers was limited to two chunks, and [light roles reserved their heap](resident-heap.md). Refusals in the outage ended when admission
learned to tell a stall from an overload ([backpressure.md](backpressure.md)).

The model predicted 397 / 433 ms for the step on A. It has no steal time, and its draw-to-approval time is about 96 ms against the real 129.

In the step on A, ten stalls account for the p99: the other seconds have 500 to 660 ms. About 120 chunks were widened, no view timed out,
one executor lagged by up to 2 s, and each executor abandoned about 8 early blocks. So the suspects are a supplier that stalls after its promise,
which costs the aggregators' timeout of 400 ms, and views that are nullified after their proposal. A trace of each late height would separate them.
Even without the stalls the p99 would be near 560 ms. The one known change that is large enough is in [early-draw.md](early-draw.md), and was rejected.

With the costliest Byzantine mix, H sealed 37% on 265a400, and A 75% on de1cd74, where the model of H had no refusal. At most 172 of 181
stalling verifiers were demoted, 212 chunks a second were widened, and a transaction took 43 checks. The milder mix of the earlier runs was not repeated.

## With a trace of each height

Two more runs on A, with TLS for clients, each on a new set of machines. Figures are p50 / p99 in ms.

| Commit | Step | Slow tenth | Outage of a quarter for 10 s | Data |
|---|---|---|---|---|
| 326099f | 444 / 583 over 40 s | 596 / 954 | No refusal, worst 10 s 2,675, gap 1.02 s | `runs/a-326099f` |
| 0a79a78 | 404 / 491 over 70 s | 518 / 1,069 | No refusal, up to 3,072 in one second | `bench/results/a` |

The first has [approval groups](approval-groups.md), [equal chunks](equal-chunks.md), [deadlines](deadlines.md) and the first
[changes to ordering](arrival-to-draw.md). The stalls of several hundred ms were gone. Its trace showed a cold start of 7 s, gateways that kept
using authors on one starved machine, proposals timed by clocks that differed by 35 ms, and a few verifiers that were always last.
The second has the answers to those ([draw-to-receipt.md](draw-to-receipt.md)). **No change was measured by itself at this size**, and the second set of
machines was better: its busiest collector machine lost 15% of its time to other tenants, against 32%. Part of the gain may be that.

So the guess above was wrong: 500 ms was reached without the earlier draw, by about ten changes of 2 to 20 ms each. The margin is 9 ms, in a run of
70 s in which one second had a p99 of 650 ms.

The faults did not improve. With slow machines the median fell from 636 to 518 ms, but the p99 is set by the second in which the slow set
changes, and the 23 s runs have two such seconds. **The outage got worse.** On de1cd74, no second exceeded 1.21 s from 6 s after the onset. On
326099f the median stayed at 1.4 s, and on 0a79a78 it rose to 2.5 s, although the model had predicted a gain. The seeds differ, and so do the lost
machines. [outage-onset.md](outage-onset.md) has the probable cause. That scenario has no statistics and only the gateways' traces, because I shut the operators' machines down 0.8 s before its end,
having miscounted the schedule. I then also shut down the generators before the audit had finished. Fetching the first run's traces one machine at a time
had already cost a minute and a half of the full network.
