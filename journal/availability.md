# Availability: certifying batches and supplying verifiers

Except in the last section, nothing here was measured on a network. Figures come from a scheduling model, from the simulator or
from arithmetic, and each says which.

## Order of work at a verifier

At full size a verifier gets about 9.5 chunks per second of 70 to 100 ms each, and a chunk needs 24
of its 26 approvals, so queueing at verifiers sets the tail of every block. The first version ran
two verifications at once. Each already uses all cores, so both finish late.

A model (measured, not committed) queued two chunks of 128 x 5,000 SHA-256 iterations, and passed
each result through an event loop, an fsync and a writer goroutine. Medians of 15 runs, on a shared
32-core machine with a load average above 100:

| Policy | First approval, 1 thread | Work done to write, 1 thread | First approval, 4 threads |
|---|---|---|---|
| Two at once | 200 ms | 0.7 ms | 44 ms |
| One at a time, the next starts at once | 110 ms | 28.7 ms | 25 ms |
| One at a time, the next starts after the send | 102 ms | 0.6 ms | 23 ms |

The second row shows why the next chunk must wait: with every thread in the contract loop, each
step of an answer waits for Go's preemption. The verifier uses the third policy. It waits at most
5 ms, so a slow disk does not limit throughput. A second verification starts only behind a backlog
of 4, for small networks where hot keys leave cores idle (reasoned).

## Dropping sealed chunks

A verifier follows no chain, so the first version dropped a chunk only after 15 s. A verifier that
fell behind would spend its core on sealed heights and stay late. Options, all only reasoned about:

- **A follower in each verifier** costs 546 subscriptions and a pairing per second, and is a second old.
- **A short age limit** drops needed work exactly when the whole network is overloaded.
- **An unproven sealed height in each push** lets a faulty supplier cancel what aggregators request.
- **The seal in each push** (chosen) adds about 250 bytes to 120 kB. It is verified only when it
  removes a waiting chunk, so one pairing saves at least 70 ms.

## Supplier failover

When 2 of 10 executors fail, a fifth of every sample is silent until its verifiers move. The first
version polled the transport's link state, which by its constants takes 0.9 to 1.6 s. Heartbeats
from executors would cost messages even while chunks flow. Instead, a push counts as a heartbeat,
and after 150 ms without one the verifier renews its lease and allows 150 ms plus the round trip.

In the simulator, with 10 ms round trips, all 40 verifiers of two silent executors had a new
supplier after 483 ms. That is the case that tries the second dead executor first; the others need
one timeout less. A late answer doubles the timeout. Without that, replies delayed by 400 ms made a
verifier penalize all 10 executors (simulated).

Review found two more faults. The even hash that assigns verifiers sent all those of a failed
executor to the same one or two neighbors, so a replacement is now random, and the next review
restores the even spread. And a request that overtook the check of its push counted as a withheld
push, so the lease now remembers what was pushed.

Chunks drawn during the gap are not pushed again. They wait for an aggregator's reminder and a pull.

## Batches (reasoned, then tested in the simulator)

- **Ed25519 votes, verified when a certificate is possible.** The author picks the fewest votes, 4
  collectors and 5 executors, because all 64 consensus nodes verify each one. A forged vote costs
  one more batch verification and cannot be replaced by its sender.
- **Retention by expiry height.** A holder would need every block to learn that one batch was
  sealed. With the expiry rule, 280 collectors need only a status per second, and pruning is one
  range deletion. The price is 200 heights of batches on disk.
- **Fetches ask 4 peers at once.** The fetcher does not know the signers. If 5 of 9 other executors
  hold the batch, the first round misses once in 126.

## Write amplification at collectors

This section is measured. At 100,000 tx/s on separate machines, 42 collectors stored 2 MB/s each, 14 to a disk of 200 MB/s.
`batch_store` had a p99 of 1.2 s, and the event loops were busy for 4 s per second in all. Collectors used the `Small` profile.
Its memtable of 1 MiB was replaced twice a second, which syncs the log and the directory inside `Apply`, on the loop. The expiry
heights of concurrent authors overlap, so compactions rewrote the batches.

A replay of that workload (5,000 synced values of 18 kB with range deletions, on one fast shared disk, three alternating runs)
led to the `Spool` profile. It keeps values in blob files, which compactions do not rewrite:

| | `Small` | `Spool`, 4 MiB memtables (chosen) | The same with 8 MiB |
|---|---|---|---|
| Bytes written per byte stored | 4.8 to 4.9 | 2.0 | 1.9 |
| Flushes and compactions | 87 and 44 | 21 and 10 | 10 and 5 |
| `fsync` and `fdatasync` per batch (one run) | 1.13 | 1.04 | 1.02 |
| Read and write calls per batch | 13.7 | 4.5 | 4.5 |
| CPU per batch | 726, 719, 679 µs | 456, 434, 585 µs | 524, 487, 527 µs |
| p99 of `Apply` | 0.77, 0.78, 0.78 ms | 0.11, 0.10, 0.17 ms | 0.13, 0.16, 0.14 ms |
| Resident memory | 24 MiB | 29 MiB | 35 MiB |

So the 14 collectors wrote about 135 MB/s to their disk, and should now write 56 (arithmetic). The stall itself was not
reproduced, because this disk is too fast. Executors use `Bulk`, which separates values already: 1.9 in the same replay.

A larger memtable has a cost. Until Pebble reuses logs of the full size, each sync also extends a file. Over the first 11 MB, the
mean sync took 0.53 to 0.55 ms with 8 MiB against 0.41 to 0.43 ms. With 4 MiB it was also slower, by 20 to 90% on a busier machine,
but the period is half as long. Key order and deletion were suspected and needed no change.

The guess that syncs explain the collector machines' kernel time at 25,000 tx/s was wrong. There is about one per batch and holder,
which the vote requires. In the profiles of nine collectors, system calls were 22% of the CPU time, mostly on sockets, and `top`
showed the network tunnel's two processes using more CPU than any collector.
