# Workers forward chunks

## Problem

An executor pushes each chunk to about 2.6 of its 55 lessees. That is 57 MB/s at 25,000 tx/s, three quarters of its traffic,
and would be 230 MB/s at 100,000. Its machine is the first limit on capacity ([executor-cpu.md](executor-cpu.md)), and a Gbit/s
costs about a core there. A relay through verifiers was measured and rejected, because a faulty one silences the others
([trade-offs.md](trade-offs.md)). An executor's workers are trusted already.

## Design

1. For 10 s after a second in which it pushed more than 70 MB, the executor sends each lessee the keys of its first 8 workers.
2. A verifier admits those keys if the sender is its supplier, and drops those of the previous supplier.
3. The executor probes each route, a pair of a worker and a lessee. The verifier acknowledges to the executor.
4. A chunk goes once to a worker with routes to its recipients, together with their keys and addresses. A single recipient,
   or one without a route, gets it directly.
5. The verifier handles the push as the executor's own, and acknowledges it. After 200 ms without that, the executor pushes
   directly and drops the route until a probe succeeds again.

## Options (reasoned; only the chosen ones were built)

| Question | Rejected | Chosen |
|---|---|---|
| Authentication | Anonymous connections with a token: anyone could fill a verifier's memory. A certificate signed by the executor: it needs provisioning, and cannot be revoked. | The executor names the keys on its own connection. |
| Who dials | The verifier: workers would need public addresses. | The worker. |
| Membership at the worker | Following epochs, or a table from the executor that a restart loses. | About 50 bytes per recipient in each request. |
| Failure detection | `GetLink` at the worker: a second, and 275 more watched links per operator. One acknowledgement from the worker: it does not cover the second hop. | End to end, for 2.4 small messages per chunk at the executor. |
| Scope of a timeout | The whole worker: one faulty verifier could turn the relay off. | The route. Several rounds may time out on a dead worker, each once. |
| Worker IDs at a verifier | 8 shared IDs: an invalid push still queued from a faulty supplier would ban its successor. | 8 IDs per executor, of which one set is bound. |
| Lane to the worker | Bulk: urgent jobs would queue behind a block's chunks. | Control, which carries only pings otherwise. |
| When to relay | Always: a hop and a worker's failures would add to the wait at 25,000 tx/s. Only the excess over 70 MB/s: every block would wait for the hop, for less gain. | All chunks, above the threshold. |

The first version had a defect that reading the code found: a faulty supplier could offer the key of a node that was about
to join, and the duplicate key would have stopped the verifier at the change of epoch. Members now displace bindings.

The first version also stopped after any second below the threshold. In one overloaded run with 25 verifiers, whose pushes came
in bursts at a mean of 55 MB/s, workers delivered only 4% of the bytes: the routes were dropped just before each burst. Hence the 10 s.

## Measurements

Real processes on loopback: 1 executor with 3 workers, 4 verifiers (3 recipients per chunk), `--work 1`, 300,000 accounts, `drop`
at 6,000 tx/s, with the threshold lowered to 1 MB/s. Three alternating pairs of 7 s. Other jobs kept the load average of the 32
cores near 100, so the waits (p99 158-277 ms before, 129-364 ms after) show nothing.

| Per transaction | Before | After |
|---|---|---|
| Executor's egress, all messages | 2,435, 2,440, 2,428 bytes | 1,169, 1,174, 1,173 bytes |
| Executor's CPU | 99, 107, 95 µs | 106, 102, 101 µs |
| Its writing goroutines (profiles of three other pairs, at 10,000 tx/s offered to a saturated machine) | 4.1, 5.1, 4.5 µs | 2.8, 1.9, 2.9 µs |
| Its reading goroutines (the same) | 3.0, 4.0, 3.5 µs | 4.2, 2.8, 3.4 µs |
| CPU of all workers | 46, 46, 46 µs | 54, 56, 53 µs |
| A verifier's connections, and its memory | 6; 43, 40, 43 MiB | 9; 43, 52, 48 MiB |

The egress halves, but **the executor's CPU time did not measurably fall**: loopback costs about 2 ns per byte, so the gain is
below the noise. At a core per Gbit/s, the reference network should save 12 µs per transaction for the bytes and pay 1.5 µs for
the acknowledgements, which is about a tenth of the executor's machine (model). Workers pay for those bytes and for the extra hop.

With the real threshold and 25 verifiers, at 12,000 tx/s offered, the egress was 1.3, 2.0 and 1.3 kB per transaction against 10.4,
13.6 and 8.2 kB. The machine was saturated (load average about 200), and 0, 69 and 22 pushes timed out without a fault. At about
52 MB/s, two of three runs relayed nothing. The third had crossed the threshold, probably in a burst.

| Fault of one of the 3 workers (one run each) | Pushes repeated | p99 of that second | p99 of the seconds next to it | Supplier changes |
|---|---|---|---|---|
| `SIGKILL` | 9 | 239 ms | 118, 128 ms | 0 |
| `SIGSTOP` | 18 | 291 ms | 159, 150 ms | 0 |

The whole-system simulator has no workers. A temporary variant gave each executor two that crash and restart, with a threshold of
0. It passed 500 seeds, and 50 with changes of epoch, in which workers were given 8,056 chunks.

## The transport's own cost: unchanged

- **Small messages.** In a profile of `BenchmarkRoundTrip`, system calls and futexes are 57% of the CPU time. Writing from `Send`
  would save a goroutine's wake-up, but would put every broadcast's system calls on the event loop (reasoned).
- **Bytes.** Larger TLS records do not exist, and reads and writes are batched already ([transport.md](transport.md)).
- **Pings.** An idle network with 14 collectors, 16 consensus nodes, 10 executors and 40 verifiers used 2.1 cores, of which the
  verifiers, which do little but ping, used 0.23. The profiles of an executor and a consensus node were led by the signature checks
  of empty blocks. The guess that pings dominate an idle network was wrong at this size.

## Slowness is not a failure

At 100,000 tx/s on separate machines, 440 pushes per second timed out without a fault. Each dropped a route for at least 2 s, so
the saturated executor sent 222 MB/s directly and workers delivered only 42% of the bytes in time.

The timeout of step 5 now needs evidence against the worker. Every 200 ms, an unacknowledged chunk is pushed directly only if no
delivery through its worker was acknowledged in that time. If no worker has an acknowledgement and several have chunks pending, the
delay is general and the executor waits too. After 2 s it pushes directly in any case. Probes follow the same rule.

A timeout that follows the recent delays was rejected (reasoned): it would find a dead worker late exactly in overload.

In the simulator, acknowledgements delayed by 250 ms made all 12 pushes of a block direct before, and none after. A crashed or paused
worker still costs one timeout of 200 ms. The costs, reasoned: a worker that fails in the middle of a block is found after 400 ms.
A single broken route, the simultaneous failure of all workers, or a dead worker for which a faulty verifier forges acknowledgements,
takes 2 s, during which verifiers pull. The full-size runs after this change are in [drop-day.md](drop-day.md).
