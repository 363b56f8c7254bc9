# The cost of misses at a billion entries

## Problem

At a billion entries, one machine sealed 63% of a new ledger's rate, with five times its p99, and a restart took 6.2 s ([state-on-disk.md](state-on-disk.md)).
No profile existed at that size, and the memory had no limit.

## Roofline and profile

`drop` misses 0.6 to 0.7 pages per transaction in runs of 30 s, because each run has other busy accounts. A miss needs one read call (5 µs from the kernel's cache, about 20 µs from the
disk), 95 hashes (10 µs) and 330 written bytes, so the floor is 10 to 20 µs per transaction. An executor at 15,000 tx/s, on a nearly saturated machine, took in µs per transaction:

| Pebble's `Get` | Of that, `pread` | Decoding, hashing, building | Capture | Flushes, compactions | Finding stubs | Eviction |
|---|---|---|---|---|---|---|
| 30, and 44 before the first two changes below | 4 | 18 | 7 | 6 | 5 | 6 |

The same `Get` takes half as long in `BenchmarkAgedState`. It has no hot spot: it visits two memtables and several levels, and waits for memory at each.

## Changes, each measured alone

| Change | Gain |
|---|---|
| One level of index per table (`6870d7d`) | `Get` 8.7 to 7.9 s, and 75 to 72 µs per transaction, in concurrent runs of the benchmark |
| Sorted groups of up to 32 reads, and then their builds, instead of 4 per goroutine (`b591ee5`) | 6.0 to 4.2 s, on two executors of one network. Groups shrink on a slow disk |
| The cache grows ahead, in the background (`70ca88d`) | Three updates of 15 to 17 ms in 1,500 became none. Where a megabyte costs 5 ms, a growth held the write lock for 80 to 200 ms, in the same block on all executors (reasoned). The stalls of T1 were not periodic, so it is not their main cause |
| Preload the accounts' references and allocate the cache at the start (`e24df39`) | The first three seconds of a step to 10,000 tx/s had a p99 of 743, 851 and 585 ms, and then 407, 443 and 458. The run's went from 690 to 412 ms. The earlier machine also lost more time to other tenants |
| At most 112 to 168 MiB of misses between sweeps (`7ddcd1d`) | Restarts took 3.3 and 5.9 s before, with the files partly cached, and 4.4 and 5.5 s after, without. That shows no gain |
| Concurrent table writes (`07066b9`), and no scan of the genesis items by a new gateway | Together, ready after 97 s instead of 305 |

Sweeps that misses start now have jitter (`e34e4a7`), because all replicas swept at the same moment. That was not measured alone.

## What did not help

| Option | Result |
|---|---|
| One Pebble iterator for a group's reads | 2.5 s against 2.1 s with `Get` |
| Compacting level 0 at a threshold of 2 instead of 8 | 2.2 s against 2.1 s |
| Loading a page level by level before freeing it | 1.15 s against 1.07 s |
| Remembering page IDs within a capture | 1.90 s against 1.86 s |
| Multi-buffer SHA-256 (reasoned) | About 8 µs per transaction, for assembly of our own |
| Building only the requested path (reasoned) | Saves no hash, because the siblings' hashes are needed. At most 12 µs |
| File offsets in the references, without Pebble (reasoned) | About 30 µs, the only large gain left. It writes whole pages, eight times the bytes, and needs its own garbage collection and crash recovery |

The extra cores of a whole executor did not fall measurably: 85 µs per transaction before and after, though the earlier figure is without a memory limit.
Misses remain at four times the roofline or more.

## The worse runs

All are at a billion entries with 6 GiB. The tail follows the machine's spare CPU time: at 15,000 tx/s a fifth of it is idle.

| Code | Round trip | Time lost to other tenants | p99 at 15,000 tx/s | Sealed of offered |
|---|---|---|---|---|
| `8d859ef` | None | 517 s in 317 s | 1,612 ms, then 17% refused | 9,319 of 35,000 |
| `e34e4a7` | 80 ms | 151 s in 322 s | 865 and 692 ms, against 485 on a new ledger | 16,716 of 35,000 |
| `e34e4a7` | 80 ms | 427 s in 664 s | 1,159 ms, against 376 | 18,801 of 22,000 |
| `704e058`, in the manual | 80 ms | 21 s in 559 s | 468 ms | 17,345 of 22,000 |

## A mistake in the method

With 3,000 reads/s, the first run sealed 8,000 tx/s at a p99 of 369 ms, which is impossible. The six nodes share the imported tables through hard links, so each could use
the pages that were charged to the others, and together they cached all accounts. The script now drops that cache before each phase. Within a phase a page
is still read once for all nodes, so the limit on reads applies to them together. That is also why a gateway, which reads first, pays more than an executor.
At 120,000,000 entries the state on disk is smaller than the memory limit.

## Disk per transaction

Tables and blob files after 150,000 to 180,000 transactions among 2,000,000 accounts, in bytes per transaction:

| Load | Local blocks | Archive's blocks | Archive's index |
|---|---|---|---|
| `market`, one client | 375 | 165 | 31 |
| `market --players` | 450 | 172 | 27 |
| `drop --players` | 394 | 146 | 27 |
