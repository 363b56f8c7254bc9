# Consensus: view length, failed leaders and rejoin

## Problem

Every transaction waits for one consensus pass, and a failed leader stops all ordering. With 64 nodes
in three regions (80 ms round trip), the pass should stay near its three message delays, and a power
loss should leave no gap between blocks near 1.5 s. Each node has about one core.

## Results (measured in the simulator)

`go test -tags byzantine ./internal/role/consensus -run '^$' -bench . -benchtime 1x`: 64 nodes, 400
certificates/s, 39 to 41 ms between regions, up to 4 ms per off-loop job and 2 ms per sync, one seed.
The wait runs from the collector's send to the first copy of the finalized block at an executor. Links
always report as up, so no figure depends on the transport's failure detector. Virtual time does not
model CPU contention or bandwidth, and nothing is sealed.

| Scenario | Load | p50 | p99 | Longest gap |
|---|---|---|---|---|
| No fault | 3 s | 183 ms | 221 ms | 83 ms |
| 7 nodes lose power, one is the next leader | 4 s | 191 ms | 684 ms | 568 ms |
| 7 consecutive leaders lose power | 4 s | 192 ms | 732 ms | 619 ms |
| 21 silent | 12 s | 195 ms | 657 ms | 777 ms |
| 21 equivocating | 12 s | 189 ms | 377 ms | 304 ms |
| 21 censoring | 12 s | 296 ms | 695 ms | 284 ms |
| 21 that vote but withhold proposals | 16 s | 427 ms | 1,263 ms | 1,207 ms |

With 22 nodes, 5 dead leaders and eight crash times, the gap was 577 to 643 ms. The Byzantine rows
include the first cycle of leaders, in which no node has a penalty yet.

## Roofline

A certificate needs one delay to the leader (40 ms for two thirds of them), half a block interval
(25 ms) and three delays to finalize (120 ms): about 172 ms on average, against a p50 of 183 ms.

At 20 blocks/s a node sends two vote messages per block to each of 63 peers (112 sends measured). CPU is 17.5 ms per
node and block, or 35% of a core, on a loaded machine and without socket I/O:

| Work per block | CPU |
|---|---|
| 20 availability certificates of 9 Ed25519 signatures | 7.8 ms |
| Two vote certificates: 3.4 ms of pairings, 2.5 ms to decompress shares | 6.6 ms |
| Signing two votes | 0.6 ms |
| State machine, garbage collection and the simulator | 2.5 ms |

At 50 to 110 µs per message, the 130 or so messages per block add an estimated 13 to 29% of a core.
A larger `block_interval_ms` reduces everything except the first row in proportion.

## Decisions

The alternatives in this section were reasoned about, not built.

- **Votes go to all nodes.** Aggregation at the leader needs far fewer messages, but adds one delay to
  each of the two rounds (80 ms) and makes finalization depend on that leader.
- **Votes are verified as an aggregate**, with bisection on failure. One pairing per vote would cost
  about 140 ms per block.
- **The next leader proposes before the notarization.** A view otherwise takes two delays, which
  raises the block interval from 50 ms to over 80 ms.
- **Certificates are requested, not relayed.** Relaying doubles the messages to cover a rare loss.
- **Nullify is signed up to 8 views ahead** for silent and penalized leaders. One timeout then reveals
  all dead nodes: 7 dead leaders measure 619 ms, where 7 timeouts would take over 3 s. The price is a
  longer abstention after a lost disk, 18 views instead of 2.
- **Availability certificates are verified on arrival**, so a voter rarely verifies one in a proposal.

## Defects of the first version

All three were found by reading. Each has a regression test.

- A proposal was verified as soon as its ancestors were known, valid or not. Two faulty leaders could
  make the orderer index its ancestors with an arbitrary sealed height. The parent must now be
  verified, notarized or final.
- f+1 Nullify votes penalized the leader. With f faulty votes, one honest node's penalty could renew
  itself on all nodes. Penalties now need a node's own evidence. The change did not alter the waits of the
  six scenarios measured before and after it.
- A new network began as soon as a quorum was up, and any slower node abstained as after a lost disk,
  from seal votes too. A quorum now waits up to 3 s for the others.

## Known limits

- A censoring leader is not penalized. It delays ordering by the idle interval of 250 ms, and by up to
  a timeout if it chooses. Penalizing omissions would let a faulty collector discredit an honest
  leader by sending its certificate to everyone else.
- Consecutive withholding leaders each cost a timeout, with backoff, until they are penalized.
- Cached Ed25519 node keys, and one message for Finalize and the next Notarize, came later: see
  [ordering-latency.md](ordering-latency.md).
