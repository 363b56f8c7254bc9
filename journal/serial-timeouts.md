# Timeouts that ran one after the other

## Problem

On network H, the worst 10 s of an outage had 2.0 to 2.2 times the healthy p99, and f Byzantine nodes caused an untraced seal gap of 775 ms.
A block waits for its last chunk and seals are in order, so one peer that is found late delays everything behind it.

## Where the time goes

One outage on 900 nodes was traced, at commit 13a15b7b. The leader's successor proposed about 230 ms after the onset, and the silent verifiers were replaced at about the same time.
The cells are ms after the proposal, as ranges over the 12 heights after the change of the leader. The limit of the message pattern is a wait of 315 ms.

| Phase ends with | Before the onset | Half | 90% | Last | Why the last ones are last |
|---|---|---|---|---|---|
| Arrival of the oldest transaction | -115 | | | **-203 to -399** | Two gateways sent to silent collectors for 520 ms |
| Draw | 140 | 144 to 196 | | | |
| A verifier answers | 160 | 194 to 304 | 331 to 411 | | One machine's median check rose from 18 to 320 ms |
| Every chunk has passed | 230 | | | 438 to 690 | The same machine |
| The wait of the oldest transaction | 400 | | | 830 to 1,114 | |

The column before the onset is the model's, because the leader's trace ended with it. The model of network H showed four further waits:

| Wait | Cost | Evidence that replaces it |
|---|---|---|
| A stopped verifier had announced the long report gap, because its machine was fast. It was overdue only after the outage had been forgotten. | 300 to 400 ms | The outage itself: a long gap then has only the slack of a short one. |
| A hedge beyond the verifier's budget lay dormant until an allowance, which the backlog had lengthened, caused f+1 requests. | Up to 890 ms | The verifier has approved a later result. |
| Nullify votes overtook the relayed Notarize votes. Nodes that had joined them never saw that the leader had equivocated, and its successor needs every honest request. | 230 ms for each such leader | The split, also after the nullification |
| Each silent collector was found by the timeout of its own request. | 443 ms in a script, now 214 | The first request that is nearly late makes the gateway probe all its authors. |

## Results

On 900 nodes, **one run** with these and other changes had a healthy p99 of 483 ms, and 894 ms with Byzantine nodes that began at the peak. **Its outage was worse,** with seconds of 1,698 and 1,504 ms and a seal gap of 808,
because [an announced batch failed a view](bugs/doomed-batch-fails-a-view.md).

The cells below are the p99 and the longest seal gap in ms, in one run of the model of H for 3 or 4 s at 25,000 tx/s. Faults begin at the peak.
The healthy p99 is 429 before and 436 after. The changes were not tuned on seeds 6 to 8, and both columns also differ by [the fix for false reports](bugs/false-backlogs-delay-every-block.md).

| Scenario, seed | Before | After |
|---|---|---|
| Outage with the leader, 6 | 891, 389 | 785, 237 |
| 7 | 1,068, 402 | 893, 231 |
| 8 | 1,213, 663 | **1,227, 601** |
| f Byzantine nodes in each role, 6 | 828, 371 | **869**, 372 |
| 7 | 2,701, 2,171 | 1,211, 686 |
| 8 | 1,121, 441 | 1,051, 438 |
| 181 `silent` verifiers, 6 | 1,243, 743 | 802, 318 |
| 181 `lazy` verifiers, 6 | 1,867, 938 | 1,291, 862 |

| By itself, on the seeds that showed it | p99 (ms) |
|---|---|
| The slack of long gaps: outage, seed 3 | 1,136 to 828 |
| Requests for skipped hedges, with a first form of that: `silent` and `lazy`, seed 1 | 1,212 to 841, and 1,863 to 1,332 |
| The late split: f Byzantine nodes, seeds 1 and 2 | 1,298 to 1,115, and with the other changes 4,296 to 2,563. Seed 2 has six faulty leaders in a row. |
| Probes: outage, seeds 1 to 3 | 874, 818 and 1,103 to 842, 776 and 1,136 |

Real processes ran on 12 cores, with 8 of 25 consensus nodes equivocating. From such a leader's first proposal to its successor's, two runs before the change had 134, 176, 177, 358, 447 and 504 ms. Two runs after it had 129 to 194 ms in seven cases.
One further run of each was discarded, because of other load on the host. An outage together with Byzantine nodes that began during it, on 86 nodes at 400 tx/s and a disk in memory, had a p99 of 603 ms before and 639 and 612 after.
That network is too small for the other three waits. Every audit and history check passed.

## What failed

| Tried in the model | Result |
|---|---|
| A verifier with a long gap is silent if it owes a late check | It owes none if its supplier has stopped too. Commit 36bc7fa2 has it. |
| A hedge beyond the budget runs in idle time | 826 and 1,346 ms against 841 and 1,332 without it. Verifiers have no idle time at an onset. |
| A burst of 64 hedges instead of 16 | 711 and 1,123 ms, but f faulty executors could then queue four times the work (I14). Rejected. |
| A missed probe hedges the author's open requests at once | No gain in the p99, and 3 to 4% copies under jitter or a general delay. |

## What stands in the way

- **The targets are still missed in the model.** The outage costs 1.8 to 2.8 times the healthy p99, and Byzantine nodes that begin at the peak 2.0 to 2.8 times. These runs are shorter than the 10 s of the target, which raises their p99.
- The first block after a change of the leader holds four blocks' transactions, and meets a quarter fewer verifiers with a third more checks. The slowest machines then queue for 200 ms.
- In seed 8, one site lacked three certificates and its view took 420 ms. That result then waited 500 ms for hedges that had not been pushed. Neither cause is understood.
- Executors could mirror each verifier's budget and request an excess hedge at once, which should give the gain of the larger burst (only reasoned).
- `lazy` verifiers that report their real backlog are found one allowance after the others.
- In an overload on 900 nodes, the deciding check spent 140 ms before its arrival, 233 in the queue and 108 running, on the slowest machines. Nothing here changes that.
