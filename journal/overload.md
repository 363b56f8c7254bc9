# Overload: hedges, detection, duplicates and silent gateways

The limiter's detection and the router's congestion state were replaced later: see [backpressure.md](backpressure.md).

## Problem

A run on separate machines in three regions (3 gateways, 3 generators that each prefer one, a
capacity of about 11,000 tx/s) stepped from 3,000 to 24,000 tx/s. The first refusal came after 6 s,
with waits of 12 s. Only 7,037 distinct tx/s were sealed, while executors processed 21,900/s.
Gateways received 130,000 submissions/s, routers resubmitted 3,557 tx/s with no fault, and one
gateway's limit was 34,027, which is 3 s of the whole network's capacity.

Refusing must not cost the other targets: a load step, a stall of 2 s and waits of 4 s are all admitted.

*Model* figures come from the FIFO model in the tests of `admission`, and *scripted* ones from the tests
of `routing`. *Devnet* figures are single runs of the `small` profile on 5 cores of a shared machine
whose load changed between runs. The run on separate machines was not repeated for this entry.

## Hedges

The client copied every transaction after 2 s, and the limiter aims for a wait of 3 s. A refused copy
was also retried on every gateway, once a second, until the original was sealed.

| Option (all reasoned) | Verdict |
|---|---|
| A target wait below the hedge delay | The onset and every stall still duplicate everything. |
| A longer hedge delay | A withholding gateway costs that much more. |
| A budget alone | The transactions outside it never leave a withholding gateway. |
| **20 trial hedges per second, and the rest on evidence** | Chosen. |

A slow network seals in order and all gateways learn of a seal together. So it is evidence when a
submission from 1 s later executes, when another gateway answers a hedge while this one has answered
nothing for 2 s, and when a trial executes 1 s before the rest of its request. Counting every answered
hedge was rejected: with waits above 2 s, hedging would then supply its own evidence forever.
Through a gateway that only sends keep-alives, 300 submissions finished in 2.6 s (loopback, instant seals).

A refused copy is no longer retried while another attempt is open, and every second round of
retries ends at two overloaded gateways. The TypeScript SDK has the same budget, with the first two kinds of evidence.

## Detection

The first guess was that the threshold of 3 s on the oldest transaction was too high. The model showed
that it was also too low. Each row is a separate change, measured in the model:

| Case | Before | After | Change |
|---|---|---|---|
| Step to 25,000 tx/s with waits of 4 s | 159,148 refused | 0 | Age counts from 4.5 s |
| A 2 s stall, 1.2 s after the step | 31,750 refused | 0 | The same |
| One lost transaction, then the step | 12,250 refused | 0 | Age is ignored while others are prompt |
| Worst wait at 4 times 11,000 tx/s, seals 0.4 s apart | 12.2 s | 10.1 s | Growth of waits |
| The same with seals 1 s apart | 12.3 s | 13.0 s | |
| Worst wait at 2.2 times | 6.7 s | 7.1 s | |
| Limit after a copy joins just before its seal (was 32,156) | 60,134 | unchanged | Rates are sampled over a whole wait |
| In flight after 50,000 new addresses (limit 6,128) | 56,128 | under twice the limit | Shares shrink with the excess |
| Waits of 4 s, 80 s after a stall of 8 s | 92% refused | 0 | The backlog decides which waits are unloaded |

Saturation is recognized by waits above 2 s that grow in each third of at least 1.2 s. The onset
remains long, and in two rows it is longer: until waits have grown, overload looks like a step.

What failed:

- **Growth from the first sample to the last, with gaps up to 0.6 s.** Seals 1 s apart went
  unrecognized, and the worst wait was 17.5 s.
- **Growth in each half.** Two stalls of 1 s soon after a step caused 32,301 refusals.
- **Only the gateway's own waits.** On the devnet at about 10 times capacity, the first refusal reached the
  client after 8.9 s, against 5.2 s before the change. The client had moved to an idle gateway, which
  had no history. Gateways now also follow the lag from ordering to sealing in block time.
- **Calling a wait unloaded when the gateway had under 128 in flight.** The second and third gateways
  took queueing for latency and raised their target: the devnet's steady wait was 8.8 s.

Devnet, 3 gateways, a step from 100 to 1,000 tx/s for 40 s, with a 15 s timeout. Capacity was between
about 230 and 300 tx/s and differed between the runs, so their throughput cannot be compared:

| | First refusal | Timed out | Mean wait at the gateways, 22 to 32 s after the step | Sealed/s |
|---|---|---|---|---|
| Before | 6.1 s | 1,344 | 9.8 s | 235 |
| All changes | 3.9 s | 0 | 4.5 s | 301 |

The wait exceeds 3 s because each gateway adds 128 to its limit (reasoned), which matters only at a low capacity.

