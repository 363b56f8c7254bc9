# Supplying chunks without copies

## Problem

Without contract work, [network H collapsed above 44,000 tx/s](behind-the-verifiers.md). Executors sent 60 kB for each transaction, because pulls and relay timeouts copied chunks that were only queued.
Suppliers were divided by verifier, so a chunk had 2.4 recipients at each executor and [the relay](relay.md) saved little. One executor supplied 188 of 546 verifiers.

The floor is one copy of a block for each site. At 60,000 tx/s that is 16 MB/s for each executor, against 110 MB/s of direct pushes (computed from 0.9 kB and 20 checks).

## Design

| Question | Before | Now |
|---|---|---|
| When to relay | A mode, above 200 MB/s and for 10 s more | Each result whose even share of pushes has 3.5 MB, from about 35,000 tx/s on H |
| Who supplies such a result | The verifier's first ready executor | A site's executors take turns by chunk, so a relayed copy serves about 7 verifiers |
| Acknowledgements | One message for each push | One receipt from the worker for each chunk. A verifier answers only probes. |
| A slow worker | Its chunks were repeated after at most 2 s | It gets no chunk while one has waited 80 ms. Nothing is repeated while receipts arrive. |
| A dead worker | Repeats after 200 ms | Repeats after 160 ms without any receipt |
| A broken route | Repeats after 2 s | The verifier pulls, and revokes its routes |
| A site with few ready executors | Each took up to twice the share of the ready ones | Each takes up to twice the share of all, and other sites the rest. That limit does not depend on offers in flight. |
| A slow supplier | Ejected by each of its verifiers | It sees that its median check is late, and says so in its offers for four times its lag |
| A late reply to a pull | The next executor was asked every 100 ms | The source gets twice its delay as its timeout, and is asked last |

## Measurements

The figures are from [the model](drop-day-model.md), with runs of 2 to 6 s, unless they name real processes. The model never showed the real collapse, so the rule for pulls has only unit tests.

| Scenario | Before | After |
|---|---|---|
| H without contract work at 60,000 tx/s, a slow tenth, two seeds: p99 (ms) | 2,234; refusals | 1,037; 1,049 |
| The same: share of the pushes that workers forwarded | 0, because the model did not scale the threshold | 65% |
| H at 25,000 tx/s, with the relay and the turns alone: p50 / p99 | 381 / 491 | 379 / 474 |
| The same with all rules, if every result is relayed | | 383 / 510 |
| H without contract work at 80,000 tx/s, unequal machines | Refusals | Refusals: execution is the limit |
| Real processes, `shared` on 32 cores without workers, three pairs: p99 | 1,641, 974, 1,100 | 1,109, 1,184, 1,180 |

The rule for slow suppliers therefore shows **no gain on `shared`**. By itself it changed one of five healthy seeds of the small network, from 595 to 594 ms, and the mean time to approval from 114 to 107 ms.
With 4 real executors, 64 verifiers and a lowered threshold, workers forwarded 94% of the pushed bytes.

## What failed

- **Delaying a reminder while its supplier's approvals arrive** (commit f72f7e46, removed in 0d74774c). It should have spared the pull of a queued push. With three withholding executors on the small network, the median p99 of six seeds
  rose from 810 to 1,230 ms, probably because pulled chunks count as progress at distant executors. A queued push can therefore still be pulled.
  It is a real trade-off, as a run after the removal showed. With the slow tenth at 60,000 tx/s, pulls were 0.1% of the pushed bytes with the delay and 0.75% without, and the p50 about 550 and 655 ms. Other commits lie between those runs.
- **Turns alone prolong withholding.** Each of a site's 182 verifiers had to miss one push. With three withholding executors at 50,000 tx/s, the p50 of 4 s was 550 ms instead of 392.
  Executors now avoid a supplier that one and a half even shares of verifiers suspect, which gives 391 ms. Faulty verifiers can frame an executor in this way, but only within its site.
- **Relaying through a saturated worker.** With `--work 1000` at 56,000 tx/s, the p50 of two seeds rose from 622 and 765 ms to 735 and 901. Job results wait behind the pushes on the worker's link, so its window drains.
  Twice the window restored the worker's load, but not the wait. The model does not pace requests at one connection's rate. With that pacing, the p50 was 605 and 858. Only real machines can decide this.

Not built: dropping a queued push whose chunk has passed. The transport cannot recall a message, and the verifier would be blamed for the missing check.
A verifier's limits needed no change for longer chunks, because they count bytes: 4 MiB in its checks is about 2 s of pushes at 60,000 tx/s.
