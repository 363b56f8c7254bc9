# Drawing, widening and sealing

## Two threshold-signature rounds instead of two consensus passes

The first design committed a result in a block, drew its sample after that block was final, and sealed it in a third block.
That path has about 24 one-way delays: 1 s of the 2 s target at an 80 ms round trip, before any work.

| Option | Result |
|---|---|
| Three consensus passes | Reasoned only. About 24 delays. Each pass waits for a leader, so one failed leader can delay a transaction three times. |
| Seed the sample with a beacon of the ordering block | Reasoned only. Executors would know the sample before they fix the result, and would cheat only when it is favourable. Breaks I9. |
| Seed it with the result ID or the executors' signatures | Reasoned only. Colluding executors try 2^30 wrong results offline. Breaks I9. |
| One threshold round for the draw and one for the seal | Chosen. About 14 delays, 6 of them after finalization, and no leader. 400 ms from finalization to seal in simulation, with 140 ms of verification. |

Consensus chooses among valid alternatives, and here there are none: the finalized block fixes the input, and an input has
one correct result. The passes gave I9 three properties, each of which has a cheaper source.

- **The result is fixed before its sample is known.** The draw is a 43-of-64 signature of the result ID. The 21 faulty nodes
  need 22 honest shares, and an honest node releases its share only after it has synced the signers' attempts.
- **A result has one sample.** A BLS signature is unique, so no choice of shares, order or timing gives another.
- **Attempts are few.** An honest node counts each of the 10 executors toward one result per input, and a result needs 4, so
  it shares for at most 2. The 43 honest nodes then hold 86 shares, and a draw takes 22: at most 3 draws per input.

The price is in the last point. The bound per drawn result stays 2^-30.84, but colluding executors get up to 3 draws for an
input, 2^-29.3 in all, where a committing block would allow 2 (10 executors, 4 for each result). A wrong result needs no
abandonment, because it does not block the correct one.

Two seals for one input would need 43 votes each, so an honest node would have voted twice. The one real choice, between
voiding a batch and sealing its result, still goes through the chain, as `VoidBatch` or `KeepHeight`.

**Measured escape rate.** `TestEscapeRateMatchesCalculation` weakens the bound to 7 bits, for which a draw-by-draw recurrence
gives 2^-8.51 with 181 of 546 verifiers colluding. Of 30,000 wrong results with real draws, 82.1 should escape and 84 did.
Each of the 84 passed `VerifyApprovedResult` with real approvals. Of the other trials only every 1,000th was signed and
rejected there; the rest were rejected by `IsApproved`, the aggregators' check.

## Widening in an outage

`BenchmarkOutage` runs 64 real sealers and 546 scripted verifiers in virtual time: 10 heights/s, 20 chunks each, 40-45 ms one
way, 70-140 ms per verification and 80 ms more for a pull. The same fraction of verifiers and consensus nodes stops at once.
It is a model with one seed: verifiers have unlimited cores, a sealer's work takes at most 2 ms, and the chain never stalls.
Latency is the worst time from finalization to seal among the heights of a second. It is 400 ms without faults.

| Version | Outage | Latency in seconds 1, 2, 3... (ms) | Executions per chunk, worst second | Demoted by second |
|---|---|---|---|---|
| A: own miss scores only (cc668db) | 1/10 | 878, 879, 891, 889, 1405, 887, 400 | 33 | 6 |
| | 1/3 | 1442, 1145, 915, 1435, 908, 900, 903, 406 | 100 | 7 |
| B: absences from approved results (5653b3b) | 1/10 | 877, 672, 511, 512, 401 | 38 | 4 |
| | 1/10, and 110 unsupplied for 1 s | 922, 818, 513, 515, 399 | 68 | 4 |
| | 1/3 | 1438, 775, 525, 526, 406 | 116 | 4 |
| C: B with a limited first widening | 1/10 | 877, 672, 511, 512, 401 | 38 | 4 |
| | 1/10, and 110 unsupplied for 1 s | 933, 832, 514, 511, 400 | 48 | 4 |
| | 1/3 | 1968, 1463, 855, 526, 523, 405 | 112 | 5 |

