# Forwarded reports, and a shorter path through a verifier

## Problem

[On 900 nodes](weights-on-900-nodes.md), verifiers sent 125,000 reports a second, because each approval and heartbeat went to ten executors. Longer chunks do not help, since heartbeats fill the gaps.
The check that decided a block spent 45 ms in its pairing and its sync, as long as it ran. An idle verifier pinged nine executors twice a second, which no counter showed.

## Who gets a report (reasoned)

| Option | Messages a second | Verdict |
|---|---|---|
| Three aggregators for each height | 27,000 approvals, and up to 91,000 heartbeats | f+1 honest executors must find a verifier silent, so heartbeats still go to all. The other executors could not hedge for their own verifiers |
| One forwarder | 12,500, and the bundles | Each pause of an executor would delay a tenth of the approvals, and so every block |
| Signed reports | | 12,500 signature checks a second in each executor, or half of a core |
| **Two forwarders, and a MAC for each executor** | 27,000, and at most 11,250 bundles | Chosen. Every executor still sees every report, so the scheduling is unchanged |

Two of a site's three executors can fail together, so an executor that misses reports subscribes to direct ones. If all forwarders are slow, that restores the old load, and the bundles come on top.
A model tester let faulty forwarders hold all reports for 140 ms in every 700, which no long subscription followed. A second overdue report within 16 s now starts one. A verifier that stalls that often then
sends its reports directly too, and that cost was not measured on real machines.
Bundles cost each executor the same in any network, so forwarding begins at 136 verifiers with 10 executors. An approval reaches the other executors up to 8 ms later. A forwarder
that gets the last approval of a result sends the sums itself, so a slow check gains no delay.

`ApprovalSums` still go from every executor to all consensus nodes. Sending them to a third of the distant nodes would save 5,000 messages a second, and put that bundle on the path of most seals.
Adding and verifying the signatures is 1.8% of an executor's profile.

## The pairing and the sync

The pairing overlaps the run, if the verifier is idle and the supplier's last push was useful. A verifier has one more thread than cores, so that neither it nor a sync waits for the preemption of a run.

Commit 2011e8b2 also synced only the draw before an answer, beside the run, since an answer is a function of its chunk. **That was removed, because it breaks I4:** a node syncs what it signs.
It had saved about 5 ms of a check. The measurements below include it.

A file with two slots in place of Pebble was the first guess, and was not built. In a script with 14 processes on one busy disk, the second flush of each sync, which writes the [witness](lost-stores.md), mattered more.
That commit wrote the witness once in 256 syncs, which was removed too, because I4 has a restarted node check each store for lost writes.

| Three rounds | Median (ms) | CPU time (µs) |
|---|---|---|
| Append and witness | 1.7, 1.2, 3.2 | 369, 343, 531 |
| Append | 0.8, 0.7, 0.5 | 220, 271, 256 |
| Overwrite a slot | 0.5, 1.5, 0.4 | 213, 317, 216 |

## Measurements

140 verifiers and 10 executors ran on 32 cores, with `--work 1000`. The commits alternated three times. **Only one pair under load is usable**, because the script failed to read the metrics in the two
pairs on a contended host. The columns differ by forwarding, rarer pings, the overlap, the witness, and offers of an empty block's tip to half of the verifiers.

| | Before | After |
|---|---|---|
| 2,500 tx/s: the verifiers' messages a second | 19,841 | 4,065 |
| The executors' messages, sent and received; their cores | 33,920; 8.06 | 31,712; 8.28 |
| Intake before the run, queue, run, and the wait for the sync after it (ms) | 2.5, 1.2, 31.3, 4.9 | Mostly overlapped, 0.3, 29.2, 0.3 |
| A check (µs) | 261 | 247 |
| p50 / p99 of the wait (ms) | 233 / 374 | 184 / 292 |
| 1 tx/s: the verifiers' cores | 3.67, 3.50, 3.41 | 2.08, 2.06, 1.94 |
| Their messages a second | 12,570 | 4,540 |
| p50 of the wait (ms) | 46, 46, 45 | 50, 48, 48 |

That network is at the threshold, so its executors gain nothing. Forwarding by itself ran only in [the model](drop-day-model.md). On H, one run each, the executors went from 30.1 to 25.8 cores
and the verifiers from 150 to 143, with a median wait of 397 and 395 ms. With a quarter of each role silent, two seeds on H had a p99 of 1,012 and 983 ms before, and 1,259 and 1,017 after. Eight seeds on the
small network had 704 to 901 ms before, and 742 to 1,002 after, with means of 816 and 843. On H, six seeds of a later commit had 867 to 1,051 ms without forwarding and 951 to 1,135 with it, with means of 981 and 996.
Their mean p50 fell from 499 to 445 ms.

## Timer slack and threads

The verifiers of one run were divided among four settings, so that all had the same machine and load.

| Setting | A check, before and after the above (µs) | Its run (ms) | Context switches of a chunk |
|---|---|---|---|
| Default, 8 threads | 261, 247 | 31.3, 29.2 | 155, 144 |
| **A timer slack of 1 ms** | 252, 236 | 32.3, 29.2 | 130, 114 |
| 4 threads | 254, 241 | 32.8, 29.1 | 152, 144 |
| 2 threads | 243, 232 | 36.3, 32.2 | 139, 134 |

The slack that [was removed](cheaper-checks.md) returns. It also saved 14 to 20% of an idle verifier in all six runs. The threads stay, because half as many save only 2%, and a chunk of 256 transactions on idle cores needs them.

## Replies hid the loss of both forwarders

In the model's outage on the small network, seed 1 stopped both forwarders of verifier 149. Six executors requested each late approval, and each reply restarted their timer for an overdue report, at 260 ms. They subscribed only after
0.9 s or more. Every approval thus took a request and a round trip, and they ejected the verifier as slow. This happened in one of ten seeds.

An unnumbered report now restarts that timer only if it is frequent, which a reply never is. No running verifier has weight 0 during the outage in those seeds. The p99 of seed 1 fell from 876 to 832 ms, and the other nine kept theirs.
Ignoring replies only while both forwarders are quiet measured the same, but would not cover forwarders that send empty bundles.

## What remains

On a busy machine, `WORK=1 bench/costs.sh` gave 129 µs for a check before, and 90 to 94 after these changes and those of the chunks' format. The target is 70. In `perf`, the kernel fell from 24% to 14%, and the monitor
thread from 6% to under 2%. `VerifyChunk` has 29%, and most of the rest is BLS: the draw's pairing and the approval's signature. Those take about 1.6 ms for each chunk, so 19 µs of a check
with 85 transactions and 6 µs with 256. The pairing [has no safe substitute](cheaper-checks.md), so only longer chunks lower that share.
