# The release on networks A, H and W

## Question

Only many machines can show the step and the capacity with the full contract work. How does the release compare with d3b75baa on network A, in three alternating runs? What does the same commit do in the failures on H and W?

## What ran

[Performance](../docs/performance.md#results) has the figures. The raw results are in [runs/a-a57a93e0](runs/a-a57a93e0), [runs/h-834660c1](runs/h-834660c1) and [runs/w-834660c1](runs/w-834660c1), and each `overview.txt` has every role's busy and stolen time.
In the last scenario of some runs, that time is understated, because its window was computed from the schedule and includes idle seconds.

**The measured commits are not the last one.** Commit 834660c1 adds a fix of [forwarded reports](forwarded-reports.md) to a57a93e0, and e5b40f53 then adds one for [a forking leader](bugs/forking-leader-pauses-ordering.md). The second has not run on many machines.

Each run had a new ledger. The previous network ran its history check and its audit while the next one started, and was killed 6 s before the next load. That was too short for three audits on H.
The Byzantine nodes misbehaved from the start, not from the peak: 93 collectors withheld, 21 consensus nodes equivocated, 3 executors signed wrong results, 90 verifiers approved everything and 91 were silent.

## What it shows

- **On A, the workers bound the rate.** At 41,000 tx/s their machines were 87% busy, and the verifiers' 65%. Every executor's 24 worker cores run each transaction for about 0.55 ms, which gives a limit of about 44,000 tx/s.
  Moving machines from verifiers to workers should raise it (reasoned, not run). The gain over d3b75baa is about 1.35 times, against a target of 1.5.
- **On H, the capacity is below 50,000 tx/s, and that of d3b75baa at least 30,000,** so it has not doubled on these machines. Neither limit was searched.
- **A check without the contract took 52 µs** at 70,000 tx/s with `--work 1`. The target of 70 µs applies at 25,000 tx/s, where chunks are smaller, and that was not run.
- **The outage costs two seconds at its onset,** with a p99 of 1,103 and 1,250 ms, and then about 650 ms. The return costs nothing.
- **With Byzantine nodes, one seal gap of 775 ms** in the second after the step sets the p99. Thirteen of the 15 seconds had a p99 below 650 ms. An [earlier run](failures-on-900-nodes.md#sixth-question) had 551 ms in all. The gap is not traced.
- **Players with their own connections did worse than before.** Only the generators of one site had refusals, and those of two sites lost 1,622 connections with an unexpected EOF. The cause is not traced, and no test reproduces it.
- **On W the release gains nothing,** and is slower while a region is paused. Its collectors, executors and gateways were busier than those of d3b75baa. That was not profiled.

## The simulator

Of 20,000 new seeds from 9,500,000 on a57a93e0, two recovered too slowly, and none violated safety. [Both had a forking leader](bugs/forking-leader-pauses-ordering.md). After the fix, both pass, as do 500 further seeds. The 20,000 were not repeated.