In C the longest gap between seals is 563 ms with a tenth stopped and 1,127 ms with a third. After demotion a chunk takes 29
and 39 executions.

**A to B.** A node aggregates 3 heights in 64, so it sees a verifier about once in 2 s and needed two misses. Until then
every height waited for a timeout, and some for two. But every node verifies every approved result, whose signer sets show who
is missing. Three consecutive absences now make a verifier a suspect, and a sample with too many suspects is widened at the
draw. Absences alone demote nobody, because they ignore late approvals and a faulty aggregator can cause them; they only let
one audited miss count as two. B also halved the report interval to 1 s and scores chunks that passed at another aggregator.
The three changes were measured only together.

**B to C.** When executors fail, their verifiers look silent but answer a reminder. B assumed that they would not, and more
than doubled the verifiers' load at the moment when a tenth of them had gone. C widens to at most 41 of 56 at the first
timeout. That saves 20-24 executions per chunk in the first two seconds at equal latency, and costs a second timeout, 530 ms,
when a third stops at once. Verifiers are about 60% busy at 25,000 tx/s (reasoned from 70 ms per chunk), so the extra load
would become queueing that the model omits, and the loss of an executor is the likelier event.

Rejected, reasoned only: reading the state of each verifier's connection. It needs pings on 35,000 connections, and misses a
verifier that is connected but silent.

Found in review and not measured: a stalled node forwarded every approved result above the stall to all peers that had not
voted for it, which was all of them, since nobody can vote above an unapproved height. Ten such heights are 630 messages of
about 6 KB per node and retry. Repeats now stop at the first height without approvals.

## Widening with real CPU limits

The model above gives verifiers unlimited cores, and version C failed without them. The runs below are on separate machines
in three regions (80 ms): 108 verifiers on 72 cores, 31 consensus nodes, 7 executors, `--work 1000`, 4,000 tx/s. A ninth of
the verifiers, 2 executors, a gateway, a third of the collectors and 3 consensus nodes stop at once. One run each.

| Version | p99 of the worst 10 s | Longest seal gap | Verifier queue p99 | Chunks widened to stages 1 / 2 / 3, per second |
|---|---|---|---|---|
| C: widen at a timeout, ask the whole stage (f3ece0f) | 3,410 ms | 2,305 ms | 1,037 ms | 1.6 / 9.1 / 3.8 over 49 s |
| D: widen for unacknowledged reminders, ask only enough (b3d0d55) | 1,865 ms | 695 ms | 32 ms | 8.3 / 0.4 / 0 over 22 s |

The second commit also executes before finalization, which saves about 35 ms. In C, the verifiers that had lost their supplier
looked silent. Replacing them queued work everywhere, the queues made later chunks time out, and those were widened too. An
earlier run at 10,000 tx/s on too few cores showed the end state: 60 chunks/s widened to stage 3, and 3,000 tx/s sealed.
The timeout could not adapt in time, because a node samples only the 3 heights in 64 that it aggregates.

D changes three things, measured only together. A verifier acknowledges a reminder at once, which separates busy from dead
for one round trip. Timeouts follow the median of the aggregation itself. A widening asks for the stage's threshold plus 2, not
for its whole sample. In the model the worst second needs 30-32 executions per chunk instead of 38-48, and the first height
after the outage is 50-100 ms slower (974 against 877 ms). A faulty verifier can acknowledge and stall: that costs 600 ms
until its absences make it a suspect.

## Widening when the verifiers have no spare capacity

Version D missed the power-loss target at full size, and 154 cores did not show why. The next step was all 900 nodes on 404
cores, with `--work 100`, 25,000 tx/s, and a debug line for every verification, lease and widening. Its verifier machines were
about as busy as those of the full-size runs at their worst (77% at the median, 96% at most).

The guess had been that the verifiers of dead executors pull slowly. That was wrong: 105 of about 120 held a new lease after
0.75 s. The logs showed two other things.

