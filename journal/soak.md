# Long runs: memory and disk

## With the state on disk and an archive

### Problem

With the state on disk and old blocks in an archive, memory should be flat, and disks should grow only with accounts and items.
The longest recorded run of that design had 1,620,000 transactions.

### Runs (measured)

Both used `bench/soak.sh`: 25 nodes on about 6 cores, `market` at 3,000 tx/s with 300 reads/s, a new client every minute, 100,000
accounts, 3,000,000 entries and a cache of 128 MiB. The samples are in `runs/soak`.

| | First | Second |
|---|---|---|
| Code | `00863e8` | `9b6735f` with the change of `cfc1447`, so with both fixes below |
| Changed constants | None | Expired nonces kept for 10 minutes, and 4,000 heights on consensus nodes |
| Minutes, retained heights | 60, 10,000 | 30, 1,500 |
| Manual step | In minute 17, three executors and `gateway-1` restarted with 1,500 heights, to save disk | From minute 0, `executor-3` and `gateway-1` ran without the fixes, as controls |
| Sealed, refused, timed out | 10,189,779, 430,221, 0 | 5,344,256, 55,744, 0 |
| Audit of 1% through the archive | Passed in 211 s | Passed in 110 s |

The refusals came in minutes when other jobs raised the machine's load average to between 200 and 525. One client of the first run was
refused during its setup and sent nothing. Every read was answered, and no node logged a warning. A fifth of the first run's transactions
had the outcome `failed`. In 301 exported heights all were `not_owner` or `not_listed`: each client assumes the genesis owners of old items.

**The hour was not flat.** The table has the greatest resident memory in MiB of each ten minutes.

| Until minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| `executor-0` | 1,906 | 2,015 | 2,174 | 2,203 | 2,285 | 2,414 |
| `gateway-0` | 932 | 1,145 | 1,636 | 1,815 | 1,940 | 1,987 |
| Consensus nodes, collectors | 54, 53 | 52, 54 | 54, 57 | 54, 57 | 54, 56 | 56, 56 |
| Verifiers | 89 | 91 | 100 | 101 | 102 | 105 |

The verifiers' rise was not traced. Their live heap stayed at 11 to 17 MiB, under a soft limit of 90 MiB.

### Free slots of the state cache

`remint_state_cache_bytes` stayed at its limit, but in heap profiles the slab of leaf records grew from 41 to 82 MiB in 20 minutes, and to
108 MiB by minute 54. A freed record was reused only for the same size. Nonce buckets grow through 16 sizes, and each size kept its peak.

| Option | Assessment |
|---|---|
| Count free slots against the limit (reasoned) | Memory is flat, but unused sizes shrink the cache for good. |
| Move records to compact the slab (reasoned) | A hard bound, but it needs the write lock and a traversal. |
| **Split longer free runs, and merge adjacent ones** (`95cc377`) | Nothing changes until an eighth of the slab is free. |

In a test in which every record grows through 16 sizes, the slab is 1.45 times the live records instead of 8.2. With merged runs no
longer than one record it was 1.55 and rising. A merge of the largest default slab, 1 GiB, holds the allocator for 65 ms. In the second
run the cache allocated 149 and 152 MiB, against 175 and 176 MiB on the controls.

### Arenas of malloc

The larger part was in no heap profile. Resident memory minus the Go runtime's rose from 282 to 1,284 MiB on the gateway, whose Pebble
caches total 704 MiB, and from 233 to 741 MiB on the executor, whose caches total 460. I first took it for those caches filling.
`/proc/PID/smaps` showed about 20 heaps of glibc's per-thread arenas. Any thread allocates a block, so each arena keeps its own peak.

| Option | CPU in `BenchmarkAgedState/resale`, 8 threads, 60,000,000 entries, 256 MiB |
|---|---|
| `malloc_trim` on a timer | Not measured. It locks each arena for a scan, and frees only whole pages. |
| Two arenas | 3 and 4% more. The bound is twice the caches. |
| **One arena, and `mmap` from 2 MiB** (`cfc1447`) | 6 to 13% more in five concurrent pairs. The threshold alone cost nothing. |

That benchmark misses the cache 2.9 times per transaction, and the cost on a network was not measured. In a test in which eight threads
read in turn, a cache of 64 MiB took 177 to 186 MiB before, and less than 80 now. In the second run, in MiB outside the Go runtime:

| Minute | 6 | 14 | 18 | 22 | 26 | 30 |
|---|---|---|---|---|---|---|
| Executor, control | 247, 326 | 308, 420 | 316, 460 | 327, 475 | 330, 543 | 331, 604 |
| Gateway, control | 328, 381 | 373, 532 | 421, 554 | 435, 626 | 436, 669 | 427, 695 |

Both are still below the sum of their caches, so they can rise to it. Consensus nodes took 79 MiB from the start of the second run,
against 52 in the first. The cause was not investigated.

### An executor's first two minutes

On separate machines an executor had gone from 1.1 to 2.0 GiB within 500,000 transactions. At `00863e8` on one machine, with `drop` at
6,000 tx/s, 6,000,000 accounts and a cache of 3 GiB, each 252,000 transactions took it from 2,174 to 3,191, 3,703 and 3,786 MiB. About
450 MiB are the caches of chunk data and batches, 112 MiB new state, and most of the rest the allowance of 1 GiB of garbage. In the third
part, one executor and two verifiers were paused for 75% of the time, and that executor ended at 3,811 MiB. So it is no leak.

### Disks

In the first run, an executor's blocks took 580 B per transaction until the first deletion, peaked at 2,193 MiB and ended at 1,189. A gateway's index stayed near 300 MiB
from minute 20. The hour is shorter than two default limits, so the consensus stores grew to 65 MiB, and nonce buckets were never evicted. In the
second run, a consensus node's stores stayed at 11 to 12 MiB from minute 8.

