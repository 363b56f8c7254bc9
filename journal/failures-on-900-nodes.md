# Failures at the peak on 900 nodes

## Question

The scheduler, the forwarded reports and the vote combiners have not met a failure on separate machines. A network on 32 cores is too small to use the last two. On network H, at commit e072ed50:

- Which waits follow each other at the onset of an outage, and at the return?
- What do copies, an overload and f Byzantine nodes in every role cost?
- With `--work 1`, what bounds the rate now?

## The first run

Each scenario ran **once**, for 10 to 33 s, with tracing on. No ledger was checked or audited, so these figures only guided the work. Executors lost about a fifth of their time, and verifiers a tenth.
[runs/h-e072ed50](runs/h-e072ed50) has the raw results. Its rates of ordered transactions count only those that each executor ran itself.

| Scenario, at 25,000 tx/s | p50 / p99 (ms) | Longest seal gap | Refused |
|---|---|---|---|
| Step | 523 / 892 | 265 | None |
| Three copies, also during the warm-up | 548 / 693 | 199 | None |
| A quarter of the machines are silent for 11 s | p99 2,012 at the onset, 1,000 to 1,300 later, and 1,509 at the return | 869 | None |
| f nodes of each role withhold batches, equivocate, sign wrong results, or approve all or nothing | 1,125 / 2,053 | 937 | None |
| 70,000 tx/s offered | p99 2,834 of those admitted | 1,033 | 35% |
| `--work 1`, 50,000 tx/s | 974 / 2,808 | 631 | None |
| `--work 1`, 75,000 tx/s | 1,136 / 2,072 | 401 | None |

- **A gateway waits for the executor that streams to it.** That caused 17 of the 20 slowest heights of the step, and 18 of 35 with Byzantine nodes.
- **Executors lag at every rate.** One or two were 350 ms behind in the step. In the outage, four of the remaining eight were 1 to 2 s behind, so the other four supplied all chunks.
- **An executor's profile is flat.** At 75,000 tx/s it took about 54 µs for a transaction. Its machine spent about a fifth of its time in the kernel at every rate, for about 10,000 small messages and hundreds of syncs a second.
- **With Byzantine nodes, chunks reached their last verifier 490 ms after the draw,** against 35 ms in the step. The wait was already 900 ms at 3,000 tx/s.

## Second question

[Elected leaders](elected-leaders.md) were worse on 32 cores, and the new [admission](admission-deadline.md) was worse in the model. Claims, the change of a gateway's source and the new hedges have run only in the model or on a small network.
Which of them help on network H?

Commit d850f6b5 ran the same scenarios **once**, unchecked, on a new cluster. [runs/h-d850f6b5](runs/h-d850f6b5) has the raw results.

| Scenario | p50 / p99 (ms) | Longest seal gap | Refused |
|---|---|---|---|
| Step | 760 / 960 | 213 | None |
| 1 to 8 copies from the step on | 848 / 1,155 | 271 | None |
| Outage | 1,235 / 3,930 | 1,458 | None |
| Byzantine nodes | p99 7,627 of those admitted | 4,427 | 35% |
| 70,000 tx/s offered | p99 3,318 of those admitted | 568 | 37% |

**Everything was worse, and the run did not show why,** because I again ran no baseline beside it. These machines lost about twice as much time in the step: verifiers 19% against 11%, consensus nodes 23% against 9%, and workers 21% against 7%.
In the outage, the remaining verifiers had about 178 cores after theft and needed about 150 (calculated), and the chunks passed 1.6 s after the draw. One gain is visible: receipts followed the seal within 59 ms at the p99, against 565.

## Third question

On the same machines, is the later commit better or worse than e072ed50 in the step, the outage and with Byzantine nodes? What does it seal with `--work 1`?

Commits a5c65ee0 and e072ed50 took turns on one cluster, each on a new ledger. Each cell is **one run**, unchecked. [runs/h-a5c65ee0](runs/h-a5c65ee0) has the raw results.

