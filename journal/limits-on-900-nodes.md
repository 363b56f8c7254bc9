# The limits on 900 nodes

## First question

Four cases miss their targets on network H while its machines mostly wait, and none has been traced there: players with their own connections, an overload, the seconds after a stall, and
the onset of an outage or an epoch. On 32 cores all roles compete for the same cores, so a wait for another machine cannot be told from a lack of cores. Where does the time go in each case?

Commit 13a15b7b ran each case **once** on network HP, on one ledger, with tracing on. Six of the 12 generators' records were compared with a replay and matched, and an audit of all 4,344 heights
passed, with 2% executed again. [runs/h-13a15b7b](runs/h-13a15b7b) has the timelines and the phases. Three executors' machines lost 18 to 62% of their time to other tenants.

| Case | Result | Limit |
|---|---|---|
| 25,000 tx/s | p99 523 ms | 315 ms, by [the message pattern](where-the-time-goes.md) |
| Players | p99 615 ms. No refusal or lost connection | The same, and a handshake |
| 50,000 tx/s for 15 s | p99 766 ms | 315 ms |
| 100,000 tx/s offered | 45,850 sealed a second, between 23,800 and 65,000. Admitted p99 2,136 ms | 66,000, where the executors' machines would be full (calculated) |
| An epoch change | Three seconds had a p99 of 2,210, 1,822 and 904 ms | |
| An outage | The worst 10 s had a p99 of 1,028 ms | |
| All nodes are killed, and restart after 5 s | Sealing resumed after 12.7 s, with 6,600, 18,800, 62,900, 27,500, 54,300, 25,900 and 10,600 in the next seconds | The overload's |

These are the milliseconds after the proposal at which half of the nodes, 90% and the last one had finished a phase of the median height.

| Phase ends with | 25,000 tx/s | Players | 50,000 tx/s | 100,000 offered | Why the last ones are last |
|---|---|---|---|---|---|
| First vote | 29, 53, 81 | 48, 81, 84 | 15, 47, 54 | 50, 86, 88 | Distance |
| Execution | 26, 115, 115 | 53, 82, 82 | 36, 238, 238 | 177, 628, 628 | Machines that lose time |
| Draw | 115, 135, 135 | 135, 153, 153 | 123, 153, 153 | 232, 491, 491 | The same executors |
| A chunk reaches its verifier | 124, 137, 213 | 147, 158, 236 | 146, 174, 397 | 261, 346, 613 | Hedges and late pushes |
| The verifier answers | 143, 160, 250 | 166, 183, 265 | 183, 249, 483 | 391, 539, 874 | Queues on the slower machines |
| Every chunk has passed | 234, 251, 251 | 256, 268, 268 | 413, 432, 432 | 809, 841, 841 | Waiting for those verifiers |
| Receipts | 295, 309, 309 | 312, 328, 331 | 471, 477, 477 | 902, 911, 911 | Waiting for others |

| Percent of the cores: computing, kernel, disk, stolen, idle | 25,000 tx/s | Players | 50,000 tx/s | 100,000 offered |
|---|---|---|---|---|
| Verifier | 34, 11, 3, 6, 46 | 35, 11, 3, 6, 46 | 57, 10, 2, 3, 28 | 53, 11, 1, 5, 30 |
| Worker | 37, 6, 0, 2, 54 | 37, 5, 0, 2, 55 | 66, 7, 0, 1, 26 | 56, 7, 0, 3, 34 |
| Executor | 21, 25, 4, 14, 35 | 24, 23, 4, 15, 34 | 36, 20, 3, 14, 26 | 41, 21, 2, 13, 23 |
| Consensus | 20, 22, 5, 12, 41 | 23, 21, 4, 8, 45 | 22, 19, 3, 7, 48 | 20, 19, 3, 7, 51 |
| Gateway | 13, 13, 0, 3, 71 | 25, 19, 0, 7, 49 | 22, 14, 0, 2, 61 | 21, 15, 0, 4, 60 |

- **The overload seals less than a steady 50,000 tx/s does,** so the overload itself costs capacity. Blocks come in bursts, and even the slowest verifiers idle for a fifth of the time.
- **An epoch change delays transactions before their proposal.** That was the cause at 39 of the 55 late heights.
- **An outage delays the checks.** The last chunk was the cause at 57 of the 86 late heights, a late push at 15, and the way to the proposal at 12.
- **After the kill, executors replayed 384 heights for 6 s** before anything was ordered.

## Second question

The first changes to admission, the executors, the verifiers and the epoch change were measured on one machine or in the model. Do they have the same effect on network H, and what is the next bottleneck?

A build of main with the first versions of paced admission and of the executors' changes ran each case **once** on network H, with tracing on. It was on other machines than the first run,
which lost less time, and had no baseline beside it, so it only guided the work. Its ledger was not checked. [runs/h-limits-draft](runs/h-limits-draft) has the timelines.

| Case | Result | What it showed |
|---|---|---|
| 25,000 tx/s | p99 483 ms | |
| 100,000 tx/s offered | 56,900 sealed a second, and an admitted p99 of 1,634 ms | The rate needed 8 s to pass 60,000, and then swung between 37,000 and 102,000. Workers idled for 18% of the time, verifiers for 23% and executors for 25% |
| An epoch change | Two seconds with a p99 of 1,418 and 920 ms | |
| An outage | 1,506 ms in the worst 10 s, and a seal gap of 808 ms | Worse than in the first run. Finalization paused for 400 ms, and the heights behind it reached the verifiers together |
| The consensus nodes are paused for 5 s | No refusal. The next seconds sealed 6,900, 28,600, 34,100, 60,300 and 106,500 | |
| The same for 15 s | The next seconds sealed 3,900, 1,200, 0, 28,200 and 62,100 | A second leader was rejected as late, and the first blocks had up to 105 chunks, whose checks took a second |
| f Byzantine nodes in each role, from the peak | p99 894 ms over 15 s, and no refusal | |

## Third question

With all changes, which of the targets does network H meet beside 832d8504, on the same machines? Are a healthy drop, bots' copies and the memory no worse?