### Ninety minutes with both fixes

The unmodified `02981f1` ran for 90 minutes. [The manual](runs/before-ccfd265/README.md#a-long-run) has the table. Blocks of 40 ms let consensus nodes reach their
limit of 112,500 heights, after which their stores moved between 131 and 149 MiB.

| MiB in minute | 30 | 40 | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|
| `executor-0`: outside the Go runtime, state cache with free slots | 388, 149 | 400, 150 | 421, 151 | 417, 154 | 448, 155 | 455, 155 | 471, 184 |
| `gateway-0` | 426, 157 | 473, 163 | 490, 163 | 495, 165 | 494, 167 | 501, 167 | 528, 167 |

The first figure still rose by about 1 MiB a minute, which the garbage hides in the resident memory. On the executor it has just reached the sum of
Pebble's caches, so only a longer run can show that it stops there. In the last minutes other jobs raised the load average above 400, the executor's cache overflowed,
and it kept the slots. Two of the 90 clients were refused during their setup and sent nothing. Of the sealed transactions 22% failed, as in the first run.

### That rise is the block cache (measured)

A run of 55 minutes separated the two explanations. It used `bench/soak.sh` at `9710d67c`, with 18 nodes, `market` at 1,500 tx/s, blocks of
100 ms and 1,500 retained heights, on a machine with load averages of up to 330. A patch logged `mallinfo2` and the sizes of Pebble's caches,
and gave two executors and a gateway a sixteenth of the room for cached blocks, so that theirs were full within minutes.

| MiB outside the Go runtime in minute | 5 | 10 | 20 | 30 | 40 | 50 | 55 |
|---|---|---|---|---|---|---|---|
| Executor, default caches | 187 | 225 | 270 | 291 | 318 | 335 | 328 |
| Executor, small caches | 140 | 151 | 162 | 164 | 164 | 165 | 166 |
| Gateway, default caches | 220 | 291 | 328 | 373 | 407 | 440 | 440 |
| Gateway, small caches | 168 | 173 | 183 | 184 | 184 | 183 | 185 |

With full caches, the figure rose by at most 0.11 MiB a minute from minute 20, and malloc's heap stayed at 49 to 50 MiB. On all four
nodes, malloc's live bytes were those of the cached blocks plus at most 13 MiB. So it is no leak. The default caches fill slowly, because
compactions delete the tables whose blocks they hold, and the heap keeps their highest level. No run has seen them reach their limit.

### Limits

`DISRUPTIONS=1`, which keeps the epoch changes and restarts of the run below, has not run in its present form.

## With the state in memory, through bursts, epoch changes and restarts

### Problem

The tests last seconds, and a network must run for years. No run had shown whether memory grows
beyond the state, or whether the disks of collectors and verifiers level off.

### Method

`bench/soak.sh` at `198a0f1` repeats the run. It used commit `a54d09d` and the `small` profile with `--work 20`,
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

### Transactions (measured)

All 11,520,000 transactions were sealed, with no refusal, skip or timeout.

| Load | p50 | p99 | Longest wait | Longest gap between seals |
|---|---|---|---|---|
| Six base runs | 79 to 97 ms | 123 to 526 ms | 982 ms | 394 ms |
| Twelve bursts | 96 to 461 ms | 133 to 876 ms | 978 ms | 310 ms |

60,013 had the outcome `failed`: 53,387 in the last base run and the rest in five bursts. In 303
exported heights of that run, all were trades with `not_owner` or `not_listed`. The generator
assumes that genesis items still have their genesis owners, which earlier runs had changed.

A restarted executor or gateway was ready after 5 to 13 s, and any other node within about 1 s.

### Memory (measured)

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

### The leak

After the first epoch change, the executors' live heap rose by about 450 MiB and stayed there. The
heap profile had 766 MiB under `encodeChunkData`, twice the cache's bound of 384 MiB. The second
change added nothing, so exactly one stopped role was reachable.

The first suspects were the routes that the supervisor registers once, and `replica.Memory`. Neither
refers to a stopped role. `roles.Supervise` returned the first epoch's role, and `launch` keeps that
result for the readiness check. It now returns only the check and the handler (`e954c9a`).

The executor that joined in epoch 3 had the fix, and stayed 470 to 480 MiB below the others through
three more changes. After the restart all four had it, and the next change released their caches.

### Disk (measured)

| Role | MiB at 665, 1,920, 2,880 and 3,600 s | Trend |
|---|---|---|
| Collector | 95, 94, 95, 42 | Level from the first minute, at most 99. Five recycled logs take 88 |
| Verifier | 8, 8, 8, 5 | Level from 8 minutes, at most 9 |
| Consensus | 26, 20, 20, 11 | About 2 MiB per minute, erased at each epoch change |
| Executor | 1,072, 2,412, 3,462, 4,174 | About 350 B per transaction |
| Gateway | 1,160, 2,718, 3,892, 4,764 | About 400 B per transaction |

### Audit

The full audit checked about 17,000 tx/s, so it needed about 11 minutes. It was stopped after 175 s
and 19,033 heights, with no mismatch. It used 2 of the 32 cores; the cause was not investigated.

`audit --sample 0.01` passed in 50 s. It checked the seals of all 72,527 heights, executed 113,871
transactions again and ended at the gateway's state root. `audit --recent 2000` passed too.

### Limits

- An epoch change replaces every role but the gateway's, so growth within one epoch was observed for
  at most 11 minutes. The longest process lifetime was 54 minutes.
- No process ran the fix for the whole hour. The longest did for 29 minutes.
