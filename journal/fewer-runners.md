# Should fewer executors run the contract?

## Problem

All ten executors run every transaction. On network H at 56,000 tx/s with `--work 1000`, their workers took 53 cores. A result needs only f+1 signatures.
So f+2 or f+3 *runners* could execute, while the *standbys* apply writes and take over on a timeout.

## The prototype (measured)

In commit e9f78f27, the f+2 executors with the lowest indexes are runners. A standby applies sealed write sets, and executes once a finalized block has had no draw share for 200 ms. Commit 604591a6 removes it.

`SEED=8 bench/pinned.sh ./remint --duration 12s --warmup 3s step outage` ran alternately on network P, with 8 executors of one core. That seed silences two of the four runners, as 21% of such outages would.
All audits and history checks passed.

| | All 8 run | 4 run |
|---|---|---|
| Cores of the executors | 5.0, 4.9, 4.8 | 3.6, 3.5, 3.5 |
| p50 (ms) | 449, 447, 427 | 443, 444, 440 |
| p99 (ms) | 607, 551, 566 | 548, 543, 571 |
| p99 with the outage (ms) | 1,157, 1,034, 1,287 | 1,980, 1,701, 1,918 |
| Seconds of the outage with a p99 above 1.2 s | 2, 1, 1 | 4, 3, 3 |

A standby starts without speculative runs, so it must run the whole backlog while new blocks arrive. The prototype's standbys start from the sealed height.
Applying signed writes instead would spare them the few heights that were signed but not sealed. It was not built.

## The tail on unequal machines (calculated)

P's executors are equal, so it hides the cost in the tail. The traces of H at 40,000 tx/s [without contract work](behind-the-verifiers.md) give each executor's time of signing for 166 heights.
Over all choices of runners, the fourth signature would come this much later than with ten:

| Runners | Median | p90 | p99 (ms) |
|---|---|---|---|
| 5 | 51 | 183 | 306 |
| 6 | 23 | 105 | 241 |
| 7 | 11 | 66 | 185 |

Choosing the fastest executors would lower these, but needs another control loop.

## Decision

Every executor runs the contract. Six runners would free 20 of H's worker cores, but make a failure longer. The rest is reasoned:

- Only runners have proofs, so each would push 1.7 times as much. Those pushes are already a limit.
- A standby needs its workers to take over, so it saves energy, but no machines.
- Two faulty runners could cause the timeout at will.
