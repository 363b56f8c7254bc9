# Why executors lag, and what one can execute

## Problem

On network H at commit e072ed50, [executors lagged at every rate](failures-on-900-nodes.md). Their traces and profiles give:

| Per executor | 25,000 tx/s, `--work 1000` | 75,000 tx/s, `--work 1` |
|---|---|---|
| Median execution of a block, of which one comes every 55 ms | 11 to 27 ms | 35 to 56 ms, and 76 to 183 ms with a quarter or more stolen |
| Event loop: share of the time in callbacks | 39% | 70% |
| Event loop: share of the time on a core | 24% | 29% |
| Pebble's writes of files, as a share of the CPU time | 4.6% | 7% |

- **The loop was blocked.** A local execution trace at 75,000 tx/s showed it waiting for the speculator's lock for 22% of the time. It feeds the workers and starts each pass of a block.
- **Lag sustained itself.** One second of it fills the memory for speculation. New batches were then shed, and ran only one block ahead, in series with the commit.
- **Lagging executors did useless work.** In the outage, two executed 104 and 28 blocks and signed none, because all were sealed. They took write sets only at 32 heights behind the seal.
- **A new page of the page cache costs about 4 ms per megabyte** on those machines, [like one of the heap](resident-heap.md). Pebble reuses its log files, and the same bytes cost a fifth as much there.
- **Seven executors compacted their state in the same 4 s,** because all have the same writes. Syncs of batches then took up to 1.2 s.

## Roofline (calculated)

From 25,000 to 75,000 tx/s, an executor without stolen time went from 2.3 to 4.4 cores: 42 µs for each further transaction, and its machine from about 45% to 70% busy.
At 100,000 tx/s it would be 85% busy, so **only executors that lose under 15% of their time can hold that rate**. Six of ten did, and a result needs four.

The serial commit takes 3.9 µs, which allows 250,000 tx/s. But a block took 9 to 12 µs per transaction, because the load, the commit, the last writes to the trie
and the speculation that the write lock had held back followed each other.

## One executor (measured)

`bench/executor.sh` ran on 32 idle cores with 2,000,000 accounts and `--work 1`: 8 cores for the executor, and 4 for its worker. In the second scenario, a real-time thread took 40% of each of
the executor's cores in bursts of 2 to 18 ms. The versions ran alternately, three times. Figures are executed transactions per second.

| Version | 150,000 tx/s offered | 90,000 offered, 40% stolen | Loop in callbacks |
|---|---|---|---|
| badb2c8e | 57,100†, 102,900, 96,600 | 57,200†, 72,000, 56,200 | 48 to 54% |
| The speculator's queue has its own lock, and results are accepted off the loop. A parallel loop does not wait for goroutines without work | 97,600, 96,300, 86,300 | 62,900, 71,600, 62,700 | 25 to 29% |
| Also: a waiting block is committed while its parent is written, and `Persist` writes off the loop | 111,400, 101,000, 110,000 | 65,700, 81,600, 74,600 | 26% |

† The host was contended: its cores waited 99 s, against 2 to 27 s in the other runs.

**My guess that the lock limited the rate was wrong.** It only halves the loop's busy time. The overlap gains about 14% and 19% over the second row in the median. With stolen time the ranges overlap.
Nearly all these runs shed batches, so they measure an executor that is already behind.

## The skipped backlog (model)

Network H at 25,000 tx/s, with `-executor-speed 0.62` and `-scenario slow -period 2s`, seeds 1 and 2. A *timely* result is one whose executor saw the draw before the seal.

| An executor takes the drawn heights from write sets | Timely results | Finalization to result, p99 (ms) | Wait, p50 / p99 (ms) |
|---|---|---|---|
| Never | 1,280, 1,368 | 1,968, 1,921 | 582 / 898, 554 / 826 |
| If its lag has grown by 2 heights | 1,491, 1,578 | 580, 520 | 527 / 884, 516 / 858 |
| **If its lag has grown by 5 heights** | 1,536, 1,662 | 635, 493 | 517 / 804, 480 / 792 |

An earlier series skipped only if a quarter of the last block had lacked runs. It had 1,355 and 1,459 timely results, against 1,202 and 1,370 without any skip, and 1,562 and 1,553 with a skip at every lag.
A slow executor with a fast worker has its runs, and lags all the same. In the outage, the chosen rule lowered the executors' p99 from 1,805 to 607 ms, and left the wait unchanged.
The model has no cost for the trie when it applies a write set, so it favours skipping.

## Network H again (one run, on other machines)

Commit d850f6b5 had neither the skipped backlog nor the drawn thresholds. Its workers lost 21% of their time instead of 7%, so only shares of CPU time are comparable.

| | e072ed50 | d850f6b5 |
|---|---|---|
| Writes of blob files, each of which now evicts the fifth last from the page cache, in the overload, at 45,000 and 38,700 tx/s | 2.0% | 0.5% |
| The same in the first seconds of the step, before four files exist | 2.2% | 1.8% |
| Event loop in callbacks, in the step and in the overload | 39%, 47% | 38%, 36% |

A quarter of the step's blocks overlapped their parent. One executor still lagged by 1.3 s and signed nothing, and two lagged by 2 to 3 s in the outage.

## Only reasoned

| Change | Reason |
|---|---|
| Shed batches are run three blocks ahead | A block is prepared two blocks before its result |
| Each state store draws its compaction threshold, from 4 to 7 sweeps | The compactions of the executors drift apart. An old ledger reads up to three more filters for a page, which was not measured |
| `Persist` queues its batch | Pebble blocks a write for two syncs whenever it replaces a memtable, which an executor's batch store does every 1.6 s at 75,000 tx/s |

## Not done

- **Applying writes that f+1 executors have signed, before their seal.** It would return an executor about 300 ms sooner, but needs unsealed foreign writes in the replica, and their rollback.
- **Counting events on another core.** `FinishChunk` is a third of the commit, but it reads and writes records that runs use.
- **Less allocation.** An executor allocates 8.6 kB for a transaction, and no site has more than 13% of that. Collection and write barriers take 6% of its CPU time.
- **Gateways.** Their index, trie and compactions take 12, 15 and 9% of their CPU time. Only the changes to the stores apply to them.
