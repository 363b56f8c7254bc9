# CometBFT baseline: a fair opponent

## Problem

The claim that splitting roles beats executing everything everywhere needs a baseline whose limit is
the contract, and not a default setting or our harness. CometBFT's defaults would decide the result:
a mempool of 5,000 transactions, 5 MB/s for each peer, a 1 s commit timeout and a 100 ms gossip sleep.

## Choices

- **Execution** is `execution.ExecuteBlock`, so signatures, nonces, congestion, work and the trie are
  Remint's own. The workload and the statistics come from `internal/tool/load`.
- **Submission** is a length-prefixed TCP stream into the standard mempool. JSON-RPC was rejected by
  reasoning: its cost for each transaction would come out of the contract's cores.
- **Clients send to all validators, with gossip off.** Sending to one without gossip would make a
  transaction wait for that validator's turn to propose (reasoned). Sending to one with gossip
  (`generate --gossip`) measured 1,030 µs of the first validator's CPU for each transaction at
  1,500 tx/s, against 840 µs. That is one run each on an overloaded machine, so it is weak evidence.
- **`CheckTx` checks nothing.** A production chain would check signatures twice.
- **Blocks hold at most 8,192 transactions**, under 1 s of execution on 8 cores. The commit timeout is
  0, so a block holds what arrived during the previous one and the cap matters only near saturation.
  The cap was not swept.
- **No optimistic execution** in `ProcessProposal` (reasoned). It would overlap the two vote rounds
  with execution, but needs a trie that can roll back. Instead the result has `execution_share`,
  which bounds what any such overlap could gain.

## Measurements

All are single runs on loopback, on 8 cores of a shared 32-core AMD EPYC virtual machine, with the
load generator on the same cores. Loads last 6 s after 2 s of warm-up, with 100,000 accounts. The
load average was 10 to 28. **None is a result for separate machines.**

| Validators x cores | Work | Offered tx/s | Committed tx/s | p50 / p99 ms | `execution_share` |
|---|---|---|---|---|---|
| 4 x 2 | 0 | 5,000 | 4,991 | 44 / 67 | 0.27 |
| 4 x 2 | 0 | 20,000 | 19,141 | 456 / 757 | 0.61 |
| 4 x 2 | 0 | 35,000 | 16,915 | 6,853 / 9,576 | 0.58 |
| 4 x 2 | 5,000 | 2,000 | 1,978 | 323 / 494 | 0.76 |
| 4 x 2 | 5,000 | 3,200 | 1,750 | 3,045 / 7,664 | 0.88 |
| 1 x 8 | 5,000 | 14,000 | 8,338 | 4,465 / 6,980 | 0.92 |

Without contract work, validators with 2 cores commit about twice what 8 cores can execute with it,
so the harness and the settings are not the limit. With it, execution takes 88 to 92% of the time at
saturation. App hashes agreed in every run that compared them.

`FinalizeBlock` alone, on five blocks of 4,000 `drop` transactions with 300,000 accounts, ran at 9,350
to 10,020 tx/s on 7.5 to 7.6 cores, or 750 to 810 µs of CPU for each transaction. The 5,000 hashes
alone ran at 11,490 to 12,460 tx/s on the same cores, so a perfect engine would gain under 25%.

## A wrong guess

Four loads on one validator with 6,000,000 accounts committed only 2,400 to 3,300 tx/s, with a peak
of 3.6 GB of memory. The state size looked like the cause, but the load average was 140 to 400.
`FinalizeBlock` took 750 to 770 µs of CPU for each transaction with that state, as with the small
one. On the overloaded machine it obtained about half the cores that independent hashing did, with
either state size, probably because it commits in order and waits for a preempted thread. A lookahead
of 64 transactions instead of 15 did not help. The baseline therefore needs dedicated cores: a run
is fair only if the validators use nearly all of them at saturation.
