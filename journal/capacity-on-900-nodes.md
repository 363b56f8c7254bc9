# The capacity of 900 nodes

## Question

[Longer chunks](longer-chunks.md), [forwarded reports](forwarded-reports.md), [vote combiners](vote-combiners.md) and the bound on spare checks all need hundreds of verifiers or 64 consensus nodes on separate machines
to take effect. On network H:

- What are the waits at 3,000 and 25,000 tx/s, and T10's costs?
- At which rate does the p99 pass 1 s, what bounds it, and how should the cores be divided?

## The first run

Commit 4ab15fd0 ran **once** at each rate, for 10 to 20 s, on one ledger and with tracing on. Nothing was refused, and the six history checks passed. The audit was not awaited.
Its verifiers [did not yet sync their answers](forwarded-reports.md#the-pairing-and-the-sync), so these figures only guided the work. [runs/h-4ab15fd0](runs/h-4ab15fd0) has the raw results.

| Rate (tx/s) | p50 / p99 (ms) | Checks | A check: µs, bytes | Transactions of a chunk | Idle: verifiers, workers, executors | Verifiers' stolen time: mean, worst |
|---|---|---|---|---|---|---|
| 3,000 | 386 / 518 | 25.1 | 402, 973 | 79 | 77%, 90%, 65% | 12%, 63% |
| 25,000 | 442 / 583 | 23.6 | 204, 939 | 77 | 42%, 57%, 45% | 15%, 70% |
| 40,000 | 623 / 855 | 25.1 | 173, 773 | 141 | 24%, 42%, 37% | 14%, 69% |
| 48,000 | 822 / 1,041 | 23.3 | 168, 827 | 170 | 19%, 32%, 33% | 14%, 58% |
| 56,000 | 778 / 1,227 | 21.6 | 163, 880 | 179 | 20%, 25%, 28% | 10%, 60% |

The members sent 192,000 messages a second at 25,000 tx/s. The `packs` workload at that rate, a third each of purchases, openings and deliveries, had a p99 of 714 ms, and 1,389 ms to the contents.

Stragglers now decide the wait. At 25,000 tx/s, 90% of a height's checks were answered 49 ms after the draw, and the height passed after 155. At 56,000, the median check ran 44 ms and the height passed
after 444. Three executors then lagged by half a second. The machines of gateways, collectors and consensus nodes were still half idle.

## Second question

- Does [relaying each large result](relay.md) help or harm when the workers also run the contract? The model says that it harms.
- What is the capacity with 7 collector, 12 consensus and 45 verifier machines?

Commit bd126a19 ran on a new cluster with that division, **once** with the relay and then once without. Neither ledger was checked or audited. [runs/h-bd126a19](runs/h-bd126a19) has the raw results.

| Offered (tx/s) | With the relay: sealed, p50 / p99 (ms) | Without | Executors' stolen time: with, without |
|---|---|---|---|
| 40,000 | All, 983 / 1,993 | 34,254 | 11%, 23% |
| 52,000 | 45,331 | 31,865 | 11%, 23% |
| 60,000 | 44,973 | 38,850 | 10%, 19% |

**The run answered neither question,** because I changed the machines, the commit and the division at once, and ran no baseline. These machines were slower: a worker took 118 µs for a run, with relaying, against 104 in the first run,
and an executor's sync of a batch took 12 ms against 4. The workers saturated at 45,000 tx/s, and executors then ran the contract themselves and lagged by up to 1.2 s. So further verifier machines bought nothing,
and the seven collector machines lost 24 to 36% of their time. The relay stays, because it was not worse.

## Third question

What are T1, T5 and T10 beside d3b75baa, on the same machines with H's own division? Does a longer window of jobs keep the workers busy?

Commit d3b75baa ran first, and then 8cc08474, each on a new ledger. Each cell is **one run** with tracing on, so the commits did not alternate. Both audits of 2% and all history checks passed.
These machines were slower than in the first run, and **lost more time under d3b75baa**, which flatters the comparison. [runs/h-8cc08474](runs/h-8cc08474) has the raw results.

| Rate, length | Commit | p50 / p99 (ms) | Checks | A check: µs, bytes | Messages a second | Stolen time: verifiers, workers, executors |
|---|---|---|---|---|---|---|
| 3,000, 15 s | d3b75baa | 488 / 653 | 23.6 | 578, 987 | 265,000 | 20%, 15%, 26% |
| | 8cc08474 | 428 / 524 | 26.4 | 470, 945 | 146,000 | 16%, 5%, 20% |
| 20,000, 20 s | d3b75baa | 918 / 1,230 | 28.6 | 287, 973 | 383,000 | 16%, 22%, 19% |
| **25,000, 30 s** | d3b75baa | 991 / 1,510 | 27.1 | 261, 916 | 382,000 | 17%, 22%, 13% |
| | **8cc08474** | **549 / 795** | 25.5 | 228, 926 | 201,000 | 12%, 12%, 17% |
| 30,000, 15 s | d3b75baa | 1,125 / 1,743 | 24.8 | 250, 1,050 | 387,000 | 14%, 18%, 15% |
| 34,000, 60 s | 8cc08474 | 592 / 935 | 25.4 | 207, 888 | 204,000 | 9%, 7%, 12% |
| 42,000, 20 s | 8cc08474 | 815 / 1,194 | 24.1 | 199, 862 | 214,000 | 9%, 7%, 13% |
| 50,000, 12 s | 8cc08474 | 1,187 / 9% refused | 24.1 | 201, 894 | 213,000 | 9%, 16%, 10% |

**T1, T5 and T10 are all missed.** The p99 at 25,000 tx/s is 1.5 times that at 3,000. The capacity is between 34,000 and 42,000 tx/s, and that of d3b75baa below 20,000, so it rose at least 1.7 times.
The contract is 56% of a check, which leaves about 100 µs for the rest.

A window of 75 ms instead of 30 then ran once, unchecked. It sealed 33,867 of 42,000 tx/s and 39,748 of 50,000, while executors lost 18 to 21% of their time. It showed no gain, so the window stays.

## Where the time goes

The times are milliseconds after the proposal, in the median height of 8cc08474 at 25,000 tx/s. The limit of the message pattern is a p99 of 315 ms.

| Phase ends with | Half | 90% | Last | Half at 42,000 tx/s | Why the last ones are last |
|---|---|---|---|---|---|
| Arrival of a gateway's oldest transaction | -93 | -69 | -62 | -90 | |
| First vote | 50 | 65 | 106 | 51 | Slower machines, which a quorum does not await |
| Execution | 63 | 404 | 404 | 83 | One executor, in 71% of the heights |
| Draw | 148 | 203 | 203 | 171 | The same |
| A chunk reaches its verifier | 161 | 193 | 365 | 196 | Hedges and late pushes |
| **The verifier answers** | **189** | **256** | **483** | 265 | Slower machines |
| **Every chunk has passed** | **370** | 391 | 391 | 616 | Waiting for the check that decides the block |
| Seal | 437 | 469 | 494 | 691 | Waiting for others |
| Receipts | 445 | 469 | 469 | 701 | |

| Percent of the cores, at 25,000 and 42,000 tx/s | Computing | In the kernel | Waiting for a disk | Stolen | Idle |
|---|---|---|---|---|---|
| Verifier | 41, 59 | 10, 10 | 3, 2 | 12, 9 | 34, 21 |
| Worker | 38, 58 | 3, 6 | 0, 0 | 12, 7 | 47, 29 |
| Executor | 25, 39 | 23, 21 | 4, 3 | 17, 13 | 32, 23 |
| Consensus | 21, 22 | 18, 19 | 4, 4 | 12, 14 | 45, 42 |
| Collector | 8, 10 | 21, 22 | 5, 5 | 29, 27 | 37, 36 |

## The roofline and what remains

The contract took 128 µs on these machines. With 19 checks of the contract and 25 µs each, the verifiers' 284 cores after theft would hold 98,000 tx/s. A worker's 7.4 cores hold 54,000 at 137 µs.
So **with H's division, the workers' limit is barely above the target,** and a worker that loses a fifth of its time is below it. These next steps are only reasoned:

- **A gateway's receipts came 0.9 to 2.1 s after the seal** in 16 of the 33 slowest heights at 42,000 tx/s, when two executors lagged by 1.2 s. Probably its stream came from one of them, and it should change its source at the first seal that the stream lacks.
- **An executor whose worker is saturated runs the contract itself,** for 17% of its CPU time at 42,000 tx/s, and then lags. It needs a second worker, at the cost of gateway or consensus machines, or to skip blocks by applying others' writes.
- **Stragglers take 180 ms** between the median answer and the last chunk at 25,000 tx/s. Weights do not see the time of a verifier's sync.
- **Single batches are ordered late.** That caused a quarter of the slowest heights at 25,000 tx/s. In the first run, one sync of a second held an author's batches for that long.

## The same on 32 cores

Commit 62107f0b alternated with d3b75baa on `bench/pinned.sh`, for 15 s with seeds 1 to 3. Every audit and history check passed. The host's own contention fell throughout, so **each run of d3b75baa had more of it** than the next of 62107f0b.

| Three runs | d3b75baa | 62107f0b |
|---|---|---|
| `step`, p99 (ms) | 876, 705, 576 | 685, 551, 550 |
| `shared`, p99 (ms) | 9% refused, 2,476, 1,531 | 1,662, 1,546, 1,220 |
| The host's contention (s) | 214, 77, 43 | 149, 40, 5 |

The two runs with equal contention, 43 and 40 s, have the same p99 on shared cores, so these runs establish no gain there. That p99 is 2.2 to 2.8 times the one on quiet cores, where 1.25 is the aim.
This network is too small for long chunks, forwarding or combiners.
