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

## A large sample

Gateways serve 40 chunks per second, so a sampled audit could be slower than a full one. On 8 cores, the genesis state of 6,000,000
accounts loads in about 4 s from the accounts file, and in 18 s if the keys are derived. That is 37,000 or 8,000 accounts in the time of
one fetch. The audit now estimates the sample's chunks from the status, and loads the state if they exceed 16 plus one per 10,000 accounts.
Switching after a number of fetches was rejected (reasoned): it verifies the evidence of the first heights twice.

20,171 `drop` transactions, 100,000 accounts, work 1,000, three alternating runs. A full audit took 1.3 s.

| `--sample` | Before | After | Memory |
|---|---|---|---|
| 0.1 | 0.85, 0.79 and 0.63 s | 0.64, 0.64 and 0.66 s | 47 MiB before, 119 MiB after |
| 0.5 | 5.0, 5.4 and 5.1 s | 0.83, 0.92 and 1.09 s | 47 MiB before, 126 MiB after |

## Export

An export of 2,450,790 transactions in about 5,500 heights took 5.3 s on 8 cores, and their audit at work 100 took 46 s. An export verifies
each height's seal, which dominates for a ledger of empty blocks: about 2 ms of CPU time per height. One seal could authenticate a run of
heights through the parent IDs. That was not built, because `StreamBlocks` promises a verified seal with each block.
