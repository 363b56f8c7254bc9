# A billion entries on separate machines

## Problem

The [figures for an old ledger](aged-ledger.md) came from one machine, whose nodes shared their cores, disk and page cache. They gave 87% of a new ledger's capacity.

## Method

Commit 865c0c7 ran both ledgers on the same 13 virtual machines, with load on one at a time. The workload was `drop` with `--work 5000`.
The new ledger had 12,000,000 entries and 6,000,000 accounts, and the old one 1,000,000,000 and 60,000,000. `bench/aged-hosts.sh` evicts the state from the kernel's cache every second.
The network had 4 executors and 1 gateway with 6 AMD EPYC cores and a 3 GiB cache each, no workers, and 4 nodes of each other role, in three regions 80 ms apart.
[runs/aged-865c0c7](runs/aged-865c0c7) has the raw results. The old state and its accounts file took 17 of the 24 free GiB. The import took 209 to 371 s.

## Results

Each row lists its runs in order. The ledgers alternated, and the rows ran from top to bottom.

| Step | New | Old | Ratio | Target |
|---|---|---|---|---|
| Sealed tx/s of 10,000, for 12 s, just after the start | 8,429 | 5,805 | 69% | 80% |
| The same for 20 s | 8,937, 8,540, 8,542 | 6,100, 5,896, 5,627 | 68%, 69%, 66% | 80% |
| p99 at 5,000 tx/s, for 25 s (ms) | 747, 651, 1,002 | 1,075, 5,186, 11% refused | 1.44, 8.0, infinite | 1.2 |
| p99 at 2,500 tx/s, for 12 s (ms) | 415, 435, 410 | 411, 408, 463 | 0.99, 0.94, 1.13 | 1.2 |
| Sealed tx/s of 10,000, for 10 s, with a full cache | 7,845, 8,036, 8,591 | 5,259, 5,338, 5,770 | 67%, 66%, 67% | 80% |

On the new ledger, an executor peaked at 4,688 MiB and the gateway at 4,063 MiB, and the gateway started 12.4 s after a kill.

The rate of 2,500 was added after 5,000 had missed the target. Both ledgers passed an audit of 40 heights, and a check of all 2,566,959 confirmed outcomes.

**Capacity.** The executors limited the new ledger: their machines were 7% to 10% idle, while a verifier used 3 of its 5 cores. On the old ledger an executor took
0.73 ms per transaction instead of 0.61, which alone would give 83%. The rest is utilization: their machines were then 15% to 27% idle or waiting for the disk,
and steal time averaged 10% instead of 4%.

The idle time probably comes from bursts. The gateway reads each sender's account before it routes a transaction, and that took a median of 27 to 139 ms in overload,
against 2 to 83 ms. The blocks were also less even. No experiment isolated this cause. The disk is not the limit: it gave 57,000 random reads/s, and a node needed 0.7 per transaction.

**p99.** 5,000 tx/s are 85% of the old ledger's capacity. In those six runs, steal time reached 63% on the gateway's machine and 25% on the executors' average.
In the run with 5,186 ms it was 58% on the gateway, and transactions waited 3 s for their screening.

**Memory.** The executors peaked at 6,170 to 6,263 MiB, just above the target of 6,144, and the gateway at 5,409 MiB. Three executors had still been at 5,490 MiB
before the last six steps, so the peak may not be final. The default cache stays at 3 GiB, because a smaller one would not hold the 20,000,000 entries that
the reference workload reaches in 300 s (reasoned).

**Restart.** All five nodes of the old ledger were killed together after an overload. The gateway started in 2.8 s. By their logs, three executors took 2.2, 2.5 and 7.2 s.
The slowest had the longest replay, 76 heights, and 30% steal time. The script started the fourth before its predecessor had released the directory's lock, which is
now corrected. It took 1.8 s later on. That mistake used up the time for further restarts, so none was measured under load.

The new ledger's gateway took **12.4 s**, and its executors were not measured. A resident state has no misses, so only the 128 to 192 MiB of archived blocks bound
its replay. That replay held over 400,000 transactions and read their pages from the disk, while the other gateway filled its cache on the same machine. Without the
eviction, the kernel would have cached the state's 386 MiB, so this figure corresponds to a reboot.

## Changes to the restart, each measured alone

A profile of a replay on one machine has 80% of the CPU time in loading pages: 59% in Pebble's `Get` and 20% in building them. The time follows the number of misses since the checkpoint.

| Change | Result | Kept |
|---|---|---|
| The replay's own misses count towards the next sweep (865c0c7) | Before, each restart reset the count. In `TestRepeatedRestartsKeepTheReplayBounded`, the fifth replay exceeded twice the threshold, and now none of 20 does. A first restart gains nothing | Yes |
| `maxMissedBytes` of 56 MiB instead of 112 | 20 restarts each, on executors of one network on a busy machine: mean 1.8 s against 2.1, and maximum 2.7 s against 3.1, for 24% more written bytes | No: 13% would not bring 7.2 s to 5 |
