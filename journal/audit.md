# Parallel audit

## Problem

A full audit executed one height after another, each on as many cores as its transactions allowed. A ledger of small blocks used
2 of 32 cores.

| Option | Verdict |
|---|---|
| Apply the sealed writes in order, and execute in parallel on the old values | Reasoned only. The writes do not name the keys that were only read, so `DataHash` could not be checked. |
| Execute in order with work 0, then verify in parallel | Reasoned only. Signatures would stay serial and be checked twice. |
| The same, taking the validity of signatures from the sealed outcomes | Chosen. |

The serial pass is only a source of state proofs. Every chunk then passes the verifier's own function, with signatures and full
work, so a false outcome cannot survive it.

## Measurements

36,295 `market` transactions in blocks of about 20, work 5,000, and about 7,000 heights, most of them empty. Three alternating runs on 32 cores, with a load
average of about 70 from other jobs:

| | Time | CPU time | Cores in use |
|---|---|---|---|
| Before | 7.8, 7.3 and 6.8 s | 49, 48 and 46 s | 6.2 to 6.7 |
| After | 3.1, 2.8 and 3.0 s | 53, 50 and 52 s | 17.0 to 17.8 |

The evidence of empty heights was parallel before too. With 2,600 heights and a load average of 210, the same transactions took
27.3 s on 1.3 cores before and 11.4 s on 3.4 after (one run each). In a profile, the serial stage is 2.9% of the CPU time, so it
would limit an audit at about 34 cores. No idle machine was available.
