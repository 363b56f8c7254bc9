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
