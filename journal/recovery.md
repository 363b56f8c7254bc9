# Recovery after a fault that stops sealing

## Problem

On real machines, almost nothing was sealed for 4 s after a 4 s partition had healed ([drop-day.md](drop-day.md)). Seed 18049
of the simulator took 66 s ([simulation.md](simulation.md)). The simulator's only limit was a liveness timeout of 3 minutes.

The two had different causes. The simulator has no TCP, so the transport was measured separately.

## Backoffs in the roles (simulated time)

Every repeat in the sealing path doubled its delay, up to 2 or 4 s, and nothing reset it when messages arrived again. The first
measurement partitions one of three regions (7 consensus nodes, 7 executors, 13 verifiers, 80 ms round trip) for 1 to 10 s, in
one or both directions. It has 200 seeds, and each row adds to the one above.

| Longest gap between seals after the heal | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|
| Before | 1,386 ms | 2,600 | 3,678 | 4,016 |
| Simplex repeats votes every 250 ms, and requests within 500 ms | 883 | 2,491 | 3,674 | 4,016 |
| Executors repeat their lowest result every 400 ms, and the others after the seal that ends the outage | 582 | 1,675 | 3,672 | 4,016 |
| Consensus nodes repeat the lowest height's vote and approved result every 400 ms | 418 | 589 | 956 | 1,098 |

Partitions of a single role then showed a fourth backoff, on an aggregator's requests. It now applies only after an
acknowledgement, which shows a busy verifier and not an unreachable one. Alone, that lowered the p99 of the backlog time below
from 3,381 to 2,109 ms.

| Milliseconds after the last heal: p50 / p99 / maximum | Before | After |
|---|---|---|
| Partitions of a region or a role, 300 seeds: next seal | 487 / 3,827 / 4,026 | 295 / 1,136 / 1,267 |
| The same: seal of the height that was finalized at the heal (backlog time) | 1,119 / 4,105 / 4,244 | 556 / 2,109 / 2,756 |
| All random faults, 1,450 seeds: next seal | 119 / 2,082 / 4,267 | 109 / 1,168 / 4,292 |
| The same: backlog time | 57 / 2,391 / 5,831 | 59 / 1,648 / 6,023 |

`-times` prints these for each seed. The sweep fails on a gap above 20 s, and the partition test on one above 1.5 s.

| Option | Verdict |
|---|---|
| No backoff at all | Reasoned only. Overload also stalls seals, and 32 heights would then be repeated to 63 peers without pause. |
| Reset backoffs when a link comes up | Reasoned only. It misses lost messages on a link that stayed up, and the loss of a third node's link. |
| Probe with the lowest height, as TCP does with its first segment | Chosen. The other heights keep their backoff. |
| Review old aggregations every 200 ms instead of 1 s | Measured: p99 of the backlog time 1,726 against 2,109 ms, the same next seal and maximum. Not kept, because reviews cost most under overload. |

**Seed 18049.** The suspicion was right. On commit 91e8e92, one node's stall timeout is 8.06 s, because it followed approval
latencies and its samples came from the faults. Each `KeepHeight` needed that node's vote. The repeats no longer use the samples.

**Wrong guess:** that demotion of a whole region or the later rounds of aggregators mattered. Neither showed in the slow seeds
that were read.

### What remains slow

- **All executors restart above their archives** (up to 8.6 s in about 10,500 seeds, in seed 10704). They wait 2 s for write sets that none has, and
  execute the heights again, at up to 50 ms of simulated delay each. That timeout used to recur every 32 heights, and now every
  128, which took one seed from 10.5 to 2.5 s.
- **View timeouts that grew during a long loss of messages** (7.2 s in seed 9992). They must grow, since the delay may be real.
- **Executors that were cut off for more than 5 s** have lost their subscriptions, and renew them once a second.
- **An executor that lacks a block** probably waits for the follower's request backoff, of up to 2 s (a gap of 2.1 s in seed 571).
- The time until every transaction is answered still reaches 34 s. That is not a gap between seals; see below.

A second reading, on commit 6d31eaf, changed none of these. In seeds 0 to 2,999, five gaps exceeded 2 s, and the longest was 3.7 s.

