# What faulty nodes can exhaust

## Problem

The Byzantine behaviours stayed silent or lied, and each exhaustion found so far had been fixed alone. A model that had written none of
those fixes listed the bounds and unproven messages (`docs/resources.md`), and asked of each what f members or one address can take.

## Behaviours

One behaviour per message would miss every later message. `mutate` and `spam` instead record what the role sends, add the requests that a
healthy node never sends, and replay them with one changed byte or integer. 300 simulator seeds, with `mutate` among the drawn
behaviours, found no panic or violation. All faults below came from reading.

## Findings

The figures follow from the constants. None of these attacks was measured at full size.

| Fault | Change |
|---|---|
| The event loop was first-in, first-out, with 1,000 pending messages per peer: 274,000 ahead of an honest one | 16 per sender in the queue. Full round-robin was rejected, because timers and completions would get one turn in 275. Blocking the reader was rejected, because it also stops pings |
| Each of 274 peers could send 32,768 messages a second | A large role divides the rate: 1,024 per verifier, 1,927 per collector |
| One executor could hold all 128 pending reads of its role | 64 each |
| One address with three gateway keys could take all gateways' rate, reads and snapshot pages | Two thirds at most. Equal shares would need a queue in place of refusals |
| One address could get 31 of 32 fetches of a restore, for 5 s each | An address is one candidate |
| New keys renewed the share of a collector's pending bytes | Shares by address |
| Collectors and verifiers could subscribe to and request all blocks | They get only the status, which is all that they use |
| 181 verifiers could pull 1.4 GiB/s from an executor | 362 MiB/s, which is still about one link. Half of that was tried, but an honest verifier pulls up to 2.5 MB at once in an outage |

## Costs in the model

Network A at 25,000 tx/s for 6 s, one seed, f nodes with one behaviour. A healthy run of 15 s had a p99 of 489 ms. The verifier rows are
from 54cb720, and the others from commits before the scheduling by capacity.

| Behaviour | p50 (ms) | p99 (ms) | Refused |
|---|---|---|---|
| `verifier:report-idle` | 3,414 | infinite | 48% |
| `verifier:intermittent` | 2,311 | infinite | 30% |
| `verifier:report-busy` | 827 | 1,111 | 0 |
| Collectors that flood or withhold, leaders that equivocate or withhold, and withholding executors together | 887 | 1,298 | 0 |
| `consensus:equivocate` | 540 | 1,492 | 0 |
| `consensus:silent` | 669 | 1,200 | 0 |
| `consensus:withhold` | 668 | 1,173 | 0 |
| `consensus:delay` | 573 | 866 | 0 |
| `collector:flood` | 446 | 694 | 0 |
| `collector:withhold` | 612 | 691 | 0 |
| `executor:slow`, `executor:withhold` | 427, 429 | 538, 501 | 0 |
| `censor`, `forge-block`, `collector:drop`, `executor:report-busy` | At most 431 | At most 490 | 0 |

Two results were misleading. `collector:flood` first refused 37%, because the model did not scale the lower bound of the debt limit. And
`executor:spam` refused 29%, but the model multiplies bulk bytes by 16 after the rate limits. With the rates of parts, pages and
backfill divided by 16, it had no refusal and a p99 of 771 ms. `consensus:equivocate` refused 60% and `censor` had a
p99 of 1,893 ms on an earlier commit (6f95800). Which later change removed that was not isolated.

## Not solved: verifiers that report capacity and do not answer

Their demotion takes about 3 s, probably because 22 nodes must each see a verifier miss, and only 3 aggregate a height. Meanwhile
widening uses all 880 cores, and receipts fall to 2,500 a second. In runs of 16 s, refusals went on for 8 s after the demotion, although
the verifiers were nearly idle for some of them. Scoring after at most one report interval demoted 1 s sooner and refused as much
(48,688 against 44,576 for `intermittent`), so it was not kept.
