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
- The time until every transaction is answered still reaches 34 s. In the two slow seeds that were read, sealing was normal
  and one gateway lied; the simulator's client tries a random gateway every 1.5 s.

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
