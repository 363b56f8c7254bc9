# Measuring the wait: the load generator

## Problem

The main figure is the p99 of the wait for a verified receipt at 25,000 tx/s over 6,000,000 accounts. The generator must
not be the bottleneck, must not hide a stall, and must give one figure when several machines share the load.

## Decisions

The alternatives were only reasoned about. Only the chosen design was measured.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Keys | Derive the key for each transaction | A table of 6,000,000 keys takes 384 MB and delays the start, and a cache misses on cold accounts. |
| Signing | On all cores, a few batches ahead of the schedule | Signing the whole run first holds 7,500,000 transactions, which would also outlive their expiry. |
| Wait | From the scheduled time, with the send lag reported beside it | From the actual send time, a late generator would shorten the waits. |
| Percentiles | HdrHistogram for each scheduled second, and a count of infinite waits | Percentiles of shards cannot be merged. Seconds also give sliding 10 s windows and the timeline. |
| Recording | In schedule order, after a batch completes | Recording on completion keeps many seconds of histograms decoded, and leaves the history unsorted. |
| Throughput | Sealed count over the longer of the schedule and the span of receipts | Over the schedule alone, a backlog that drains afterwards counts as capacity. |
| Nonces | A random start among 2^44 for each process | Reading used nonces costs a read for each account, and does not separate shards. |
| Skew | Zipf with exponent 1.1 and offset 100 for senders | With offset 1, the busiest sender has about 12% of the load and spends its genesis balance within a minute. |

## Measurements

All on a shared 32-core machine with a load average of 55 to 95, workload `drop`.

The generator was pinned to 8 cores, with 6,000,000 accounts, against a temporary stub gateway that executed nothing and
sealed every 50 ms with real threshold signatures and Merkle paths. Each run measured 6 s and verified every receipt.

| Offered | Sealed per second | Send lag p99 | Send lag max | Generator cores |
|---|---|---|---|---|
| 25,000 | 25,000 | 6.8 ms | 16.1 ms | 1.87 |
| 25,000 | 25,000 | 5.7 ms | 12.7 ms | 1.97 |
| 50,000 | 50,000 | 3.5 ms | 8.7 ms | 3.50 |

With a `small` network on the same machine at 25,000 tx/s, the pinned generator received 0.96 cores and its send lag p99
was 5.3 s. Unpinned, it was 85 ms, and the generator's threads had waited 51 s in run queues for 11 s of CPU. The
generator therefore needs its own cores, and a run with a high send lag says little about the network.

With one of two gateways paused for 3 s at 500 tx/s, all 4,500 transactions were sealed. The p99 was 1.21 s, which is the
client's silence timeout of 1.1 s plus a normal wait, and the maximum was 2.2 s.

## Acceptance check with other traces

A separate generator wrote 26 shapes: a step, Zipf buyers with limits, a sell-out, up to 10 copies, three reads per transaction, a
whole trace at `at_ms` 0, one sender, dependent chains 600 ms and 1 ms apart, new accounts, metadata, accounts without funds, hot
items, large payments among 10 accounts, and gaps of 66 s. Runs had 8 cores of a shared machine, and each figure is from one run.
`remint check` found no violation in the two ledgers of shapes that it replayed, of 81,872 and 1,804,026 transactions.

With one executor and one verifier, for 5 s:

| Shape | 2,500 tx/s, `--work 5000`: p99 | Executor CPU | 10,000 tx/s, `--work 100`: p99 | Executor CPU |
|---|---|---|---|---|
| Built-in `drop` | 552 ms | 10.3 s | 262 ms | 5.4 s |
| One sender | 550 ms | 10.1 s | 183 ms | 4.9 s |
| Chains of 8, 1 ms apart | 569 ms | 11.8 s | 190 ms | 5.1 s |
| 20 items passed back and forth | 455 ms | 11.6 s | 498 ms | 6.0 s |
| Large payments among 10 accounts | 858 ms | 13.1 s | 194 ms | 5.4 s |
| 1 to 10 copies | 2,183 ms | 9.9 s | 1,266 ms | 5.2 s |

The machine's speed varied: shapes without conflicts had a p99 from 125 to 612 ms at 2,500 tx/s. Copies raise the gateways' CPU time
by three quarters, which saturated the cores. With the `small` profile at its capacity of about 1,200 tx/s, only the chains 1 ms apart
had refusals (856 of 7,200).

A trace of 1.1 GB at 8,000 tx/s ran in 284 MiB. One of 1.2 GB with 15,000,000 lines at `at_ms` 0 took 3.2 GB, for the events in flight,
and was stopped after 300 s. The parser takes 3.6 µs per line on one core, which is 11 times 25,000 tx/s, so it stays serial.

| Finding | Decision |
|---|---|
| 12,500 transactions at `at_ms` 0 took 3.6 s and were reported as 6,297 per second, because the first receipt came late. | A schedule shorter than half of the time to the last receipt counts as a burst. Always including the wait was rejected (reasoned): it understates short steady runs. |
| In the run of 15,000,000 lines, 2.4 million transactions were ordered and 244,457 answered. Calls whose deadline had passed were still sent. | The client fails a call whose context has ended before it queues it. |
| A `public_key` of zeros was replaced by a generated key. | The trace's key is used. |
| With `--base-port` in the ephemeral range, 15 of 30 starts of a `small` devnet failed: a node's port was the local port of another node's connection. | Outbound connections set `SO_REUSEADDR`, and 30 of 30 started, in a network namespace with no other program. Retrying the bind cannot help, because the connections are persistent (reasoned). |
| With 6,000,000 accounts, `devnet` exited 22 to 26 s after a SIGINT during generation, and kept 2.0 GB afterwards. | It exits within 0.1 s (three alternating runs), and keeps 50 MB. |
| At 1,250 tx/s from unknown accounts, 2,598 of 6,250 were refused instead of skipped, so the p99 was infinite. Accounts without funds behave alike. | Fees now earn credits: see [gateway.md](gateway.md#credits-for-unfunded-transactions). |

Generating 6,000,000 accounts takes 13 s, and a profile puts 87% of its CPU time in Ed25519 key derivation, on all cores.
A `small` devnet of that size was ready after 23 s, resumed in 10 s and stopped in 0.6 s. Nothing was changed.

## The demo on few cores

On 2 cores the demo's waits were over a second at only 80 tx/s. Its 25 nodes use about 6 of 8 cores at 320 tx/s, of which contract
work explains about 2. The rest is probably the fixed cost of 20 blocks per second. The p99 in ms, from three alternating runs at 40 tx/s per core:

| `--block-interval-ms` | 2 cores | 4 cores |
|---|---|---|
| 50 | 2,120, 2,249 and 1,742 | 729, 944 and 593 |
| 100 | 2,198, 1,321 and 1,710 | 320, 254 and 451 |
| 150 | 1,608, 605 and 1,140 | 341, 326 and 322 |
| 200 | 557, 461 and 517 | 397, 381 and 415 |

The `small` profile now uses 400 ms divided by the number of cores, and at least the default of 50 ms, so 8 or more cores are unaffected.
Three further alternating runs on 2 cores had a p99 of 1,329, 1,305 and 2,196 ms before, and 1,188, 417 and 430 ms after.
