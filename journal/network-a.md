# Network A on commit 6668e00

One hold of 1,424 cores ran four ledgers in turn. Each figure is one run, after 4 s of light load. **The timelines and counters were lost before they were committed.**
The figures below were copied from the printed summaries, so they cannot be checked against raw results. No run was traced, and no older commit ran on these machines.

| Scenario | Length | p50 / p99 (ms) | Otherwise | Before, on other machines |
|---|---|---|---|---|
| A step to 25,000 tx/s | 300 s | 601 / 1,287 | 7,500,000 sealed. Most seconds had a p99 of 600 to 900, and the worst 10 s 1,515. Seal gap 565 | 403 / 467 |
| A quarter silent for 30 s, and the 60 s after it | | 690 / 2,150 | No refusal. Worst 10 s 2,390, seal gap 666 | 2,109, gap 1,048 |
| A slow tenth | 40 s | 748 / 1,114 | | 1,069 |
| Three copies | 10 s | 562 / 718 | | 0.96 times the step's |
| A connection for each player | | | Cut off before its report | |
| f Byzantine in each role | 20 s | | 32% refused, and a p99 of 3,426 for the rest | 25% refused |
| Network C at 36,000 tx/s | 15 s | 969 / 1,325 | No refusal | 32,000 at 722 |
| Network C at 45,000 tx/s | 30 s | | 35,009 sealed a second, 20% refused, and a p99 of 2,372 for the rest | |
| Network L at 80,000 tx/s, `--work 1000` | | | 38,299 sealed a second, and a p99 of 6,263 for those | 70,521 on 2,048 cores |

All nine generators' receipts matched the independent replay on all four ledgers. The first ledger, with 11,609,381 transactions, passed an audit that executed 3% of its 8,687 heights again.
The other three audits did not finish, because the executors, which serve the chunks, had already been shut down.

## What it shows

[The collapse of 2d6e5ef](demotion-feedback.md) in an outage was gone. The step was far slower than the previous release's. [Unequal machines](unequal-machines.md) looks for the cause.
Network L is not diagnosed. Its executors are the suspect, because each now hears every approval.

## What was done wrong

The hold should have begun with 20 s of ccfd265. Without that, the machines and the code cannot be told apart.
