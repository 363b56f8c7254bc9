# From a batch to its finalization

## Problem

At full size in three regions (40 ms one way), a batch took 84 ms to its certificate, about 95 ms more until a
proposal with it reached the voters, and 129 ms from there to the finalization. That is over half of the median
wait of 578 ms. Two things stood out. The certificate crossed the wide area three times before a distant leader
had it: batch, signatures, certificate. And blocks came every 57 ms although the interval is 50 ms. A view
cannot be shorter than one voting round, so a round probably took about 55 ms, 15 of them beyond the wire.

## Assembling the certificate in each site

A certificate needs 4 of 7 collectors and 5 of 10 executors, and any two of three sites hold that many. A site
other than the author's therefore has enough signatures after **one** delay: those of the author's site travel
beside the batch, and its own follow within milliseconds. Only the author's site needs a round trip.

| Option | Certificate in the author's site / elsewhere | Votes and notices per batch | Status |
|---|---|---|---|
| The author alone | 82 / 122 ms | 17 and 64 | Measured; remains the fallback |
| All holders also answer one cluster member in each distant site | 82 / 45 ms | 51 and 107 | Measured and chosen (a999a40) |
| Holders answer only the assemblers that need them | The same | About 40 and 107 | Reasoned. One slow holder in two sites loses the gain, and so do more than three sites |
| The author omits the sites that have an assembler | The same | 51 and 64 | Reasoned. A faulty assembler would make its site's leaders slower than before |
| Holders answer every consensus node | The same, less one hop in the site | 1,088 and 0 | Reasoned. 18,000 sends per second for each executor |
| Holders answer the next leaders | The same | About 70 and 64 | Reasoned. Collectors learn the view only once a second |
| A leader proposes a batch before its certificate exists | 45 / 45 ms | Unchanged | Reasoned. A faulty author could fail an honest leader's view |

An executor sends two more small messages per batch. At 50 to 110 µs each, that is at most 0.06 core at 290
batches/s and 0.18 at 800. A consensus node gets 0.67 more notices per batch, which it drops unverified. An author
names no assembler that is within 10 ms, so a network in one site pays nothing. Sites come from the `site` labels
of the genesis, and a network without labels gains nothing.

Three things had to change with it:

- **Sites now hold different certificates for one batch.** A voter skipped a proposal's signatures only if they
  equalled those in its pool, so most would have been verified twice. It now skips them if it holds any valid
  certificate of the batch. Evidence is not part of the block, so voters could already be shown different evidence.
- **The pool charged unverified certificates to their author** and banned the author for a wrong signature. A
  faulty assembler could have used that. Unverified notices now count against their sender.
- **A vote can reach an assembler before the offer**, which uses the bulk connection. It now carries the header,
  and each holder may start only 256 assemblies a second.

## Shortening the voting round

A profile of `BenchmarkSteadyLoad` had 43% of the CPU in availability certificates and 37% in vote aggregates. Of
an aggregate's 2.7 ms, 1.05 ms was the decompression of 43 shares. Aggregates were already checked optimistically,
and availability certificates have no pairing. In a real process of a network of 16, the event loop ran for 2% of
the time, so waits in the loop were not pursued.

| Change | Gain by itself | How measured |
|---|---|---|
| A vote carries its signature's y coordinate | An aggregate of 43 takes 1.5, 1.8 and 1.9 ms instead of 2.6, 2.7 and 3.1 | Alternating benchmarks |
| Ed25519 node keys are cached decompressed | A certificate takes 255, 261 and 265 µs instead of 304, 329 and 334 | Alternating benchmarks |
| Both votes are signed while the node waits | 4 ms of the wait. The simulator charges 1.5 ms per job, and a real signature takes about 0.3 ms, so expect less | Simulation below |
| A Finalize vote waits up to 12 ms for the next Notarize vote | 81 vote messages per node and block instead of 107. Receipts are unchanged, and the p99 of the finalization rises by 5 ms | Simulation below; `BenchmarkSteadyLoad` |
| Votes and proposals go to other sites first | A third of each burst of sends leaves the critical path | Not measured: the simulator has no cost per send |
| A collector checks a request on both of its cores | 86 transactions take 1.7 ms instead of 2.8, for 6% more CPU | Three alternating runs |

Together, `BenchmarkSteadyLoad` (64 nodes, 400 certificates/s, no sockets) uses 11.1, 11.7 and 10.6 ms of CPU per
node and block, against 14.2, 14.4 and 13.8. Its variants with power loss and faulty nodes changed by at most 10 ms.

Holding the Finalize vote costs a receipt nothing, because the draw share follows that vote's sync and not its
sending. The vote is held only if the next proposal is due, so a network in one site normally sends it at once.

## Simulation (measured, virtual time)