- **Verifications rose by 75% and stayed there for 30 s**, on nine tenths of the machines. Slow verifiers were absent from
  approved results, absence widened nearly every chunk, and the extra work made more of them slow. Three slow machines did the
  same without any fault, and stopped sealing for 2.5 s.
- **Verifiers with a supplier in another region moved again about once a second**, because the first push waited for a TCP and
  TLS handshake and missed its timeout.

Version E (4d16469, 8f2921f) changes five things, measured only together.

| Change | Reason |
|---|---|
| Absence causes an early reminder and no widening | An acknowledgement separates busy from dead in 150 ms, which is no longer than a verification. |
| `VerifyRelease` tells late verifiers that a chunk has passed | The slack of 2 then goes to the slowest machines as work they skip. Before, they skipped only after the seal. |
| A miss that delayed no chunk is excused | Demoting a machine that is 10% too slow loses all of its capacity, and widens the first stage too. |
| The next stage is the first that passes on average; the work timeout is at least 6 medians | Stages are nested, so a failed one wastes no work. A long median means that nobody has spare capacity. |
| Verifiers open the bulk connection to every executor in advance | The handshake above. |

| Version, one run each | Verifications after the power loss | Wait 12 s later | Worst 10 s | Longest seal gap |
|---|---|---|---|---|
| D | +75% | 3.0 s, until the load ended | 3.9 s | 2.5 s |
| E alone, on another set of 404 cores | +17% | 1.1 s | 4.4 s | 3.3 s |
| E with the other changes up to ade9f6d, 467 cores, `--work 1` | Not counted | 0.8 s | 1.6 s | 0.63 s |

E alone recovered but did not meet the target on those machines, whose verifiers were at 85% of their capacity before the fault.
Its worst gap came 5 s after the machines returned: no block was drawn for 0.8 s, for a reason that the logs did not cover, and
the large blocks that followed took 2 s to verify. The third row also has a seventh more verifier cores.

Rejected, reasoned only: a widening budget per aggregator (it would also ration the widening that dead verifiers need), and
last-in-first-out queues (the median, which sets all timeouts, would lose its meaning).

## Where the aggregators are

Aggregators were 21 apart in the registry, on the guess that adjacent nodes share a region. The generator deals nodes to the
three regions in turn, so all three aggregators were always in one region, and two thirds of the voters got the approved
result 40 ms late. The registry now has an optional site, and a round takes one node from each third of the list by site.
`approved_to_sealed` had a median of 92 ms before and 66 ms after, but the runs also differ in size (64 and 31 consensus
nodes); with 64 nodes and 25,000 tx/s it is 61 ms.

A fixed stride also let 21 faulty nodes hold every aggregator of one height in three (reasoned). The three choices are now
independent for each height, which gives 1 in 27. In the model such a height took 1,780 ms, because later rounds waited for
the executors' repeat of the draw. Executors now notify three rounds at once, and a round joins after 600 ms instead of 800.
With 10 of 31 consensus nodes silent and a third of the verifiers intermittent, the longest seal gap was then 721 ms.

## Cost of a height

`BenchmarkHeight`, process CPU time on one thread, median over 5 heights, on a development machine with more runnable threads
than cores. It includes the later audit of tags, and excludes transport, decoding and disk.

| Chunks | Voter | Aggregator | Messages sent and received: voter / aggregator |
|---|---|---|---|
| 10 | 20 ms | 41 ms | 155 / 479 |
| 20 | 29 ms | 67 ms | 155 / 739 |
| 40 | 50 ms | 121 ms | 167 / 1,271 |

A voter pays about 9 ms per height and 1 ms per chunk. The multi-pairing is 54% of the profile and combining the seal 13%. At
10 heights/s and 200 chunks/s that is 0.3 core, plus 0.1-0.2 for messages at 50-110 µs each; at twice both rates it doubles.
Fewer heights and fuller chunks are therefore the cheapest savings. Verifying one sum of all chunks' approvals would remove
a subgroup check and two short multiplications per chunk, but not its Miller loop. It was not tried.
