# Approvals at the executors, and three ways to handle a late verifier

Figures marked *model* are from [the drop day model](drop-day-model.md) of network A at 25,000 tx/s, one run for each seed. "Verifiers only"
means that the fault hits only verifier machines, which separates this design from the ordering. **Real machines contradict these figures:** see [demotion-feedback.md](demotion-feedback.md).

## Problem

Nine mechanisms in three roles decided that a verifier was late: silent, early outage, slow, omitted, decline, overdue and three scores. They
existed because the knowledge was in the wrong place. Executors heard reports but no approvals. Three aggregators per height heard approvals, but each
saw a verifier only every few seconds, and 22 of them had to agree on a demotion. So executors planned around absent verifiers, aggregators merged those
plans, and verifiers declined. The three aggregators also assumed three sites.

| Model, before | p50 / p99 (ms) | Seal gap |
|---|---|---|
| A quarter silent, verifiers only, seeds 1 and 3 | 1,511 / 1,931 and 1,146 / 1,525 | 699, 405 |
| 181 verifiers that report and stop approving | 3,834 / 4,603 | 1,532 |
| A slow tenth, verifiers only, changing every 4 s | 441 / 618 and 428 / 600 | 209, 156 |

## Who collects approvals (reasoned)

| Option | Verdict |
|---|---|
| Keep the aggregators, and let executors flag from reports alone | Fast for dead verifiers, but one that reports and stalls is still seen only by aggregators. It keeps plans, merged plans, substitutes and later rounds. |
| Two levels: a verifier answers its supplier, which sends partial sums | The fewest messages, and local deadlines. But only one executor sees each verifier, so there are no f+1 flags, and a supplier could demote its own. |
| **Every executor hears every approval** | Chosen. Ten messages per check instead of three, which also replace the reports under load. |

With it, one process has the data, the work digests, every answer and the vote on demotion. A verifier that answers only some executors must answer seven to
escape demotion, and any one of those seals ([not if many do so](scheduler-reading.md)). The earlier journal rejected "executors see who answers" because a verifier could answer them and not the
aggregators. That objection ends when they are the same. Safety is unchanged: consensus nodes verify the sums as before, and challenges still go straight to them.

An executor sends only the sums, about 400 bytes, because consensus nodes have the result. Tags are checked on arrival, so a lazy approval no longer counts.

## The demoted set

A block carries the latest reports of all but f executors, in the field that held the reports of consensus nodes, so no stored format changes and ledgers
with any rules version use it. The design notes proposed keeping each executor's bitmap in the chain state. That adds 700 bytes to every header, and needs a
rules version. Without it, a faulty leader can restore a set of up to 48 heights ago, for its own blocks only. That limit is accepted.

## What failed on the way (model, verifiers only)

| Version | Outage p99, seeds 1 and 3 | What the trace showed |
|---|---|---|
| Flag every late verifier, eject at a miss, hedge by requests to which f+1 executors must agree | Collapse in both | Demotions rose to f. The survivors of an outage differ by 20%, so the slowest hundred are always late, and each demotion adds 0.55% to the load of all. |
| No flags for late verifiers, and a miss threshold that decays slowly | Collapse, 4,784 | Misses ejected the slowest machines instead. A slow tenth had 2,157. |
| At most 17 late flags, the latest first | Collapse, 3,598 | The same ejections. |
| A flag that lasts as long as the lag, with that slow threshold | 1,143, 1,879 | Better, but it still reached f once the median had drained. |
| Frequent heartbeats, and as many flags as the median's load predicts to be affordable, up to 75%, 85% or 95% busy | 1,839 and 3,435; 1,808 and 1,615; collapse | The median dips after a burst, the flags follow it, and the network saturates. The first seal came 500 ms after the onset. |
| Hedges pushed by the suppliers, and no ejection of a verifier that makes progress. No relief | 1,219, 872 | |
| The same, relieving a 24th or a 48th | 992, 873; 984, 873 | A 48th was kept. |
| The same, also hedging for the relieved | 1,289, 1,330 | Each hedge costs four checks. |
| **Heartbeats from 10% busy instead of 25%, and replacing late verifiers without progress** | 937, 827 | The fastest machines had been too idle for frequent heartbeats. The seal gap fell from 613 and 524 to 284 and 348. |

Three guesses were wrong:

- **That demotion is cheap to undo, so any late verifier may be flagged.** It is cheap for the chain, but the load of the others grows with the inverse square of the
  active verifiers: fewer share larger samples. That formula now decides spares, hedges and ejections with one threshold.
- **That ten executors can each request every hedge.** An outage adds about 400 checks per block, and a machine sends a message every 70 µs. The requests delayed the
  executors' results and reports by over 100 ms. Each supplier now pushes only its own tenth, and a verifier's budget bounds a faulty one.
- **That missed checks find dead verifiers soon enough.** They took 200 to 300 ms, found three quarters per block, and could not tell dead from backlogged. A heartbeat with an
  announced gap takes 110 ms.

## Result (model)

| Scenario | Before: p50 / p99 | After | Seal gap before, after |
|---|---|---|---|
| A quarter silent, verifiers only, seed 1 | 1,511 / 1,931 | 615 / 937 | 699, 284 |
| The same, seed 3 | 1,146 / 1,525 | 614 / 827 | 405, 348 |
| 181 that report and stop approving | 3,834 / 4,603 | 1,221 / 1,688 | 1,532, 432 |
| A slow tenth, changing every 4 s | 441 / 618 | 431 / 766 | 209, 204 |
| Six regions, before the change to ordering | 775 / 980 | 756 / 955 | 180, 165 |

**Slow machines are worse in this scenario.** The old scheduler kept sending them chunks to measure their speed. The new one readmits them blindly after 4 s, which
here coincides with each next onset. Probes for ejected verifiers would avoid that. They were only reasoned about: the onset decides the p99 of the target, whose period is 20 s.

With 181 demoted, the model's verifiers use all their cores, so that backlog drains slowly whatever the scheduler does.

## Removed

Plans and their merging, slow and omitted verifiers, the order of pushes, declines and time limits, seals in pushes, waves, substitutes and later rounds of
aggregators, the takeover after an offer, the registry's suppliers, the overtaking budget, three scores, and the readmission queue. Verifiers also no longer hold a
connection to every consensus node. The previous scheduler is that of commit 7dbfa57.

## Combiners

Nine combiners from three parts of the nodes left some of six sites without one. Sixteen evenly spaced nodes of the list by site now combine each height, which is
every node of network W. In the model of W the p99 went from 735 to 725 ms, which is within the noise of one seed, and the commit before it changed too. A choice by measured round
trips would need no labels, but every voter would have to learn it. Without labels, a site with a sixth of 64 nodes lacks a combiner at a few heights in a hundred (calculated).