| Seed | Measured | Cause | Option, reasoned only |
|---|---|---|---|
| 10704, 170, 1456 | Gaps of 5.9, 3.7 and 2.5 s | The 2 s timeout, and then the executions. It takes over 32 sealed heights that no executor archived, although archives are synced within 200 ms. | Execute at once if all peers refuse. A refusal also means a rate limit, and telling the two apart changes the wire format. |
| 729 (9992 now has a gap of 0.4 s) | A gap of 2.7 s | Some message types were dropped for 11 s, and the last view waited for its grown timeout. | Repeat proposals. It helps only if votes arrive while proposals are lost. |
| 1626, 126 | 14.7 and 30.9 s until the last answer, with gaps of 0.7 and 0.4 s | The simulator's client returns to a lying gateway, and its window has 128 transactions. With an honest gateway after the faults: 6.5 and 22.9 s. With the default window too: 1.3 and 3.0 s. | None needed. |

**Wrong guess:** that the simulator's congestion limit of 2 slowed seed 126. With a limit of 64 it still took 23.0 s.

## TCP (measured)

Two transports exchange a message on each lane every 20 ms, over loopback in a network namespace, with a minimum retransmission
timeout of 280 ms as at a round trip of 80 ms. nftables drops their packets for 48 durations from 1 to 10 s. The table has the
time from the heal to the first new message, as the range of three runs.

| | Control lane, p50 | Maximum | Bulk lane, p50 | Maximum |
|---|---|---|---|---|
| Before | 340-365 ms | 1,079-1,207 | 1,005-1,103 | 3,781-3,970 |
| Linear timeouts for thin streams, and no backoff after a dial that timed out | 333-392 | 952-1,211 | 997-1,071 | 3,782-3,972 |
| Those and `TCP_RTO_MAX_MS` of 1 s (b984b1e) | 262-327 | 975-1,001 | 532-537 | 1,009-1,028 |
| `TCP_RTO_MAX_MS` alone (chosen) | 294-318 | 989-1,118 | 533-548 | 1,018-1,035 |

The bulk lane retransmitted 4.4 s after the cut, and then did nothing until its 8 s timeout. A partition of 4.6 s therefore cost
3.7 s more, which matches the real machines; that run was not repeated. The control lane is replaced after 3 s and was never the
problem. The option needs Linux 6.15. Closing the bulk connection together with the control one would work on any kernel, but
discards what the kernel holds (reasoned only).

A `small` network with real processes under one-way partitions of 1.2 to 9 s did not show the cause clearly. The time until
8 new blocks were sealed and at a gateway averaged 2.1 s before, 2.2 s with the changes to the roles and 1.7 s with b984b1e too (21
partitions each), on a machine with a load average above 200.

## Dead leaders and aggregators (simulated time)

64 consensus nodes in three regions lose the next leader and 8 random others, whose links stay up for 1.1 s. 48 seeds:

| | No loss (12 seeds) | Before | After |
|---|---|---|---|
| Longest gap between finalizations, p50 / p90 / maximum | 89 / 96 / 120 ms | 656 / 744 / 773 | 415 / 577 / 834 |
| Longest gap between seals | 111 / 122 / 145 | 665 / 741 / 816 | 432 / 587 / 861 |
| Proposal to seal from 2.5 s after the loss, median | 295 | 317 | 317 |

The view timeout was the idle interval of 250 ms plus four voting rounds. Only a live leader waits for the idle interval, and it
votes on the previous view first, so a leader without such a vote now gets the four rounds alone. The maximum did not fall. Its
likely cause is a second dead leader before the silent nodes are skipped, which takes two steps.

Dead leaders and aggregators together cost 22 ms per block afterwards. A height lacks one of its three aggregators with
probability 0.37, and that region then learns the approved result one wide-area delay later. Replacing the aggregator would need
546 verifiers to agree on who is dead, so it was not tried.

## A faulty majority of a small sample

`TestMediumByzantineNodesInEveryRole` once had about 5 s without a seal ([review.md](review.md)).

An aggregator's timeouts follow the median approval time. Until half of the first approvals had arrived, it assumed an outage and
waited 3 s, or 30 block intervals, which is 6 s in that test. But under a light load a block has one chunk, and 25 faulty verifiers
of 76 hold 11 of its sample of 21 in 1 of 38 draws. At 20 blocks a second, that usually happens before the demotion. The log of a
stalled run shows it: 10 approvals, no median, and the first widening after 3.5 s. With 546 verifiers the chance is 1 in 48.
Earlier measurements missed it, because the benchmarks have many chunks per block, and the sweep allows gaps of 20 s.

