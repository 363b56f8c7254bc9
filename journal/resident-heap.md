# The first seconds of a step

## Problem

On network H (c8d8890), the first step to 25,000 tx/s had a p99 of 660 to 870 ms in each of its first 6 s, and about 540 ms
afterwards. Later steps on the same processes had no such spike. Six seconds are 2% of a run of 300 s, so they set its p99. The
earlier runs of [drop-day.md](drop-day.md) had an unexplained tail of the same size.

My first guess was the relay through workers, which opens its connections at the step. But later steps used the relay too. The
profiles gave the better hint: writing about 25 MB/s to files cost an executor 0.43 core.

## Measured

Touching 512 MiB of new memory on three of those virtual machines:

| | Time |
|---|---|
| First use | 2.1 to 2.8 s |
| Again at once | 0.24 to 0.37 s |
| Again 25 s after it was freed | 2.5 to 3.1 s |
| First use with huge pages | 2.0 to 2.3 s |

So a megabyte costs 5 ms, and the host takes freed memory back. The earlier method of writing and freeing 12 GiB before a run
can have helped only for seconds. Each verifier's heap grew by about 40 MiB at the step, and a machine has 14 of them.

## Options

| Option | Status |
|---|---|
| Verifiers, consensus nodes and workers keep a fixed amount of garbage space, and touch it at the start | Chosen (9c7584d) |
| A longer warm-up in the benchmark | Reasoned. The heap goal follows the live heap, which follows the load, so a real drop would still pay |
| The same for executors and gateways | Left out at first, because their goal is already 1 GiB above the live heap. That was wrong, as the next section shows |

The next run (265a400) had 630 ms in its first second and 580 ms in its second. That commit also raised the relay's threshold, so the two
were not measured apart. An idle verifier now holds 68 MiB instead of 36, and a busy one on H 82 MiB instead of 96. A machine
with 16 or more nodes per core keeps the old behaviour.

## Executors and gateways

A goal is not resident memory. On network A (326099f) an executor grew from 2,405 to 3,971 MiB during the step, and a gateway from 2,285 to 3,531. The median
execution of a block took 40, 30, 28, 28, 22 and 23 ms in the first six seconds, and 17 afterwards.

These roles and the three above now write garbage up to their heap goal in the background. They repeat that after 50 s without a collection, because the runtime's periodic
collection released the reserve: an idle verifier fell from 65 to 34 MiB after two minutes.

| Attempt, measured on an idle local network with 2,000,000 accounts | Executor (MiB) | Verifier (MiB) |
|---|---|---|
| Before | 984 | 65 |
| Fill when the role has started. The state cache was still loading, and took the pages | 903 | 76 |
| Fill after the preload, through two collections. The first counted garbage as live, and raised the goal | 1,488 | 85 |
| Fill up to the current goal, which was from before the end of the preload | 948 | 69 |
| **Collect, then fill up to the goal** | 1,408 | 70 |

The effect on a step has not been measured on virtual machines yet.
