# One-hour run: memory and disk through bursts, epoch changes and restarts

## Problem

The tests last seconds, and a network must run for years. No run had shown whether memory grows
beyond the state, or whether the disks of collectors and verifiers level off.

## Method

`bench/soak.sh` repeats the run. It used commit `a54d09d` and the `small` profile with `--work 20`,
on a shared 32-core machine with load averages of 10 to 42.

- The `drop` workload at 3,000 tx/s, in six consecutive runs of 10 minutes.
- Twelve bursts of 6,000 more tx/s for 10 s, one every 5 minutes.
- Seven epoch changes: a verifier, a collector, an executor and a consensus node were replaced, and
  three changes were empty.
- A restart of all 25 nodes, one at a time, from 3,060 to 3,244 s.
- Every node's metrics and data size, every 30 s.

The script was written during the run, which used its functions for the changes and restarts. The
first burst came about 2 minutes late and the first change 3 minutes late. The script as a whole ran
only with a compressed schedule of 77 s. Processes started after 1,332 s had the fix below.

## Transactions (measured)

All 11,520,000 transactions were sealed, with no refusal, skip or timeout.

| Load | p50 | p99 | Longest wait | Longest gap between seals |
|---|---|---|---|---|
| Six base runs | 79 to 97 ms | 123 to 526 ms | 982 ms | 394 ms |
| Twelve bursts | 96 to 461 ms | 133 to 876 ms | 978 ms | 310 ms |

60,013 had the outcome `failed`: 53,387 in the last base run and the rest in five bursts. In 303
exported heights of that run, all were trades with `not_owner` or `not_listed`. The generator
assumes that genesis items still have their genesis owners, which earlier runs had changed.

A restarted executor or gateway was ready after 5 to 13 s, and any other node within about 1 s.

## Memory (measured)

MiB, the maximum over a role's nodes in the 70 s before each time. The live heap is the
garbage collector's goal divided by 1 + GOGC/100. Each row but the last ends at an epoch change.

| Time, s | Entries, millions | Gateway live / resident | Executor live / resident | Fixed executor live / resident | Collector, verifier, consensus resident |
|---|---|---|---|---|---|
| 665 | 2.21 | 315 / 767 | 759 / 1,780 | | 49, 55, 46 |
| 960 | 3.09 | 385 / 973 | 1,295 / 2,475 | | 49, 64, 48 |
| 1,440 | 4.57 | 544 / 1,260 | 1,455 / 2,869 | | 51, 64, 49 |
| 1,920 | 5.97 | 686 / 1,585 | 1,605 / 3,189 | 1,134 / 2,353 | 51, 64, 49 |
| 2,400 | 7.40 | 824 / 1,803 | 1,726 / 3,346 | 1,248 / 2,653 | 51, 64, 49 |
| 2,880 | 8.88 | 1,000 / 2,120 | 1,898 / 3,517 | 1,416 / 2,617 | 52, 66, 49 |
| 3,600, after the restart | about 11.0 | 1,226 / 2,784 | | 1,636 / 3,200 | 50, 57, 47 |

The live heap grows by 108 B per entry on a gateway and 102 to 109 B on an executor. In the heap
profiles at 2,854 s, the trie accounts for 908 of a gateway's 997 MiB. An executor adds its chunk
cache and the batches, about 450 MiB. Resident memory adds garbage, up to 1 GiB, and Pebble's caches.

Goroutine counts have no trend: at most 60 on a collector, 38 on a verifier, 69 on a consensus node,
120 on an executor and 216 on a gateway, during a burst. Open files rose from 85 to 275 on the
executors that served the new one's backfill. They are archive tables, which Pebble limits to 1,000.

## The leak

After the first epoch change, the executors' live heap rose by about 450 MiB and stayed there. The
heap profile had 766 MiB under `encodeChunkData`, twice the cache's bound of 384 MiB. The second
change added nothing, so exactly one stopped role was reachable.

The first suspects were the routes that the supervisor registers once, and `replica.Memory`. Neither
refers to a stopped role. `roles.Supervise` returned the first epoch's role, and `launch` keeps that
result for the readiness check. It now returns only the check and the handler (`e954c9a`).

The executor that joined in epoch 3 had the fix, and stayed 470 to 480 MiB below the others through
three more changes. After the restart all four had it, and the next change released their caches.

## Disk (measured)

| Role | MiB at 665, 1,920, 2,880 and 3,600 s | Trend |
|---|---|---|
| Collector | 95, 94, 95, 42 | Level from the first minute, at most 99. Five recycled logs take 88 |
| Verifier | 8, 8, 8, 5 | Level from 8 minutes, at most 9 |
| Consensus | 26, 20, 20, 11 | About 2 MiB per minute, erased at each epoch change |
| Executor | 1,072, 2,412, 3,462, 4,174 | About 350 B per transaction |
| Gateway | 1,160, 2,718, 3,892, 4,764 | About 400 B per transaction |

## Audit

The full audit checked about 17,000 tx/s, so it needed about 11 minutes. It was stopped after 175 s
and 19,033 heights, with no mismatch. It used 2 of the 32 cores; the cause was not investigated.

`audit --sample 0.01` passed in 50 s. It checked the seals of all 72,527 heights, executed 113,871
transactions again and ended at the gateway's state root. `audit --recent 2000` passed too.

## Limits

- An epoch change replaces every role but the gateway's, so growth within one epoch was observed for
  at most 11 minutes. The longest process lifetime was 54 minutes.
- No process ran the fix for the whole hour. The longest did for 29 minutes.
