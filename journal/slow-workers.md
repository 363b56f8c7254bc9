# Slow and dead workers, and workers in later epochs

## Problem

A worker's credit came from its core count alone. At a quarter of its speed it still got 224 ms of core time, which it needed over
110 ms for, and a block waited for any of those jobs. A silent worker held its jobs for at least 120 ms. In the
[drop day model](drop-day-model.md), the executor of such a worker fell behind by hundreds of milliseconds while its own cores were idle.

## Options

| Option | Result |
|---|---|
| A shorter job timeout | Reasoned. A timeout discarded all work of the worker, which then returned with its full credit. |
| Copy every job that the block awaits, at once | Reasoned. Nearly every block awaits the jobs of its last batches, so a healthy executor would repeat up to a job per block, 0.7 cores. |
| Only the link's state | Reasoned. It takes a second, and says nothing about speed. It now decides only whether speculation still waits for a suspended worker. |
| **Reported speed, and copies whose first result counts** | Chosen |

Each runner measures elapsed against estimated core time, and every result carries that ratio. Queue limits are in time, and a
job goes where it will finish first. Idle local cores copy an awaited job if they would be faster.

One timer remains, because silence has no other sign: at twice its expected time plus 10 ms, a job is queued again and its worker
gets only probes. It discards nothing. A worker that reports an empty queue has lost the jobs that it did not answer.

## Model

The 900-node model at 25,000 tx/s, one seed and 3 to 8 s, changed so that only one role's machines fail, and the same ones in both versions.
Each cell is the p99 of `execution_validation`, of `finalization_to_result` and of the players' wait, in milliseconds.

| Network and fault | Before (461f37e) | After (13ba72b, with 14 ms of backlog) |
|---|---|---|
| A, healthy | 1, 1, 488 | 1, 1, 488 |
| H, a tenth of the workers at quarter speed | 108, 243, 479 | 3, 1, 467 |
| A, the same | 109, 509, 490 | 77, 618, 488 |
| A, a quarter of the workers silent | 92, 540, 495 | 84, 539, 490 |
| H, an executor at quarter speed | 1, 1, 469 | 1, 1, 472 |
| H, two executors silent for 3 s | 1, 1, 771 | 1, 1, 783 |

**The players' p99 hardly changed.** Four executors suffice for a result, and verifiers have other suppliers. The gain is a margin for the executors
that fail at the same time. On A there is none in these runs, probably because one executor had two failed workers: it then has 13 to 17 cores for a load of 16, and
the busiest executor used 4 to 5.6 cores. A healthy executor copied 0.7 jobs a second, and used the same 1.5 cores.

The two returning executors, one with an empty disk, were at the tip within 1.5 s after one catch-up each. A slow executor stayed within 2 heights
of the tip. In another run, of the old version, one fell 9 heights behind, and was back 0.5 s after its recovery. The rules of catching up are therefore unchanged.

The backlog is the speculation that waits for saturated workers before local cores take it. These runs of 4 s chose its limit. Each version drew other machines,
so they compare less well. The cells are the first two figures from above.

| Workers' fault | Before | 56 ms of backlog | 14 ms (chosen) |
|---|---|---|---|
| A, slow | 98, 184 | 39, 1 | 14, 1 |
| H, slow | 109, 311 | 30, 1 | 5, 1 |
| A, silent | 65, 4 | 48, 74 | 39, 26 |
| H, silent | 13, 1 | 34, 1 | 6, 1 |

## Real processes

One executor had three workers of 2 cores at 4,000 tx/s, and one worker was paused for 6 ms in every 8, or for 1 s in every 2. The machine's load average was 150 to
300, and healthy medians ranged from 94 ms to 4 s, so the three alternating pairs **say nothing about waits**. They do show the price. In the two runs of the new version
that held the rate, the executor repeated under 1 job a second without a fault, and 10 to 11 with either, for 0.15 to 0.6 more cores.

## Wrong guesses

The first comparisons showed no gain, and both versions fell over a second behind on H. The model was at fault twice. Its executors
estimated jobs by its contract of one iteration, so they ran every rerun locally. They also counted the cores of the simulating process,
and so had 1 for runs instead of 5. Figures of the model from before 25be309 overstate the harm of a failed worker.

## After a catch-up

An executor speculates during the last 64 heights of a catch-up, so that it rejoins with the runs of the unsealed blocks. Nothing released
the speculations of the blocks that it then skipped, for 15 s. By calculation, 3 s of them fill the common half of the memory at 25,000 tx/s,
after which the executor sheds new batches just when it needs them. `SkipBlock` releases them. A test shows the leak; its effect under load was not measured.

## Epochs

Runs were already right after an activation, because each job names its rules version and work. Only approvals need the committee.

| Option (reasoned) | Assessment |
|---|---|
| Run the epoch supervisor on workers | They would need a disk, and connections to members that do not know their keys |
| Send the keys with each check | About 50 kB of verifiers' keys per block |
| **The executor sends the transition after the epoch that a worker reports** | Chosen. The worker verifies it from the genesis and stores nothing |

A worker refuses evidence of an epoch that it lacks. Calling it invalid would make the executor blame an honest consensus node. A probe names the rules,
so a worker whose binary lacks them never becomes active.