A run of 30 s with two copies of each transaction sealed 308 distinct tx/s, refused from 3.2 s and had
no timeout. Its mean wait was 5.5 s. The backlog was sealed 4 s after the load ended, and 100 tx/s then
had a p99 of 197 ms with no refusal.

## Duplicates

Separate machines, bound by their verifiers at 3,986 tx/s, were offered twice that with two copies of each
transaction. They sealed 85%, and 75% with `--work 1000`. The FIFO model had sealed everything, because it
has neither copies nor blocks.

Gateways that refuse three quarters of the load should rarely admit both copies. They almost always did, for
three reasons. Their limits opened at the same seal. Each admitted the prefix of the same request. And the
client sent a refused copy on to the third gateway while the other copy was open.

The *block model* in the tests of `admission` has copies and blocks. A duplicate's cost is a parameter, not a
measurement: 0.2 and 0.33 of an executed transaction bracket the two results above. Share of the capacity sealed
in 40 s, of which the first 0.6 s can seal nothing:

| Admission in overload | Cost 0.2 | Cost 0.33 | Ordered per distinct, steady |
|---|---|---|---|
| Hard limit, prefix (before) | 82.7% | 74.7% | 2.00 |
| Hard limit, random part | 82.8% | | 1.99 |
| Gradual release, prefix | 83.3% | | 1.96 |
| **Gradual release, random part** | 92.9% | 90.0% | 1.16 |

Neither change gains alone. With both, the model seals 99.1% with one copy, and 89.4% with three, which is what the
client's replacement amounted to. With one transaction per request, at random times, it seals 90.3% from three
addresses and 92.0% from many. If such requests arrive in bursts, all gateways admit the start of each burst: 83.3% and 88.5%.

What failed, and what was not built:

- **A probability that falls from half of the limit to the limit** (commit a2d7c08) also sealed 92.9%. But the limit follows
  the admitted rate, so any wait above half of the target has a stable probability below 1. After an overload, a model with
  an unloaded wait of 2 to 3 s still refused 29 to 71% of a normal load 40 s later. Free slots now fill a token bucket, so
  admission grows while the wait is below the target. Recovery with an unloaded wait of 3.8 s or more still takes 40 to 80 s.
- **The same function of the ID on all gateways** (reasoned) admits both copies or neither, which is the defect itself.
- **Routing by ID to one collector, which drops copies** (reasoned) would remove the remaining 16%, or 3 points. Gateways would
  have to agree on working collectors, and a request's transactions would no longer be in the batch that its reply names.
- **Dropping IDs that are already ordered** (reasoned) is too late for simultaneous copies.
- **An earlier onset** (reasoned) would gain about 2 points, because both copies are ordered until the first refusal. But in
  `runs/before-198a0f1/byzantine.txt`, waits grow from 1 to 2 s while 8,000 of 25,000 tx/s are sealed, which must be admitted.
  The first refusal therefore still comes 3 to 5 s after the step. Each refusal is sent at once.

One run's limit tripled in overload. A log of the limiter in another showed the unloaded wait rise from 0.8 to 2.5 s at
the step, because each request was a sample. It is now sampled once per 100 ms. In the model that does not shorten the onset,
but after the capacity falls to 36% the backlog is 20 to 25% smaller. The target wait there still doubles.

### Devnet

The `small` profile with 3 gateways, an 80 ms round trip and blocks every 150 ms. The verifiers share one core, which is never
idle, and the other nodes four. Three generators on two more cores measure the capacity for 24 s, offer about 2.2 times as
much with two copies for 40 s, and then a normal load. The machine's load average was 100 to 225, and a core's speed varied by
a factor of 2 within a run: the raw share was 86 to 98% after and 71 to 105% before at `--work 1000`. Rates are therefore
divided by the speed of a fixed loop on the verifiers' core, and compared with the mean capacity of all runs. Runs alternate,
except for two simultaneous pairs at `--work 5000`.

| | `--work 1000`, before | After | `--work 5000`, before | After |
|---|---|---|---|---|
| Share of the capacity | 90, 87, 91% | 94, 93, 95% | 99, 97, 100, 88, 97% | 98, 92, 95, 99, 98% |
| Ordered per distinct, whole run | 1.57, 1.56, 1.61 | 1.41, 1.30, 1.31 | 1.45, 1.78, 1.82, 1.79, 1.74 | 1.39, 1.37, 1.31, 1.42, 1.38 |
| The same in the last 20 s, three runs | 1.47, 1.42, 1.41 | 1.15, 1.12, 1.15 | 1.30, 1.74, 1.80 | 1.23, 1.19, 1.10 |
| Median wait 10 s after the end, ms | 756, 644, 625 | 618, 898, 521 | 659, 635, 6,599 | 2,351, 492, 572 |

At `--work 5000` there are fewer duplicates and no gain: this network never had the loss of the separate machines, whose run
was not repeated. Its normal load is 50 to 70% of the capacity, which explains slow recoveries on a slow core.
The steady wait, as backlog over rate, is 3.6 to 3.8 s at `--work 1000` (3.9 to 4.5 s before), and at most 3 s in the model.

