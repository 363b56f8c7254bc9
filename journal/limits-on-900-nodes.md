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

Release 832d8504 ran first, and then d3a59cd0, each on a new ledger of network HP with tracing on. Each cell is **one run,** so the commits did not alternate. The ledger of d3a59cd0 passed an audit of 5,658 heights, with 2% executed again,
and the records of six of its 12 generators matched a replay. The other ledger was not checked. Each role lost 0 to 8% of its time. [runs/h-d3a59cd0](runs/h-d3a59cd0) has the timelines.

**Commit d3a59cd0 had [paced admission](admission-pace.md), which was reverted afterwards.** The rows of the overload and the stalls therefore do not describe later commits. The restored limiter has not run on many machines with the other changes.

| Case | Target | 832d8504 | d3a59cd0 |
|---|---|---|---|
| 25,000 tx/s for 20 s | | p99 490 ms | 455 ms |
| Bots' copies | 1.2 times that | 451 ms | 443 ms |
| Players | No failure, and 1.4 times | None, and 571 ms | None, and 485 ms |
| 50,000 tx/s for 60 s | p99 1 s | 653 ms | 694 ms |
| 100,000 tx/s offered: sealed a second | 60,000 | **53,500** | **57,600** |
| Its single seconds, from the fourth | Within 20% | **18,900 to 77,400** | **38,100 to 92,600** |
| Its admitted p99 | 2 s | **2,122 ms** | 1,474 ms |
| An epoch change: the worst second | Twice the healthy p99 | **1,764 ms** | **1,555 ms** |
| An outage: the worst 10 s, and the seal gap | 1.8 times, and 500 ms | **1,408 ms,** and 498 | **1,406 ms,** and 417 |
| Byzantine nodes from the peak, over 15 s | Twice the healthy p99 | 894 ms | **1,036 ms** |
| Consensus nodes are paused for 5 s: thousands sealed in the next seconds | No refusal, and 90% of the overload's rate after 2 s | No refusal. 5, 1, **36, 19,** 83, **15,** 57 | No refusal. 8, 32, 75, **31, 51,** 78 |
| All nodes are killed, and restart after 5 s: the same | | 7, 22, **38, 42,** 49, with 238,000 refusals | 2, 17, **25, 51, 36, 50, 44,** with 215,000 |
| The largest verifier, collector, consensus node, executor and gateway, after the first case | 128, 128, 256 MiB, and 6 GiB | 86, 75, 124, 3,996 and 3,539 MiB | 86, 72, 121, 3,990 and 3,542 MiB |

| d3a59cd0: half, 90%, last (ms after the proposal) | 25,000 tx/s | 100,000 offered |
|---|---|---|
| First vote | 45, 83, 88 | 47, 84, 93 |
| Execution | 67, 74, 74 | 110, 270, 270 |
| Draw | 147, 152, 152 | 181, 256, 256 |
| A chunk reaches its verifier | 151, 163, 181 | 199, 230, 523 |
| The verifier answers | 169, 180, 232 | 284, 460, 907 |
| Every chunk has passed | 238, 247, 247 | 658, 677, 677 |
| Receipts | 299, 309, 309 | 741, 757, 757 |

| Percent of the cores at 100,000 offered: computing, kernel, disk, stolen, idle | 832d8504 | d3a59cd0 |
|---|---|---|
| Verifier | 62, 9, 1, 2, 26 | 69, 10, 1, 4, 16 |
| Worker | 70, 5, 0, 4, 21 | 83, 6, 0, 1, 10 |
| Executor | 51, 21, 3, 2, 23 | 49, 22, 3, 1, 25 |

- **The first two runs overstated the gain.** They suggested 24% more in an overload, but had different machines. On the same ones it is 8%.
- **On quiet machines, 832d8504 already meets the targets for players and for 50,000 tx/s.** These runs show no gain there.
- **The outage silenced both of one region's gateways,** because the followers count as machines of that role. One generator of that region had 1,707 ms in its worst 10 s, and those of the other two had 833 and 813.
  With 832d8504 they had 1,626, 853 and 800. So that tail is probably the clients' change of gateway, and the changes for the onset show no gain here.
- **Byzantine nodes cost more than under 832d8504 in this run,** with a seal gap of 545 ms against 339. The second run had 894 ms. That difference is not traced.

## The same on 32 cores

Commit f14deee6, which has the restored limiter, alternated with 832d8504 on an idle machine. The first four rows are `bench/pinned.sh` with seed 3, and each of those runs passed its audit and its history check.
The last three are a devnet with `--work 5000 --verifiers 24 --gateways 4`, round trips of 80 ms and each executor on one core, whose ledger was not checked. **The host took time from the first run of 832d8504.**

| Three runs | 832d8504 | f14deee6 |
|---|---|---|
| 800 tx/s: p99 (ms) | 890, 641, 486 | 562, 514, 523 |
| An epoch change: the worst second (ms) | 2,853, 1,537, 1,575 | 1,559, 1,488, 1,608 |
| An outage: the worst 10 s (ms) | 2,597, 791, 1,226 | 996, 978, 898 |
| 6,000 tx/s offered: sealed a second, and the admitted p99 (s) | 1,354, 1,491, 1,611, and 5.9, 4.4, 6.3 | 1,597, 1,722, 1,762, and 3.7, 6.3, 5.3 |
| 5,000 tx/s offered to one-core executors: sealed a second | 1,417, 1,507, 1,607 | 1,439, 1,586, 1,541 |
| Its lowest and highest second | 21 to 2,992, 0 to 4,103, 811 to 2,285 | 953 to 1,837, 1,286 to 1,776, 1,246 to 1,995 |
| Its admitted p99 (s) | 3.9, 12.0, 3.2 | 1.9, 1.9, 1.8 |

Only the overload of the executors improves beyond the spread. The other overload seals about 10% more in the two undisturbed pairs.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 60,000 a second in an overload, evenly | A window replays each burst of seals as a burst of admissions. The pace that removed this refused load within the capacity. The workers would then be full at about 64,000 (calculated) | Their idle time fell from 21% to 10% with the pace. [Single seconds](overload-loops.md) still followed the slowest verifiers' queues |
| Full speed after a stall | Leaders change for 1.2 s, and the window then admits in bursts | The stalls above |
| An outage within 1.8 times | The first block after the change of the leader meets fewer verifiers, and clients wait before they leave a silent gateway | [The onset's trace](serial-timeouts.md), and the regions above |
| Byzantine nodes within twice the p99 | Each faulty leader in a row costs a view | 894 and 1,036 ms in two runs |
| An epoch change within twice the p99 | Nothing is ordered for 575 ms, which only two concurrent committees would remove | [Its trace](epoch-change-latency.md) |

An executor 5,000 blocks behind has still not run together with an outage and Byzantine nodes.
