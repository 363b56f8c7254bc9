# Delegating views to central leaders

## Problem

With [pipelined votes](pipelined-votes.md) alone, the model of network W made 13 blocks a second instead of 20. A leader needs its parent, and
the way from Singapore to Brazil takes 162 ms. The message pattern alone also costs a leader in Singapore 665 ms for the worst origin, and one in the
east 595 (computed for quorums of 11 of 16). Each such leader has more than 1% of the views, so the worst of them sets the p99.

## Options

| Option | Status |
|---|---|
| Order the leaders by their site labels | Reasoned. Labels can be absent or wrong, remote sites still lead, and a site's outage fails a long run of views |
| Put measured round trips and a ranking into the chain state | Reasoned. It changes the block format, so it would need new rules, and it reacts only after a finalization |
| Skip remote leaders with Nullify votes | Reasoned. Two of three views would cost a pairing, and the lookahead would have to triple |
| Longer turns for every node | Reasoned. Remote leaders keep their share of the time |
| The scheduled leader names a delegate, if it is remote itself | Measured |
| **Every scheduled leader names the same central delegate for 8 views** | Measured and chosen |

Safety needs no agreement on the leader, so a delegation is one unsigned field of the scheduled leader's votes, 13 to 24 views ahead. Each node
claims its mean round trip. The central nodes are those within 15 ms of the (f+1)th lowest claim, so one of them is honest. A node delegates only if the
delay to its nearest quorum exceeds the block interval. Faulty nodes cannot raise that figure, so nothing changes in one site or on network A.

I expected the round trip to a quorum to be the right measure of centrality. On W it is 115, 145, 150, 160, 165 and 200 ms, which does not separate the
sites. The mean is 98, 100, 129, 131, 155 and 180.

## False claims

f nodes can claim to be central. They then get up to f/(f+1) of the views instead of a third, so what they can do there is bounded:

- A node keeps its views while a batch in its pool has waited four round trips for its finalization, twice the usual time. Delay or censorship beyond
  that restores the plain rotation. So can a faulty collector, or an overload.
- One view in 1,024 is never delegated.
- A failed delegated view suspends the delegations of both nodes, and never their own views. Blaming only the delegate would let a node name an honest
  one without telling it. Blaming only the scheduled leader would let a faulty delegate get honest nodes skipped.

## Results in the model

Network W at 2,000 tx/s for 15 s, one seed each. The whole wait as p50 / p99 in ms. Each row adds to the one above.

| No loss | Wait | Blocks per second |
|---|---|---|
| Before | 775 / 980 | 10 |
| Pipelined votes | 739 / 926 | 13 |
| An assembler in every site, and announcements that are not held back by the block interval | 700 / 876 | 13 |
| Remote nodes delegate | 662 / 773 | 19 |
| All nodes delegate, in terms of 8 views | 660 / 765 | 20 |

With only four assemblers, a site without one had the certificate 110 to 200 ms later, and announcements made the p99 worse: 904 instead of 878.

| 0.1% loss, p99 by the length of a term | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| Six regions | 812 | 804 | 795 | 800 |
| Twelve regions | 838 | 867 | 798 | 817 |
| Three unequal regions | 529 | 545 | 525 | 525 |
| Three sites 200 ms apart | 866 | 871 | 806 | 1,036 |

Single seeds differ by about 30 ms. A term of 16 exceeds the lookahead, so a delegate that lags costs more than one round. A longer term also lets one
faulty delegate censor for longer.

The price is the fixed cost of twice the blocks: on W, consensus nodes use 8.1 cores instead of 4.5, and collectors 5.2 instead of 2.5. On network A two seeds had
389 / 450 and 386 / 444 ms before, with 39.1 and 37.3 consensus cores, and 391 / 439 and 390 / 439 after, with 39.9 and 39.4.
