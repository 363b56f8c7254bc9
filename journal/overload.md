# Overload: hedges, detection and silent gateways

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
retries ends at two overloaded gateways.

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