| Scenario | a5c65ee0 | e072ed50 | Verifiers' stolen time |
|---|---|---|---|
| Step, p50 / p99 (ms) | 592 / **1,129** | 730 / 1,019 | 17%, 19% |
| Outage of 11 s: worst 10 s p99, seal gap (ms) | 1,900, 580 | 2,191, 630 | 15%, 14% |
| Byzantine nodes: refused, seal gap (ms) | 30%, 453 | 44%, 1,256 | 18%, 22% |
| `--work 1`, 70,000 tx/s offered | 7% refused | Not run | 20% |
| `--work 1`, 100,000 tx/s offered | 24% refused, 65,666 sealed a second | Not run | 22% |

**The later commit is somewhat better, and the machines matter more than the commit.** Commit e072ed50 refused nobody with Byzantine nodes in the first run, and 44% here.

- **The step's p99 comes from one change of the leader.** Two honest nodes proposed the same view, which split the votes and left a seal gap of 675 ms. Ten of the twelve seconds had a p99 of 633 to 850 ms.
- **A failure makes the verifiers the bottleneck.** The 90 convicted and 91 silent verifiers use up the f demotions, so slow ones can no longer rest. A chunk then needs 31 checks, and got about 44 with the hedges.
  The stages still assume f faulty verifiers among the rest, although a conviction proves one of the f. Subtracting those would halve the checks in this scenario and free 90 demotions, but not against verifiers that only stay silent (reasoned, not built).
- **With `--work 1`, executors and late authors bound the rate.** At 100,000 tx/s, execution began 203 ms after the proposal in the median height, and 972 ms after it at the p90.

## Fourth question

How does the final code compare with d3b75baa on the same machines, with an audit and a history check? Do followers serve 250,000 reads a second, and players with their own connections?

Commits d3b75baa and c536add9 ran in that order on one cluster, each on a new ledger. Each cell is **one run**. The ledger of c536add9 passed all six history checks and an audit of 2%. That of d3b75baa was not checked.
The machines lost about a fifth of their time, and **more under d3b75baa in the outage**: verifiers 21% against 15%. In the step they lost 16% against 20%, but the consensus nodes 31% against 18%. [runs/h-c536add9](runs/h-c536add9) has the raw results.

| Scenario | c536add9 | d3b75baa | Target |
|---|---|---|---|
| T1: step for 20 s, p50 / p99 (ms) | 728 / 999 | 4% refused, and 2,748 for the rest | Missed: 700 |
| T3: outage of 30 s | No refusal; worst 10 s p99 2,804; seal gap 689 | 18% refused, and 12,132 for the rest; gap 1,855 | Missed: 1,800 and 500 |
| T13: 1 to 8 copies | p99 1,546, and 0.95 times the step's CPU | Not run | Missed: 1,200. The generators sent 107 ms late at the p99. |
| T7: 70,000 tx/s offered | 34,084 sealed a second, admitted p99 3,205 | Not run | Missed: 2,000 |

Before those, c536add9 ran on a third, unchecked ledger with TLS, 12 followers and 12 generators. Its six gateways lost 29 to 40% of their time.

| Scenario | Result | Target |
|---|---|---|
| The first step of that ledger, for 15 s | p50 / p99 941 / 1,573 | |
| T21: the step with 250,000 reads a second, for 12 s | All 3,000,000 reads verified, at a p99 of 56 ms. Transactions: 689 / 947 | Met. The executors used 26 cores, against 24 to 29 without followers. |
| T15: each transaction on its own connection, for 12 s | 759 / 2,767, and no failed request | Missed. The generators sent 182 ms late at the p99. |

## Where the time goes

The times are milliseconds after the proposal, in the median height of the step of c536add9.

