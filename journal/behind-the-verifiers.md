# The limits behind the verifiers

## Question

The verifiers' cores bound network H [at about 36,000 tx/s](weights-on-900-nodes.md). Commit d3b75baa stopped at 45,000 even without contract work, so cheaper checks alone cannot double the capacity.
One executor holds 100,000 tx/s on loopback, so only many machines show that second limit. On H with `--work 1`:

- At which rate does the p99 pass 1 s, and which stage grows first?
- Which machine, link or goroutine is saturated there?

## The run

Commit 08966626 ran **once** at each rate, for 12 s, on one ledger. The six history checks passed. The audit was not awaited. The collectors' machines lost a third of their time, and the verifiers' 17%.
[runs/h-08966626-light](runs/h-08966626-light) has the raw results.

| Offered (tx/s) | Sealed | p50 / p99 (ms) | Checks | Pushed, pulled (MB/s) | Executors idle: mean, least | Workers idle |
|---|---|---|---|---|---|---|
| 40,000 | All | 586 / 818 | 26.8 | 1,263, 9 | 25%, 20% | 78% |
| 55,000 | 43,760 | 1,325 / refusals | 32.2 | 1,616, 174 | 25%, 19% | 76% |
| 70,000 | 24,604 | 5,153 / refusals | 39.1 | 1,221, 433 | 20%, 15% | 83% |

## The executors are the limit

At 40,000 tx/s an executor takes 80 µs for a transaction without any contract work, and its machine spends as long in the kernel as in user space. It validates a block and updates the trie in series, in 35 ms at the median and 67 at the p90,
with a block every 50 to 70 ms. The last executor was 290 ms behind the median one in the median height.

The rest follows from that (read from the counters, not isolated). Only an executor that finishes before the draw supplies chunks, so the punctual ones get the others' verifiers: one had 188 of 546.
Their pushes become late, and verifiers pull copies and are hedged and demoted. Relay timeouts add further copies. At 70,000 offered, executors sent 60 kB for each transaction, twice as much as at 40,000.

So twice the capacity needs three things besides cheaper checks: a cheaper and overlapped execution, pushes that load no executor more than the others, and no copies in answer to a backlog.
