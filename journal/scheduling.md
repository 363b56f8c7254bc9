# Scheduling verification from reported capacity

[Deadlines](deadlines.md) have since replaced the skips by queue length and the timeouts for stragglers that this entry describes.

Figures marked *model* are from [the drop day model](drop-day-model.md), for network A at 25,000 tx/s, with one seed unless more are
given. A difference of less than about 60 ms in the p99 with slow machines is within the spread between seeds. *Real* figures are
single runs on network H.

## Problem

A block seals with its slowest chunk, and a chunk waited once 3 of its 26 verifiers were slow. Leases, probes, reminders,
acknowledgements, releases and two kinds of miss counts each inferred that separately, with 42 named durations. Each reaction added
checks, which made more verifiers slow. In the model, a tenth of the machines at quarter speed led to 40 checks per transaction and
refusals. Faulty verifiers could also take every lease.

## One view for all suppliers

Ten executors push a chunk to different verifiers, so they must agree on how long the asked prefix is.

| Option | Result |
|---|---|
| A verifier reports to its supplier, and executors exchange tables | Reasoned only. It needs a tenth of the messages, but three faulty executors could declare 30% of the verifiers dead. |
| Tables that merge the reports to f+1 suppliers | Reasoned only. It saves 60% of the messages, and adds a hop and a second protocol. |
| The reports in the block | Reasoned only. They would be 250 ms older, and the leader could forge them. |
| Every verifier reports to every executor, and a report applies to the blocks after its time | Chosen. 27,000 small messages a second, about 2 cores by calculation. |

A block's draw comes about 145 ms after its time, so every report that applies has arrived. In the model's traces the ten plans
have the same size except while verifiers fall silent. The first version also counted any report older than 200 ms, to allow for wrong
clocks. Executors with a backlog then disagreed, and a chunk without spare verifiers waited 1.7 s. That rule now applies only to a
verifier without any report from before the block.

## Suppliers

The registry orders the executors for each verifier. To replace a slow executor without a timeout, an executor *promises* each
result that it finishes before the draw, and the first promising one in a verifier's list pushes. A promise that is still in flight
causes a second push and never a gap. A verifier may prefer another of its first f+1 suppliers, which bounds what faulty verifiers
can put on one executor at about twice its share. Extra pushes from the backups, in place of a change, were rejected by reasoning:
they multiply the traffic exactly when all executors are slow.

At first every verifier returned to its first supplier after 20 s. In a real run with withholding executors, that brought
the fault back every time. It now returns only from another site.

## Fine stages

The released stages stay, so stored seal records need no rules version, and new stages fill the risk that they left. Each slack takes
the lowest threshold whose exact first-passage probability is at most half of the remaining risk.

| Share of the remaining risk | Approvals for a slack of 0, 1, 2, ... |
|---|---|
| 1/2 (chosen) | 20, 23, 24, 26, 28, 30, 30, 32, 34, 36, 37 |
| 1/3 | 20, 23, 24, 27, 28, 30, 30, 32, 34, 35, 37 |
| 2/3 twice, then 1/4 | 20, 22, 24, 27, 29, 30, 30, 33, 35, 36, 37 |
| 1/8 | 21, 24, 24, 27, 29, 30, 30, 33, 34, 35, 36 |

The escape probability rises from 2^-30.84 to 2^-30.14. A separate Python program in exact fractions gave 2^-30.12 to 2^-30.66 for nine
tables. The Go test's own recurrence was run once for every size from 101 to 1,200 and for 4,096, besides its usual cases. A table for
546 verifiers takes 4.4 ms.

## Replacing verifiers causes the backlog that it answers

The guess was that skipping at the draw is the hard part. It worked at once. Nearly every failure below came from the remaining
path, on which aggregators replace verifiers that are merely late. A replacement costs two or three checks for each one that it moves.

| Version (model, slow machines) | p50 / p99 (ms) | Checks | What the trace showed |
|---|---|---|---|
| Replace at twice the median time | 2,225 / 3,757 | 46.0 | Collapse, as with the released code |
| Early only up to 64 requests; a timeout from the reported delay | 672 / 1,071 | 33.1 | Backlogged verifiers were switched on and off together |
| Early without a limit while there are spare checks | 1,236 / refusals | 34.5 | One block caused 3,400 pulls |
| Skip a share of the heights that grows with the queue | 580 / 922 | 34.1 | Slow verifiers returned as their reported time decayed |
| Return only after a fast trial; retry the early replacement | 627 / 864, 689 / 1,039 | 35 | Two stable states: no replacements, or 8 per chunk |
| A credit of 256 requests per aggregator | 492 / 848, 582 / 1,095 | 33 | A shorter first peak, and a longer aftermath |
| **No credit: early only for one or two chunks** | 496 / 877, 504 / 850 | 30.7 | Chosen |
| As chosen, but without a limit once the plan is outdated | 470 / 1,896 | 31.7 | Also worse in the outage |

The first four rows had a defect that a pinned test found later: consecutive chunks started 20 verifiers apart instead of 26. Ordering
also improved between the rows, and the slow machines changed every 4 to 6 s, so only the last three are a clean comparison.

Other measured variants, in the model:

- The share of skips reaches all heights over 400 ms of backlog. With 200 ms the p99 was 935 and 1,179 against 848 and 1,095. With 800 ms
  it was 948 against 836.
- Counting a push's whole transit toward the verifier's delay, from the executor's clock, raised the p99 on H from 677 to 861 ms and
  changed nothing on A. The likely cause is that a slow executor makes its verifiers look slow. It is the commit "Count the transit of
  a push toward a verifier's delay", and the next one removes it.
