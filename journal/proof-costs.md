# What the proofs cost the drop day

The [accumulator](accumulator.md), the event counters, the key migration and the grants of limited keys were allowed 5% of the CPU time and of the bytes together.

`bench/costs.sh` ran commit d3b75baa under rules 5 and commit 0f9056b2 under rules 6, alternately, on an otherwise idle machine with 32 cores. The network had 76 verifiers
at 2,400 tx/s with `--work 1000`, which gives 21 checks of chunks with 83 transactions. Every run passed its audit and its history check.

| Per transaction, three runs | d3b75baa | 0f9056b2 | Change of the median |
|---|---|---|---|
| CPU time of all nodes (µs) | 7,732, 7,455, 7,500 | 7,626, 7,716, 7,690 | +2.5% |
| Bytes that all nodes send | 20,141, 20,095, 20,157 | 20,758, 20,702, 20,669 | +2.8% |
| CPU time of a check (µs) | 244, 237, 239 | 243, 245, 245 | +2.5% |
| Bytes of a check | 803, 801, 803 | 828, 826, 823 | +2.9% |
| p99 wait (ms) | 234, 226, 225 | 228, 230, 230 | +1.8% |

The ledger was new, so its block headers had few peaks. At the age of a year, they add 608 B to each copy of a block. The reference network was not run.