The whole-system simulator without faults: 64 consensus nodes, 4 clusters of 7, 10 executors, 13 verifiers, 100
tx/s, 40 ms between three sites and 1.5 ms inside, and up to 3 ms per job and per sync. It models neither CPU
contention nor bandwidth. Figures are p50 / p99 in ms, averaged over three seeds of about 600 receipts.

| Variant | Offer to proposal | Submission to receipt |
|---|---|---|
| Before | 137 / 174 | 386 / 454 |
| Assemblers | 86 / 135 | 335 / 412 |
| Assemblers whose notices are all lost | 138 / 174 | 387 / 453 |
| Assemblers and prepared votes | 86 / 135 | 332 / 407 |
| The same with held Finalize votes (chosen) | 87 / 135 | 332 / 405 |
| The same, leaders alternate between sites | 87 / 135 | 330 / 397 |
| The same, 21 leaders of one site in a row | 87 / 134 | 334 / 406 |

I expected the order of leaders to matter, and it hardly does: the 8 ms at the p99 is within the spread of the
seeds. The shuffled order stays. The p99 from the offer is one round trip plus one block interval, for a batch that
just misses a leader in its author's site.

## Real processes (measured)

`remint devnet --profile medium --work 0 --emulate-round-trip 80ms --accounts 100000 --verifiers 4 --clusters 1
--consensus 7 --gateways 1`, with `drop` at 400 tx/s for 11 s. The 32-core machine had a load average near 200, so
both variants ran at the same time and only their differences mean anything. The wait in ms, before / after:

| Run | p50 | p99 |
|---|---|---|
| 1 | 781 / 698 | 1,078 / 922 |
| 2 | 443 / 398 | 533 / 482 |
| 3 | 433 / 381 | 568 / 596 |
| 4 | 447 / 402 | 714 / 744 |
| 5 | 612 / 565 | 862 / 776 |

The median gains 45 to 52 ms in four runs, as simulated. The p99 is too noisy to confirm its 45 ms. The 7 collectors
used 0.75 core instead of 0.52, and executors about 2% more. An earlier pair with 10 consensus nodes overloaded the
machine in both variants (medians of 1,342 and 1,235 ms at the gateway).

## Not built

All figures here are estimates.

- **Proposals without certificates** would shrink from 12 kB to 1 kB and arrive about 3 ms sooner. An author that
  sends its certificate to the leader alone would then add a round trip to the view.
- **Votes through one aggregator per site** would remove most messages, but add a hop. Leader skipping and the
  detection of an old disk rely on every node hearing every vote.
- **Acting on a quorum before its pairing** is safe over authenticated connections. But wrong signatures could
  leave a view that can be neither nullified nor proven notarized.
- **Voting before the parent's notarization** would allow shorter intervals. It breaks the bounds of the rejoin
  rule, and each further height costs every consensus node about 25 ms of CPU.
- **The draw share follows two syncs in series**: the Finalize vote, then the executors' attempts. Overlapping them
  would save about 2 ms.

## Proposing a batch before its certificate

On 155 cores in three sites (48 consensus nodes, `--work 1`, 2,400 tx/s, a44b87b) the wait was 392 ms at the median and 476 to
502 ms at p99, although verification took 4 ms. So a p99 of 500 ms with real work needed time from ordering too. The slowest
batches are those of the leader's own site, whose certificate takes 82 ms there against 45 elsewhere.

The table above rejected proposing before the certificate because a faulty author could fail an honest leader's view. Two
observations make it affordable. First, the leader's site does not vote until the parent is notarized, about 42 ms after the
proposal, so a certificate that arrives by then delays nothing. Second, the damage needs no attribution: after one late
certificate every node that waited proposes only certified batches for 20 s.

| Option | Status |
|---|---|
| The author announces a batch to its site. The leader proposes it once the certificate is expected within half of that author's recent certification time. Voters wait for their own copy | Built and chosen (6a08dcf) |
| Propose at the announcement | Reasoned. A quorum needs the author's site, whose votes would then be 40 ms late for every batch of the block |
| Distrust each author that fails, instead of one pause | Reasoned. 93 faulty authors could fail 93 views in a row, with backoff |
| Vote without a certificate and void later | Reasoned. It breaks I3, and a void costs seconds |
| Share the draw at the Notarize vote | Reasoned again. The leader's site has f+1 results only after a round trip, so it gains nothing, and abandoned blocks would give free draws |

In the 900-node model (network H, 25,000 tx/s for 10 s, two seeds), the change alone took p50 / p99 from 407 / 469 and 411 / 476 ms to
396 / 454 and 398 / 443 ms. It costs 21 more small messages per batch. A faulty author or leader can switch the gain off, and an
author can fail one view in 20 s.

[arrival-to-draw.md](arrival-to-draw.md) extends this to all sites, and replaces the pause.
