# Executors in a traced outage and overload

## Problem

Executors lagged in every run on network H, and the [outage's worst seconds](failures-on-900-nodes.md) came long after its onset. The guess was that lagging suppliers, or something that builds up
towards dead peers, delayed the blocks. One traced run of commit 3c97040c, on machines that lost about a tenth of their time, tested that.

## Executors were not on the critical path (measured)

The *deciding check* is the one with which the first executor saw every chunk of a block pass. Figures are p50 / p90 in ms.

| | Step | Outage, first 1.6 s | Outage, from 4 s on |
|---|---|---|---|
| Deciding checks that were pushed at the draw, as hedges, and pulled | 296, 14, 0 | 20, 9, 0 | 379, 117, 4 |
| Of those pushed at the draw: from the supplier's draw to the verifier | 16 / 32 | Not computed | 15 / 32 |
| Their wait in the verifier's queue | 0 / 0 | 323 / 468 | 101 / 206 |
| Their run | 28 / 55 | 83 / 211 | 83 / 164 |

- **Dead suppliers affected three heights.** They had offered those before they failed.
- **A lagging executor supplies little.** The one that lagged by 250 ms in the median offered 110 of 380 results, and the p90 of its pushes was 18 ms later than that of any other.
- **The order of the pushes hardly matters.** An executor's first eight arrived 7 ms after its draw, and its fiftieth 12 ms after. At 3,000 tx/s the figures were the same.
- **Nothing built up.** No executor's lag or slow syncs grew during the 30 s. Frames for dead peers began to expire after 15 s, without an effect.
- **The late peak did not recur.** The statistics of the earlier run place it at the verifiers: a check waited up to 3.4 s in their queues, and no result waited over 0.55 s for its draw. Its cause remains untraced.

## Two suspected causes of lag

**Contracts overflowed to the executor while its worker had idle cores.** At 56,000 tx/s with `--work 1000`, two sampled workers were 13 to 39% idle. Most executors were about 15% idle, and the fourth result came 500 to 950 ms after
the proposal. The likely reason, read from the code: speculation waits for a block's write lock, and the burst that follows exceeds the workers' window of 30 ms.

**An executor kept three cores in reserve after its worker had failed.** Its runs used 3 of the other 5, and a sixth of its transactions reached their block without a run.

## Options

`bench/executor.sh` ran on 32 idle cores with 2,000,000 accounts, `--work 1000` and 50,000 tx/s: 8 cores for the executor and 8 for its worker, of which a real-time thread took 12% in bursts. The versions ran alternately, three times, and all held the rate.

| Option | Executor's cores | Finalization to result, p50 (ms) |
|---|---|---|
| A window of 30 ms | 4.14†, 3.03, 3.05 | 33†, 21, 26 |
| A further 40 ms of work waits at the executor | 2.67, 2.56, 2.71 | 37, 30, 36 |
| A window of 70 ms | 2.91, 2.53, 2.60 | 40, 24, 25 |

† The host was contended.

A fixed window of 70 ms would let a block wait 280 ms for a worker at a quarter of its speed. So a worker has it only while its measured queue is shorter than that. The executor also uses all cores for runs while no worker is active.

**Neither change has an established gain.** The same benchmark compared commits a4217fe4 and e28f21a2 on a contended host, whose cores waited 1 to 44 s in a run. The executor used 4.16, 3.73 and 3.43 cores before, and 3.47, 3.87 and 4.08 after.
The runs with a stopped worker did not finish, with either commit. Network H then ran **once** with 3c97040c and once with these and other changes:

| | Before | After |
|---|---|---|
| Overload: the executors' CPU time for a run (µs) | 102 | 98 |
| Overload: finalization to result, p99 (ms) | 862 | 496 |
| Outage: rounds a second in which a block requested runs | 11.5 | 2.2 |
| Outage: proposal to result on the two executors without a worker, p50 (ms) | 321, 521 | 225, 527 |

**My guess that the reserved cores caused that lag was wrong.** The runs now keep up, but those executors still lag, probably because their whole machine is short of CPU time. The other six had their results after 61 to 111 ms.

## The ceiling with `--work 1`

The same executor held 100,000 tx/s in three runs, on 4.8 to 5.8 cores. It supplied only three verifiers, and had no network between machines. Of its 48 µs for a transaction, the trie took 6.7, speculation 5 to 6,
the serial commit 3.6, the hashing of effects 3.4, parsing 2.3 and the event loop 2.2. On network H, the transport's goroutines took a fifth of the process, and the kernel about 1.3 further cores.
**No change here raises that ceiling,** except that the transport no longer looks up its counters for each message (0.6% of the profile).

Not built (reasoned): each remaining item is at most 1.5% of the profile. They are the growth of new goroutines' stacks, the sort of a chunk's keys, and the second hashing of a batch that two chunks share.
