# Storefront: indexes, events and limits

## Problem

A storefront needs an account's items and history, a drop's listings and a resumable stream. Every
gateway indexes every transaction, so this work does not shrink with more gateways. The existing
index already wrote about 4 Pebble rows per transaction, and its benchmark stopped near 138,000 tx/s
on 6 cores. Two more rows per purchase would have put that near the 100,000 tx/s target (reasoned).

All figures come from a shared 32-core machine at a load average of 70 to 180, so times are inflated
and noisy. The devnet is the `small` profile with 6,000,000 accounts and `--work 0`, on 6 cores.

## The index

| Option | Result |
|---|---|
| One Pebble row per entry | The old design. Measured below, without the new tables. |
| History from the chain of `Write.Old.Height` | Reasoned. It needs no index, but misses received items and depends on a fee above 0. |
| Sorted runs with their own filters and merging | Reasoned. Logarithmic lookups, but a second storage engine. |
| **Postings in 16,384 hash buckets, one row per bucket and segment** | Measured below. |

A posting is a 4-byte fingerprint and a location. Postings collect in memory up to 16 MiB, about
200,000 transactions, and are then stored in one batch. A start rebuilds the open segment from the
archive. Readers check each posting against the archive or the state, so a fingerprint collision
costs only a read, and items need no deletions. Listings stay ordinary rows, because they need an
order by price. The genesis item of an account is tried at query time and has no entry.

`BenchmarkStoreHeights`, 1,920,000 transactions, run alternately. The new one also indexes history and items.

| | tx/s | Process CPU per transaction |
|---|---|---|
| Rows | 137,900 and 138,800 | 26.8 and 26.7 µs |
| Postings | 260,000 and 244,300 | 7.1 and 7.5 µs |

A later run of the new one, with a profiler, gave 408,000 tx/s. The CPU includes generating the input.

On the devnet an old and a new gateway followed the same load at the same time, without clients. The
network sealed 3,400 to 4,300 tx/s. The CPU is the whole process's, including the replica.

| Run of 45 s | Sealed | Old | New |
|---|---|---|---|
| `drop` | 180,579 | 59.7 µs | 52.9 µs |
| `drop` | 193,714 | 55.8 µs | 49.3 µs |
| `market` | 154,109 | 77.0 µs | 60.6 µs |

The index's tables then held 130 bytes per transaction before and 49 after, and the archive's 313.
Both leave out what was still in memory: a full set of postings is about 80 bytes per purchase
(computed). At 10,000,000 transactions that is about 4.5 GB with the logs (extrapolated).

The cost is that a lookup reads one bucket of every segment, which grows linearly: for an unknown
transaction ID, 7 KB at 10,000,000 transactions and 730 KB at 1,000,000,000 (computed). An account's
page reads all postings in its bucket. Beyond that size, old segments should be merged into more buckets.

With 550,000 transactions, over HTTP with JSON and 50 rows, the first call took 27 ms for a history
with receipts, 11 ms without, and under 5 ms for every other unary list or lookup. A history page
decodes, and for receipts hashes, one chunk per row.

## Events

A cursor is the position of a transaction in the sealed ledger, so it needs no index and is the same on
every gateway. A receipt's Merkle paths prove that position, because each root covers its leaf count. The
client therefore resumes from the last verified event and ignores a gateway's own cursor, with which a
faulty gateway could make the next one skip events. A filtered stream pays for that by scanning again.

## Limits

A fixed rate of transactions per address cannot work, because one legitimate address sends 35,000 tx/s.
Blocking an address that sends unfunded transactions would also block the paying players behind it (both
reasoned). Instead, an address that exceeds 500 unpaid transactions per second has its submissions checked
against the state first. Only those that can execute take an admission slot and a signature check.

Devnet: one address offered up to 100,000 tx/s from unknown accounts for 12 s, while another paid for
500 tx/s through the same gateway. All paying transactions sealed in every run. Without the flood, their
p50 was 211 ms and their p99 386 ms.

| Gateway | p50 | p99 | Gateway CPU | Flood answered |
|---|---|---|---|---|
| Old | 668, 1,180 and 1,812 ms | 1,281, 1,777 and 2,511 ms | 18.3, 13.7 and 10.2 s | 551, 384 and 239 thousand |
| New | 852, 356 and 494 ms | 1,654, 762 and 1,145 ms | 7.2, 5.9 and 5.3 s | 546, 1,068 and 887 thousand |

In the first pair the new gateway's waits were the longer ones. The flood generator and all nodes shared
the 6 cores, so the waits are weaker evidence than the CPU. A flood from many addresses was not measured.
