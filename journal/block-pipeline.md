# Overlapping the stages of a block

## Problem

On network H at 40,000 tx/s [an executor](behind-the-verifiers.md) spent 26 ms on a block's validation and then 11 on the trie, of a block interval of 55. Its event loop was 55% busy.
The ten profiles divide its 80 µs for a transaction so:

| Part | µs | Cores |
|---|---|---|
| Transport | 17 | Any |
| The trie, the proofs and the chunk data | 12 | All |
| Messages and completions on the loop, of which 5 for speculation and 1.2 for credits | 11 | One |
| Parsing the block and loading its keys | 7 | All |
| The same for speculation | 6 | Any |
| The commit | 5 | One |
| Sorting and hashing effects | 4 | All |
| BLS, the archive, the checkpoint, the scheduler, the garbage collector and the rest | 18 | Any |

The floor of the engine, which takes 39 of those, is about 7 µs (reasoned): 35 short hashes of 70 ns, 1 kB of SHA-256 input, 60 overlapped cache misses, 3 kB of copies and the replay.
No line of the engine has over 3% of the profile.

## Changes

- **The trie update overlaps the commit.** Other cores write each committed chunk, under the write lock. A rerun reverts them, so a block after one with a rerun is not overlapped.
- **The keys that runs name are loaded in advance.** A key without a slot makes the commit wait for the trie's writer. The resale log caused 17 such waits in a block, nearly half of its commit, because a resale raises its counter by 2. They fell to 0.1.
- **The next block is parsed and linked during the current one.** This helps only behind a backlog.
- **Speculation is recorded off the loop,** under a mutex. A block thus no longer returns to the loop before its commit. The sweep follows a list by age instead of visiting every speculation.
- **Effects are encoded once,** and the credits use a table whose cache misses overlap.
- **Trie paths have fewer jumps, and shards are larger,** so that they fill the hasher's 16 lanes.

## Measured

`ACCOUNTS=3000000 VERIFIERS=6 bench/executor.sh ./remint ./feeder 70000 1 14-31 0-7 8-13`, alternately on an AMD EPYC without AVX-512. A block had 3,550 transactions. The host was contended during the first run of the old version, and a little during the second.

| | Before | After |
|---|---|---|
| Mean validation + trie update (ms) | 25.9 + 9.7, 24.5 + 8.9, 21.5 + 8.5 | 24.2 + 3.6, 21.4 + 3.6, 23.9 + 3.7 |
| Mean finalization to result (ms) | 47, 27, 21 | 19, 17, 20 |
| Busy share of the loop | 43%, 36%, 33% | 25%, 20%, 24% |
| Cores of the executor | 4.30, 3.63, 3.32 | 3.40, 3.09, 3.43 |

**The CPU time was not halved.** Its change is within the noise. The changes were not timed singly. Simultaneous profiles of two executors in one network, on a busy machine and with transaction counts within 5%, gave these parts:
the trie's shards 4.0 and 2.6 s before against 3.4 and 2.3 after, the archive's append 0.38 and 0.34 against 0.13 and 0.11, and the loop 2.9 and 1.9 against 1.4 and 1.2. Most of the loop's share only moved to other goroutines.
With 100 runnable threads on 32 cores, the overlap gained no wall time, because every hand-over then waits for the operating system.

## What failed (measured)

- **Reading a chunk's memory into the cache before its commit.** Alternating by height in one process, the commit took 4.1 µs without, 3.9 with, and 4.0 with the slot table too. The second executor had 4.0, 4.1 and 4.3.
- **Putting the keys of an account into one cache line of the slot table** showed no gain in `BenchmarkExecutorCPU`. It was removed.
- **A window of 60 ms for the workers, instead of 30.** On H at 56,000 tx/s with `--work 1000`, before these changes, runs that exceeded the window took 17% of the executors' CPU time, while the workers were 25% idle.
  The same benchmark at that rate and work, with a worker of 8 cores, had validations of 29.7, 27.3 and 24.9 ms with 30, and 32.7, 29.7 and 28.3 with 60. The executor took 4.07, 2.86 and 2.63 cores against 2.98, 2.84 and 2.73.
  That is no clear gain, so the window stays. Machines with stolen time may differ, and the longer write lock makes speculation arrive in bursts.

## Not done (reasoned)

- **Committing a block during its parent's trie update.** Its first key without a slot would wait for that whole update.
- **Leaving applied chunks in the trie during a rerun.** Checkpoints, snapshots and rollbacks would all have to know a half block.
- **Keeping slots from speculation to the block.** It would save about 4 µs, but needs a second coherent copy of the state.

The commit is now the longest stage, and the market's counters are 40% of it. On H the sync of a result's record took a further 8 ms at the median and 46 at the p99. I4 requires it.
