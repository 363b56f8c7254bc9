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
