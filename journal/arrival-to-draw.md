# From a transaction's arrival to the draw

## Problem

A p99 of 500 ms needed about 50 ms from ordering. The [trace](height-trace.md) of the calibrated 900-node model gave a mean of 260 ms
from the gateway to the draw: 94 to the proposal, 54 to the Notarize vote, 50 to the notarization, 4 to the share and 58 to the draw.
Each of the three long steps contains one delay of 40 ms. Most of the rest is queueing, because a machine's four nodes each send 63
votes at the same moment.

## Changes

All figures are from the model (network A, 25,000 tx/s for 8 s), as mean / p99 in ms. Each row adds one change to the row above, with one seed.

| Change | Arrival to draw | Gain in the mean |
|---|---|---|
| None | 260 / 304 | |
| The share is signed and its attempts are synced while the block awaits its notarization. It leaves ahead of the votes (b9eb147) | 256 / 296 | 4 |
| Upcoming leaders ask the authors of all sites for announcements (086db79) | 246 / 282 | 10 |
| A vote goes to the own site 16 ms after the others (015117a) | 237 / 273 | 9 |

With three seeds, the whole wait's p50 / p99 went from 439 / 517, 574 and 521 to 418 / 479, 499 and 480. That is 23 ms of the mean, and
not the 50 that were sought. The first and last rows depend on the model's fitted 70 µs between the messages of a machine.

**The prepared share** spends attempts for a block that may still be abandoned. The seal of that height refunds them, and a node prepares
one share per height, so failed views cannot drain an executor's budget. The share itself stays in memory until the Finalize vote is synced.

**Announcements** went only to the author's site, but the other two set the tail: their certificate took about 52 ms, and 85 when a holder
was slow. Every batch can now be proposed 41 ms after its offer. Leaders subscribe four views ahead, which costs about 7 messages per batch
instead of 21. Every block now waits for the assemblers and authors of its newest batches, so slow ones had to be avoided:

| With a tenth of the machines slow | Arrival to draw |
|---|---|
| Before | 278 / 364 |
| Announcements to all sites, and one assembler also notifies the author's site | 287 / 538 |
| The author also replaces an assembler after four late votes, and [leaders are judged once](slow-leaders.md#judging-a-leader-once) | 258 / 351 |

An author also times its announcements by the slowest recent certification instead of the mean. At 12,000 tx/s it took the p99 of two seeds from 357
and 370 to 351 and 333.

**False announcements** paused all anticipation for 20 s. A node now earns the credit for one late or failed block with every 256 finalized ones,
and holds at most three. The bound is thus a share of the blocks at any block interval, and a single pause of an honest author costs nothing afterwards.
One faulty author can still switch the gain off.

## Not chosen

| Option | Finding |
|---|---|
| Gateways group for 12 ms instead of 20 | Measured: 233 / 265 against 236 / 268, for 10 more cores, with 12 collector machines. With 6 it saturates them: 362 / 513 |
| Voting before the parent's notarization | Reasoned: 3 to 5 ms. The author's site cannot vote until its certificate exists, 88 ms after the offer, and it votes after 94 |
| Notarize without certificates, and wait for them before Finalize | Reasoned: about 13 ms in the mean and little at p99. Nodes would have to store and serve certificates, and handle a notarized block that is never usable |
| One proposer in each site for every block | Reasoned: it saves a delay, but execution then becomes critical, so about 30 ms remain. Any of three proposers could fail a view |
| Votes through three combiners in each site | Reasoned: under 10 ms and about 9 cores. The detection of old disks and of lagging leaders needs everyone's votes |
| Timing batches to the proposals | Reasoned: 10 ms less a margin of about 6, and each miss costs a whole interval |

## The trace of a real run

On 900 real nodes (326099f, one run), the median height had its Notarize vote 52 ms after the proposal, its notarization after 98 and its draw after
149. Of 84 heights with a wait above 510 ms, 41 had a late batch and 21 a late proposal. Neither cause was in the model.

| Finding | Change | In the model, with that cause added |
|---|---|---|
| Clocks differed by up to 34 ms. A leader timed its proposal from the parent's block time, so intervals ranged from 43 ms (p10) to 86 (p99) | It counts from the parent's arrival, less half the round trip. The mean interval grows by about 3 ms where clocks agree | A median second's p99 fell from 409, 409 and 410 ms to 409, 395 and 395 |
| One collector machine lost 31% of its time to other tenants. Its batches were proposed 20 ms later, but an author had to reply 40 ms late to be avoided | A gateway passes over the authors whose mean reply takes a quarter longer than the median author's | Arrival to draw fell from 229 / 295 and 225 / 270 to 225 / 282 and 222 / 255, together with the first change |
| Collector machines were 47 to 77% busy, more than half of it outside the processes | An author omits its notices to a site whose assembler confirms its own | Collectors use 5.6 cores instead of 6.4 |

A false confirmation can fail a view, within the same budget as a false announcement. With 93 forging assemblers, the model's p99 rose from 535 to 1,004 ms
(5,000 tx/s, one seed). I accepted that because faulty authors could already fail those views. Upcoming leaders still get the author's notice.

## An epoch change

The same run had a gap of 1.1 s between seals at an epoch change, but a p99 of 4.2 s. Collectors made 6,800 handshakes, and leaders deferred some batches for 1.4 s
because all usage had been reset. Gateways now keep their authors, a starting collector asks for a retry after 50 ms instead of 500, and the first 32 blocks have three
times the common budget. These are reasoned from the trace. Three alternating runs of 80 nodes on a busy machine are too noisy to confirm them: the p99 was 818,
1,899 and 1,103 ms before, and 1,013, 948 and 877 after. The credits of authors and gateways still restart with each epoch.

## Real processes on one machine

Three alternating runs on 32 quiet but nearly saturated cores, with 140 collectors, 22 consensus nodes, `--work 1`, an emulated 80 ms round trip and 5,000 tx/s for
9 s. The commits also differ in other roles. The wait as p50 / p99 in ms:

| | 326099f | 91a278e |
|---|---|---|
| `step` | 744 / 1,225, 517 / 659, 513 / 665 | 470 / 598, 480 / 698, 433 / 583 |
| `epoch` | 710 / 2,022, 541 / 1,693, 539 / 1,672 | 540 / 1,827, 593 / 1,800, 545 / 1,692 |

So the changes for an epoch have no measured gain at this size.