### Separate machines

On 159 cores in three regions with 108 verifiers and `--work 5000` (15bfc53), 17,000 submissions/s for 60 s, half of them copies,
sealed 3,536 distinct tx/s. The same machines sealed 3,462 when saturated without copies. Of the ordered transactions, 86% were
distinct. Refusals began after 2 to 3 s, and waits were normal 5 s after the end. A mild overload oscillated, with waits up to 6 s.

### Memory

`remint stats --scrapes` shows memory over time. One run each at `--work 1000` on four cores, with the largest process in MiB
after 15, 60, 120 and 180 s:

| | 3,000 tx/s twice, 1,224 sealed | 850 tx/s, all sealed |
|---|---|---|
| Collector | 45, 42, 44, 45 | 39, 41, 41, 41 |
| Consensus | 44, 47, 50, 51 | 42, 45, 49, 49 |
| Verifier | 61, 66, 59, 66 | 47, 47, 50, 49 |
| Gateway | 156, 186, 244, 267 | 118, 139, 179, 219 |
| Executor | 213, 337, 529, 676 | 148, 226, 343, 484 |

Gateways and executors grow with sealed transactions, not with offered ones: by 0.56 and 2.3 KiB each in overload, and by 0.74
and 2.4 KiB without. Their bounded caches are still filling at this size; [soak.md](soak.md) follows them for an hour.

## Routers and collectors

In overload a router waits 2 s longer before it resubmits a late request. Scripted, with 1.5 s of
jitter, resubmissions fell from 5.2% to 0. A lost link or a refusal still moves a request at once.

The collectors' `batch_store` had a p99 of 489 ms in the run above. Storage was the suspect, but the
counters point to contention for CPU (reasoned, not measured). `collector_batch`, with a p99 of 750 ms,
includes no write. A write stall blocks the loop, and the loops were busy 2% of the time. Collectors used
61 of their 90 MiB, and verifiers spent 163 s per second in verification for 58 s of CPU. Nothing was changed.

## A silent gateway

Each stream waited 1.1 s for a message. A gateway acknowledges every request at once, so under load
the client now fails all streams when requests go unanswered for 550 ms and for three times the
slowest recent acknowledgement. Only the sending of requests advances that time, so a paused client
does not blame the gateway. Shorter keep-alives were rejected, because they cost a message per stream.

Devnet at 300 tx/s with the preferred gateway paused, in alternating runs:

| | p99 | Maximum |
|---|---|---|
| Before | 1,379 and 1,334 ms | 2,300 and 2,265 ms |
| After | 1,028 and 721 ms | 1,090 and 756 ms |

## Amplification between gateways and collectors

At 100,000 tx/s on separate machines, routers resubmitted 520,000 tx/s, and 37% of the ordered transactions were copies. Refusals
explain about 490,000 of the resubmissions: at the end of an author's retry delay, the router sent it the whole queue. The other
30,000 were timeouts of authors that were only slow. `overloadGrace` starts when the limiter detects overload, which takes seconds.

- **A window per author** bounds its unanswered requests to 32. A refusal sets it to 1, and each accepted request adds 1.
- **Late requests that pass after all** show that a retry is a duplicate. Above 4 per second, with a burst of 8, the router adds
  `overloadGrace` for 3 s, and sends a late author nothing new. Requests to a failed author never pass, so failover is unchanged.
- **An author more than 750 ms late is then replaced** by another member of its cluster. A faulty one could otherwise sustain that
  state and never be penalized (reasoned).

A budget for all retries was rejected (reasoned): a power loss needs a burst as large as the one to prevent.

| Scripted | Before | After |
|---|---|---|
| All authors refuse for 4 s, 150,000 transactions: transactions in refused requests | 3,988,097 | 257,665 |
| Each author stalls for 1.2 s of every 3 s, 50,000 tx/s: copies, and p99 | 46.8%, 1.78 s | 1.9%, 1.80 s |
| Power loss of half of the active authors: p99 | 882 ms | 882 ms |
| A third of the collectors delay by 2 s: p99 of the first and the next 10 s | 2.04 and 1.29 s | 2.65 and 0.67 s |

The first 10 s of the last row are the cost: transactions that a slow author holds are not copied.

## Open HTTP/2 streams

After each frame, `net/http` scans all streams of the connection for one with data, and its scheduler cannot be replaced without
moving to `x/net/http2`. Overloaded gateways spent 5% of their CPU there in this run. The limit per connection is now 512 instead
of 4,096, and Go clients open further connections. A client that uses a single connection now queues above 512 requests.

A loopback model held 3,000 streams open, with four messages each. Client and server together used 986, 1,056 and 1,065 µs per request
at a limit of 4,096, then 831, 867 and 882 µs at 512 (7 to 14 connections), and 782, 812 and 812 µs at 256.
