# The tail of verified reads

## Problem

At full size, 25,000 reads/s on each of 6 gateways had a p99 of 36, 145 and 241 ms in the three regions, against a target of
100 ms, while the gateways used 2.2 of 8 cores ([drop-day.md](drop-day.md)). Each generator sent 50,000 reads/s to 2 gateways.

## Suspects

| Suspect | Finding |
|---|---|
| A refusal sends the client to distant gateways | Reasoned: the client's height comes from one of its near gateways, and a retry asks that one next. Measured after the change: 0 of 400,000 reads in each of 6 runs, and 0.06 to 0.9% retried. |
| The state lock during a commit | Measured: p99 1.0, 3.6 and 16 ms. Reasoned: receipts waited for the same commit, and their worst wait was only 250 ms above the median. |
| A stalled gateway or connection | Reasoned: to delay 1% of 14 s of reads by 241 ms, one stall must last 520 ms. Receipts share the connection and show none. So reads are not hedged. |
| The generator, or its pairing per height | Its send lag was 1.7 ms at the p99, on 2.6 of 8 cores, and concurrent answers share one pairing. |
| **Bytes** | Measured: 1,100 bytes per read, so 440 Mbit/s into each generator, plus receipts. A gateway that was behind sent full proofs, which the client discarded and fetched again. |

Bytes fit the evidence. The machines' tunnels take about a core per Gbit/s, and their processors differ by a factor of 2, which
could explain the regions. A retried read passes a queue twice, whereas receipts rose only from 680 to 726 ms. And the failed fix, which
asked the same gateway up to 4 times, multiplied the discarded bytes. **This was not confirmed at full size.**

## Options

| Option | Result |
|---|---|
| Prefer the gateway that is known to have the height | Reasoned. A client without receipts would never learn that the other one has caught up, and would send it nothing. |
| Hold a read until its height is sealed | Reasoned. The other near gateway answers in about 6 ms, and waiting was worse before. A gateway holds a read only for a height that it is already committing. |
| A second connection for reads | Reasoned. It shares the same tunnel. |
| **One seal and one state proof per request, and only the seal below the client's height** (chosen) | Measured below. |

A request has about 150 queries. They share the seal, the top 7 levels of the trie and every repeated key. This is the method
`ProveLatest`. Its `min_height` is the lowest of the request's reads: with the highest, a newer read could make both near
gateways refuse an older one. Reads at a fixed height keep one proof per key, because each may need another seal.

## Measurements

One machine at a load average of 120 to 250, so the times are mostly scheduling noise and only the bytes are exact. The network
had 6,000,000 accounts and 2,000 tx/s. One client sent 50,000 reads/s for 10 s through a proxy, with 2 gateways at a round trip
of 2 ms and 2 at 80 ms. The old and the new client alternated against the same new gateways.

| | One proof per key | One proof per request |
|---|---|---|
| Megabytes received | 567, 562, 574 | 223, 240, 234 |
| Cores of the generator | 1.41, 1.62, 1.79 | 0.69, 1.11, 0.94 |
| Cores of the busiest gateway | 0.65, 0.78, 0.83 | 0.54, 0.79, 0.71 |
| p99, unlimited link | 2,206, 58, 284 ms | 187, 57, 64 ms |
| p99, link of 480 Mbit/s | 197, 198, 316 ms | 42, 80, 92 ms |

A read now takes about 430 bytes. The limit of 480 Mbit/s was chosen just above the old client's rate. It shows that a nearly
full link gives a tail like the one at full size, with transaction waits that rise much less, and not that the link was full.

## Where a read's time goes

| Figure | High when |
|---|---|
| `send_lag_p99_ms`, `read_verification_p99_ms` of `remint load` | The generator lacks cores |
| `read_request_p99_ms`, while the gateway's stages are low | The network or a connection queues |
| `retried_read_count`, `fallback_read_count` | Gateways lag each other, or fail |
| Stage `gateway_read` | The gateway lacks cores. It includes the next row |
| Stage `gateway_read_state_lock` | Trie updates are slow |
| Stage `gateway_read_commit_wait` | Commits lag the receipts ([gateway.md](gateway.md)) |