- Spare checks that follow the busiest seventh of the verifiers stayed off for as long as any machine was slow. They follow the median.
- After an outage, a third of the verifiers had a backlog while the median had none, and replacements led to waits of 5 s. Near capacity
  the timeout now covers the longest reported delay, only the lowest heights widen, and late waves accuse nobody.

## What each part gains

Each row removes one part from 265a400 (model). That commit also has the round's changes to ordering and execution.

| Removed | Scenario | With it: p50 / p99 | Without | Checks with / without |
|---|---|---|---|---|
| Skipping slow verifiers | Slow | 477 / 859 | 1,146 / 2,739 | 31.0 / 29.8 |
| Fine stages | Slow | 477 / 859 | 504 / 922 | 31.0 / 34.4 |
| Fine stages | 40,000 tx/s | 560 / 655 | 593 / 687 | 25.0 / 26.6 |
| Elastic spare checks (always 2) | 40,000 tx/s | 560 / 655 | 718 / 1,075 | 25.0 / 29.2 |
| Promises and backups | Slow | 477 / 859 | 485 / 871 | Equal |
| Substitute aggregators | Slow | 477 / 859 | 466 / 902 | Equal |
| Substitute aggregators | Outage on H | 414 / 1,497 | 417 / 1,459 | Equal |
| Seal combiners | Healthy | 397 / 433 | 400 / 439 | Equal |

Backups and substitutes show no gain in these runs. The model's slow executor nearly keeps up, whereas a real one fell seconds behind.
Substitutes are for the height in 64 whose three aggregators are all down, which a run of 15 s rarely has. Combiners cut the messages
of a seal from 4,000 to about 900 by count, and the model's consensus nodes from 45 to 40 cores.

## Results

| Scenario (model) | 198a0f1: p50 / p99 | Now | Checks |
|---|---|---|---|
| Healthy | 428 / 508 | 397 / 433 | 25.6 |
| Slow, changing every 6 s | 4,758 / refusals | 477 / 859, 478 / 808, 478 / 812 | 31.0 |
| Slow, changing every 20 s | Not run | 462 / 787 | 30.6 |
| Slow on H | 2,594 / 9,510 | 414 / 622 | 28.9 |
| A quarter silent for 6 s | 40% refused | 827 / 2,289, seal gap 764, no refusal | 26.5 |
| The same on H | 44% refused | 411 / 1,152, seal gap 660, no refusal | 27.2 |
| 40,000 tx/s | 962 / 1,349 | 560 / 655 | 25.0 |
| 181 silent verifiers | Not run | 621 / 783 | 34.6 |
| 181 that report being slow | Not run | 671 / 821 | 32.4 |
| 181 that report being fast and answer late | Not run | 32% refused in 9 s, then 593 / 666 | 30.9 |

The 20 s slow row and the outage rows are from 718a9b9, and the healthy, 6 s slow, 40,000 tx/s, silent and report-slow rows from 265a400.
The released design's fault rows are overstated by a block-size defect that the model had then.

Checks approach 20 only at saturation. `-network small -rate 15500 -seed 3` on 718a9b9 gives 21.7 checks and 22.3 ms of CPU per
transaction without refusals for 20 s, where an earlier version collapsed to 7,000 tx/s.

The outage rows also depend on the gateways, which now allow a longer wait after a loss of capacity. Before that change, 5% were refused on A.

Real runs on H were worse than the model. With slow machines, p50 / p99 was 685 / 1,454 ms before the limit on early replacements and
573 / 962 after. The outage had no refusals on 265a400, but a median of 2 s for 12 s. A mix of stalling verifiers and withholding executors
sealed only 37%. The later commits answer those two runs, and take the model of that mix from 43% refused to none, at a p99 of 3.3 s.

## Demotion

Skipping a quarter costs 39 checks, which the rest cannot afford, so demotion has to be fast. Executors name the verifiers that stopped
reporting, and all consensus nodes learn that at once: about 0.7 s in the model, against 9 s. A first version demoted those that failed together
in two steps, 1.2 s apart, because their last reports were spread over an interval.

A verifier that reports and stalls is known only to aggregators, and 22 of them must see it themselves. That takes 1.5 to 3 s, and
each block meanwhile needs 50 or more checks. **So the onset of such a false report still costs more than silence.** Trusting fewer
aggregators, or the absences in approved results, was rejected by reasoning: faulty consensus nodes could then demote honest verifiers, and
the approved result of a stalled height comes no sooner. Probes of demoted verifiers are gone, because a faulty one would answer them.
A minimum time that grows with each repetition bounds how often the onset can recur.

## The relay

On real machines the relay through workers started at 25,000 tx/s, whenever an executor took over for another, and put slow and dead workers
on the path. An executor's machine can send 360 MB/s, so the threshold rose from 70 to 200 MB/s. That was not measured by itself.

## Durations

Sealing, aggregation, demotion and the verifier have 18 named durations, counting multiples of the report interval, against 42. The report
table and its notifier at the executor add 5, and the executor's lease code lost 2.

## The interval between misses

A miss was sampled once in five report intervals, which is 4 s with 200 ms blocks. A verifier that withholds for 5 s at a time then
rarely missed twice in a row, and `TestSilentVerifiersAreDemoted/intermittent` timed out: 6 of 12 runs had not finished after 50 s. With a
fixed second, which is what the default block interval always had, all 12 finished in 8 to 33 s. The test is unchanged.