| Option | Verdict |
|---|---|
| Take the first quartile instead of the median | Reasoned only. Reminders come sooner without any fault, and a faulty third can set the time. |
| Shorten the outage timeout | Reasoned only. It is what keeps an overload from widening every chunk. |
| If the first samples have at most 128 verifiers and a quarter has approved, use the node's earlier approval times as the median | Chosen. Reminders are unchanged, and so are blocks of 5 or more chunks at full size. |

**Simulated time.** The `medium` size in three regions, 25 tx/s, the 6 s after the load or the fault begins, 24 seeds:

| Longest gap between seals: p50 / maximum (seeds above 2 s) | Before | After |
|---|---|---|
| f silent verifiers | 2,536 / 3,421 ms (13) | 513 / 636 (0) |
| f nodes of each role lose power | 2,748 / 3,299 (14) | 512 / 922 (0) |
| f silent collectors, consensus nodes and verifiers, f withholding executors and a lying gateway | 1,949 / 2,986 (11) | 881 / 1,676 (0) |
| The faults of that test | 959 / 2,705 (2) | 873 / 2,369 (1) |
| The same with its block interval of 200 ms | 1,421 / 4,510 (2) | 1,414 / 2,430 (1) |
| A tenth of each role and 2 executors lose power | 407 / 701 (0) | The same |

In the remaining seed at 50 ms, all three withholding executors are in one region. Its verifiers ask each in turn, which takes 1 s,
and the widened sample then waits for the work timeout. That was not changed.

**Real processes.** `devnet` with `--work 500` at 100 tx/s for 8 to 12 s, old and new alternately, on 14 cores of a busy machine
(load average 70 to 600). The table has `max_seal_gap_ms` of each run, and the highest p99. Nothing was refused or timed out.

| | Before | p99 | After | p99 |
|---|---|---|---|---|
| `medium`, no fault | 157, 187, 166 | 415 | 100, 154, 96 | 524 |
| 25 silent verifiers | 698, 305, **3,479**, 202, 320, 530 | **4,792** | 230, 306, 294, 436, 274, 458 | 894 |
| The third row above | **3,686**, **2,910**, 991 | **4,329** | 394, 391, 555 | 868 |
| The faults of that test | 895, 1,103, 602 | 2,241 | 546, 1,198, 606 | 1,647 |
| Dropping collectors, censors, wrong results, three kinds of faulty verifier and a lying gateway | 789, 757, 974 | 2,443 | 887, 743, 665 | 1,828 |
| 3 collectors, 3 consensus nodes, 2 executors and 8 verifiers killed | 289, 395, 298 | 499 | 302, 240, 212 | 645 |
| f of each role killed | **2,002**, **3,134**, 481 | 3,461 | 495, 414, 362 | 2,327 |
| f of each role paused | **3,031**, **2,709**, **2,963** | 3,287 | 253, 393, 238 | 553 |
| `small`, f of each role and a gateway killed | 260, 259, 362, 279, 477, 298 | 610 | 576, 448, 588, 254, 283, 244 | 506 |
| `small`, the same paused | 496, 218, 274 | 613 | 218, 243, 446 | 640 |

The change cannot explain the `small` rows, where 2 faulty verifiers never hold more than half of a sample of 4. Each of the 22
behaviours alone, on f nodes with the change, had a gap of at most 525 ms and a p99 of at most 1,881 ms in one run. Saturated at
`--work 5000`, the old version sealed 495, 437 and 490 tx/s and the new one 430, 519 and 488, with at most 2 widenings in a run.
Seeds 0 to 3,499 of the sweep pass.

That this caused the 5 s is inferred from the timeout and the simulation. Twenty runs of the old version with that test's faults
and parameters had gaps of at most 1.9 s: false challengers are convicted within a few blocks, which leaves few draws.

The rule could also widen samples for verifiers that only lack CPU. On the saturated `full` profile (32 cores, 100,000 accounts,
`--work 5000`, 1,200 tx/s offered), three alternating runs sealed 680, 791 and 880 tx/s at 6d31eaf, and 758, 842 and 879 at fc0870e,
which has the rule and the other fixes between them. That shows no loss. The longest seal gaps were 2.1, 1.7 and 1.1 s, and 2.5, 2.5 and 1.1 s.
