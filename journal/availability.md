# Availability: certifying batches and supplying verifiers

Nothing here was measured on a network. Figures come from a scheduling model, from the simulator or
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
