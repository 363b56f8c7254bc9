# Capacity of an executor, its workers and a gateway

## Problem

A network of 2,048 cores had sealed about 75,000 of 100,000 tx/s with `--work 1000`, and the executor process was
[the suspect](executor-cpu.md). One machine could not repeat that, because a gateway and a verifying client cost more than an executor.
`bench/feeder` therefore signs its load in advance and sends it straight to the collectors. It checks no receipt, and no audit follows,
so these runs measure cost only. Each covers 6 s on one virtual machine with 32 cores, with one executor and 3 verifiers.

## Workers on the peer selector (measured, chosen)

The selector and one shared window replace the [reported speed and the copies of awaited jobs](slow-workers.md).
The runs alternated, at 3,500 tx/s with `--work 5000`, 300,000 accounts, an executor of 2 cores and three workers of one.
The cells are the mean and, in brackets, the p99 of `finalization_to_result` in milliseconds.

| One worker is | Before | After |
|---|---|---|
| Healthy | 7.4, 10.2, 9.6 (48, 67, 88) | 3.8, 4.7, 4.8 (23, 31, 30) |
| Paused | 18.1, 14.8, 18.1 (80, 114, 78) | 4.6, 8.1, 7.0 (40, 113, 52) |
| At a quarter of its speed | 23.8, 34.4, 20.9 (100, 130, 83) | 11.7, 10.9, 14.7 (66, 77, 80) |

Other tenants delayed all three runs before the change, but only the second one after it, so that pair is the fairest. With a fault,
3.5 to 8.5 jobs a second run twice, against 0.7 to 3.0 before.

## One multi-pairing for the approval sums (measured, chosen)

`SumApprovals` was 23% of the executor's profile, with a final exponentiation for each group. It now verifies all sums together, and
bisects by group only after a failure. An invalid approval therefore costs one multi-pairing more, until its verifier is marked faulty.

| Three alternating runs | Before | After |
|---|---|---|
| `BenchmarkSumApprovals`, 40 chunks in 40 groups, one core (ms) | 39.6, 37.3, 41.5 | 18.4, 17.7, 16.1 |
| The same chunks in the few groups of 546 verifiers (ms) | 4.3, 4.0, 3.5 | 3.3, 3.2, 3.1 |
| The executor's cores at 70,000 tx/s | 6.28 (with a backlog), 4.01, 3.96 | 3.62, 3.44, 3.43 |
| Executed of 100,000 tx/s | 85,960, 85,795, 93,749 | 70,246, 91,612, 100,225 |

The last two rows are `bench/executor.sh ./remint ./feeder RATE 1 0-17 18-25 26-27 28-29 30-31`. **The gain belongs to networks with few
verifiers.** On network A it is about 0.02 cores. In the last row the verifiers were the limit, so it shows no gain.

## Where the limit is (measured)

With `--work 1`, because 32 cores cannot also run the contract at these rates. The contract does not run in an executor whose workers keep up.

| At 70,000 tx/s | CPU per transaction | Busiest serial stage |
|---|---|---|
| Executor, on 8 cores | 49 to 52 µs | A block's validation and trie update, 48% of the time; the event loop, 32% |
| Gateway, which only follows | 26 to 27 µs | The commit, 20% |
| Workers | 41 to 42 µs | |
| One check | 72 to 73 µs | |

A verifier checks at most two chunks at a time, so three of them check at most 92,000 tx/s. For the next runs only, the loop condition in
`Verifier.scheduleTasks` was `v.runningCount < 4`. The product keeps its limit, because a real network spreads its chunks over many verifiers.

| Offered, three runs each | 100,000 tx/s | 120,000 tx/s |
|---|---|---|
| Executed | 100,381, 99,447, 100,388 | 102,583, 108,438, 119,554 |
| p99 of `finalization_to_seal` (ms) | 318, 310, 309 | 2,001, 2,543, 873 |
| The executor's cores, of 8 | 4.9, 4.4, 4.4 | 6.4, 5.3, 5.4 |
| Share of the time in a block's validation and trie update | 70%, 60%, 58% | 97%, 74%, 75% |
| The gateway's cores | 2.3, 2.2, 2.2 | 2.5, 2.0, 2.5 |

**One executor holds 100,000 tx/s on loopback, and a gateway stays at its sealed height.** At 120,000 the verifiers fell behind in every run,
and in the first the executor did too.

A first attempt with 12 verifiers executed only 44,000 to 65,000 of 100,000 or 140,000 tx/s. Their two checks per chunk saturated the cores
that they shared with the collectors, and seals fell 3 s behind.

## Not done (reasoned from profiles)

| Option | Why not |
|---|---|
| Sharding the state over workers | The trie and the loading of keys are under a third of the process, and already use all of its cores. A lost worker would cost a shard. |
| Moving the speculator's maps off the event loop | The whole loop takes 3.6 µs of CPU per transaction. |
| One batch of signatures in a verifier | I expected the small first batch to cost more. Its multiplication took 6 µs per signature, like that of the large one. |
| Sending decompressed Ed25519 points with a chunk | It would save 7 µs, or 1% of a check, for 64 more bytes per transaction on the executor's busiest link. |
| Parsing once instead of twice in a worker | About 1 µs. With `--work 5000`, the contract is 95% of a worker's profile and 89% of a verifier's. |
| A larger `maxEarlyTransactions` | It is 164 ms at 100,000 tx/s and affects only the wait. It also bounds the work that a false block can waste. |

No other configured limit is below 100,000 tx/s. The nearest are the ordering window, 2.5 s at that rate, and the common half of the
speculation memory, 0.75 s. Between machines, a gateway's stream needs 44 MB/s on one connection, where the test machines carry about 50.
An executor of network A also pushes about twice as many chunks as here, and receives 21 times as many approvals. Neither was measured at this rate.
