# The cost of a lost packet

## Problem

On network W, commit `ccfd265` had a p99 of 1,287 ms without loss, 1,588 ms with 0.1% and 1,801 ms with 1%. TCP needs at least a round trip to
repair a loss, 200 ms more if no later packet reveals it, and meanwhile blocks all later messages.

## Options on one link

`bench/link` under `bench/wan`: real packets between two namespaces 150 ms apart, MTU 1,500, Linux 7.3, on 6 cores of a busy machine. The options ran at
the same time, three times for 20 s. Each figure is the median of the three runs. The first table has the delay beyond the link's own, as p50 / p99 in ms.

| Option | Vote (250 B, 25/s), 0.1% | 1% | Batch (1.7 kB, 15/s), 0.1% | 1% | Chunk (42 kB, 1/s), 0.1% | 1% |
|---|---|---|---|---|---|---|
| TCP with CUBIC | 0 / 20 | 0 / 191 | 0 / 12 | 1 / 205 | 220 / 589 | 359 / 1,694 |
| **TCP with BBR** | 0 / 19 | 0 / 191 | 0 / 103 | 0 / 205 | 39 / 186 | 97 / 549 |
| Four connections in turn, BBR | 0 / 5 | 0 / 223 | 0 / 4 | 0 / 296 | 74 / 552 | 83 / 679 |
| QUIC, a stream for each message | 0 / 4 | 0 / 12 | 1 / 5 | 1 / 179 | 26 / 180 | 158 / 799 |
| UDP copies of the bulk lane, CUBIC | 0 / 6 | 0 / 189 | 0 / 4 | 0 / 5 | 1 / 301 | 3 / 1,496 |
| UDP copies of the bulk lane, BBR | 0 / 10 | 0 / 190 | 0 / 4 | 0 / 7 | 1 / 42 | 2 / 207 |
| UDP copies of both lanes, BBR | 0 / 4 | 0 / 4 | 0 / 4 | 0 / 5 | 1 / 31 | 2 / 201 |

At 0.1%, between 0.4 and 1.2% of TCP's batches are late, so their p99 varies from 7 to 119 ms between runs.

| Cores of both ends, without loss, at the rates of one node of A | 5,000 votes/s | 96 batches/s of 14 kB |
|---|---|---|
| TCP with CUBIC | 0.35 | 0.048 |
| **TCP with BBR** | 0.34 | 0.050 |
| Four connections | 0.36 | 0.067 |
| QUIC | 0.98 | 0.144 |
| UDP copies of both lanes, at most 2,000 datagrams/s | 0.46 | 0.081 |

- **QUIC** (`quic-go` 0.66, in the benchmark only: commit `927a81a`, removed in `0f89d26`) stops one loss from blocking other messages. The message that lost
  the packet still waits a round trip, and every message costs nearly three times the CPU time.
- **More connections** (`bench/link -connections 4`) made fewer messages late, but those later: a quieter connection has no next packet to reveal a loss.
- **UDP copies** (commit `68b3425`, removed in `75b4d67`) send the connection's TLS bytes a second time, with their stream offset and a token from the
  session. The reader takes each byte from the path that delivers it first, so TLS authenticates both and TCP alone is sufficient. They also bypass
  TCP's pacing, which costs a 10 kB proposal 27 ms. They have no congestion control, only a fixed rate limit, and operators must open a UDP port.

Three smaller changes:

| Change | Gain by itself |
|---|---|
| Each socket selects BBR | The first two rows above. The kernel must permit it |
| A retransmission timeout of 20 ms instead of 200, for peers within 10 ms | Within a site at 1% loss, no approval was 100 ms late, against 0.9%. The CPU time was within 3% |
| `Connect` opens the bulk lane too, except for the feed | A link's first proposal no longer waits for a handshake. The p99 of proposals without loss was 31, 49 and 49 ms, against 51, 305 and 316 |

## The whole network in the model

Network W at 2,000 tx/s for 15 s, one seed each, as p50 / p99 in ms. Without loss it has 633 / 741. The [model](drop-day-model.md) has retransmissions,
but no congestion control, pacing, handshakes or limit on the copies.

| Transport | 0.1% | 1% |
|---|---|---|
| TCP | 640 / 733 | 716 / 876 |
| With the 20 ms timeout | 639 / 738 | 704 / 863 |
| And copies of the bulk lane | 638 / 751 | 671 / 810 |
| And copies of both lanes | Not run | 633 / 734 |

I expected the gains on one link to carry over. At 0.1% they do not, because quorums and the verifiers' hedge already hide one late message.

Other geographies needed no change. These runs have no loss:

| Sites | Wait |
|---|---|
| Two (`bench/sites/two-regions.json`) | 347 / 418 |
| Twelve unequal ones (`twelve-regions.json`) | 612 / 698 |
| W's six, where nodes register no site | 648 / 739 |
| W's six, where each node registers its own site | 626 / 717 |
| W's six, where nodes register wrong sites | 627 / 737 |

With 0.1% loss and UDP copies of the bulk lane, sending each transaction through three gateways gave 653 / 810, so [home routing](copies.md) adds 8% to the
p99 and stays. With one region cut off for 6 s, the wait was 659 / 878, and nothing was refused.

## Real processes in the first 20 s

`remint bench` under `bench/wan`, at commit `2d6e5ef` with each transport: 7 collectors, 7 consensus nodes, 6 executors, 12 verifiers and 6 gateways in W's
sites, at 300 tx/s and `--work 100`. Each run has 2 s of warm-up and 18 s of load on a new ledger, and the transports alternated. BBR was the kernel's default.
The nodes took 5 of the 6 cores, beside the router and the generators, so the waits include queueing for a core and serve only for comparison.

| Transport | p99 of each run at 0.1%, ms | At 1% | Longest seal gap at 1% |
|---|---|---|---|
| Before (`1b4b21e`) | 1,486, 1,348, 1,465 | 1,953, 1,753, 1,775 | 887, 1,616, 920 |
| **With the three smaller changes** | 1,277, 1,420, 1,488 | 1,493, 1,560, 1,702 | 512, 427, 1,018 |
| And UDP copies of the bulk lane | 1,432, 1,549, 1,522 | 1,508, 1,577, 1,455 | 391, 445, 351 |

Each site was one host, without loss inside it, so the gain of the second row probably comes from opening the bulk lane early.

## Choice

TCP with the three smaller changes, none of which alters a byte of the protocol. UDP copies are the best option on one link, but add 35 to 60% to the
CPU time of a message. The whole network gained nothing from them at 0.1%, and 3 to 6% of its p99 at 1%. Operators who lose 1% all the time would be a reason to
restore them for both lanes, which gained 15% in the model.

## Limits

Of these options, only CUBIC and BBR were [compared on W's separate machines](six-regions.md#results-of-commit-6668e00). The CPU figures are those of one link at A's rates, and not of network A.