| Phase ends with | Half | 90% | Last | Why the last ones are last |
|---|---|---|---|---|
| Arrival of a gateway's oldest transaction | -92 | -67 | -60 | |
| First vote | 57 | 80 | 166 | Slower machines, which a quorum does not await |
| Execution | 99 | 452 | 452 | One or two executors |
| Draw | 191 | 354 | 354 | The same |
| A chunk reaches its verifier | 189 | 315 | 541 | Hedges and late pushes |
| **The verifier answers** | **241** | **458** | **821** | Slower machines |
| **Every chunk has passed** | **560** | 584 | 584 | Waiting for the check that decides the block |
| Seal | 614 | 651 | 788 | Waiting for others |
| Receipts | 622 | 635 | 635 | |

The limit of the message pattern is a p99 of 315 ms. These next steps are only reasoned:

- **Stragglers take 320 ms** between the median answer and the last chunk, and the verifiers' machines are only 23% idle. Hedges and resting raise the checks to about 28.
- **Receipts still came 320 to 540 ms late** in 13 of the 37 slowest heights. The cause is not traced. The worst gateway's machine lost half of its time.
- **The outage's worst seconds came 23 to 30 s after its onset,** not at the onset, whose p99 was 2,016 ms. The cause is not traced.

## The same on 32 cores

Commit bc59c7d1 alternated with d3b75baa on `bench/pinned.sh`, for 15 s with seeds 1 to 3. Every audit and history check passed. The host's own contention was 1 to 5 s, and 12 s in the first run of d3b75baa.

| Three runs | d3b75baa | bc59c7d1 |
|---|---|---|
| `shared`, p99 (ms) | 14% refused, 1,651, 1,226 | 980, 1,417, 1,470 |
| `outage`, worst 10 s p99 (ms) | 2,034, 1,231, 1,334 | 968, 1,054, 1,341 |
| `outage`, seal gap (ms) | 1,237, 431, 490 | 318, 365, 761 |
| `outage` with stolen time, p99 (ms) | 7,389, 2% refused, 26% refused | 4,497, 4,780, **36% refused** |

The later commit is better with seeds 1 and 2, and worse with seed 3, so these runs establish no gain. An outage with stolen time overloads this network under both.

## Fifth question

The late receipts, the stragglers and the outage's worst seconds appear only on network H, and the traces of the fourth question were not kept. What causes each, at commit 3c97040c?

One unchecked run met quieter machines, whose verifiers lost 8% of their time. [runs/h-3c97040c](runs/h-3c97040c) has the results. The step had a p99 of 532 ms, the outage 1,416 ms in its worst 10 s,
and 70,000 tx/s offered sealed 56,758 a second with an admitted p99 of 3,224 ms. **Neither the late receipts nor the late peak of the outage appeared,** so they remain untraced.
The traces led to the changes for [stragglers](stragglers.md) and for the onset of an outage.

## Sixth question

Those changes were judged by replays of the trace and by the model. On the same machines, are they better or worse than 3c97040c in the step, the outage and the overload? Do Byzantine nodes still cause refusals?

Commits a777f25f and 3c97040c ran in that order on one cluster. Each cell is **one run** of 12 to 36 s, unchecked. The machines were quiet: verifiers lost 3 to 7% of their time. [runs/h-a777f25f](runs/h-a777f25f) has the raw results.

| Scenario | a777f25f | 3c97040c |
|---|---|---|
| Step, p50 / p99 (ms) | 428 / 607 | 428 / 615 |
| Outage of 12 s: worst 10 s p99, seal gap (ms) | 1,264, 420 | 1,389, 543 |
| 70,000 tx/s offered: sealed a second, admitted p99 (ms) | 41,110, **3,025** | 38,718, 2,357 |
| Byzantine nodes, p50 / p99 (ms) | 408 / 551, and no refusal | Not run |

- **With [excluded verifiers](excluded-verifiers.md), Byzantine nodes cost nothing measurable.** The verifiers' machines were 36% busy, against 48% without faults.
- The step did not change, and the outage's gain is within the noise of single runs.
- **The [rule for surges](surges.md) did not help here.** The overload's first seconds were worse, and both commits then oscillated with a period of 2 s. It was removed later.
