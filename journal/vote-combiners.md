# Votes pass through combiners

## Problem

On 900 nodes, the 64 consensus nodes took 36 cores at any rate, and sent or received 199,000 messages a second. Of those, 85,000 were votes, each sent to 63 nodes.
Sending to all [cannot go below two thirds of that](slow-nodes-delegate.md).

The rules trust the connection of a vote before its signature is verified. f+1 such votes attest a block, a delegation has no signature at all, a wrong signature bans its
sender, and a rejoin relies on each node holding every other's latest vote.

## Options

| Option | Status |
|---|---|
| A longer wait of the Finalize vote for the next vote | Measured earlier: 8% fewer messages, and a later finalization |
| A combiner sends the sum of its site's votes to all nodes | Reasoned. A sum serves none of the rules above, and saves no pairing: each node still verifies each certificate |
| A combiner sends its site's single votes to all nodes | Reasoned. It cannot know when a recipient has a quorum. Waiting for two thirds of its site adds about 6 ms, and each further bundle costs 63 messages |
| Votes go only to a few nodes, which pass on the certificate | Reasoned. Fewest messages, but attestation, leader skipping and the rejoin would all need new rules |
| **A combiner in the recipient's site passes on single votes, each with an authentication tag** | Built and chosen (package `relay`) |

Such a combiner counts the same votes as its subscribers, so it sends exactly when they need them. The tags leave it only the powers of the network, so no rule changed.
A node has three combiners. On machines that are slow a tenth of the time, two would both be slow in 1% of the blocks of each site (reasoned).

## Each change

These are from the **model** of network H at 3,000 tx/s, seed 1. Each row adds to the one above.

| | Messages a second | Consensus cores | Median wait (ms) |
|---|---|---|---|
| Before | Votes: 85,600 on the real network | 35.2 | 360 |
| Combiners | Votes: 22,700 | 27.1 | 350 |
| Sync notices mostly travel with the next result | 14,600 to 6,500 | | |
| 9 combiners of seal votes instead of 16 | 22,700 to 14,400, with the seals | | |
| A third of the second copies of a certificate | 12,500 to 10,500 | 25.9 for the three | 350 |
| A relayed Finalize vote waits 13 ms instead of 40 | Votes: 2,100 more. The finalization takes 114 ms instead of 122 | 25.6 | 348 |

In seeds 2 to 4 the p99 went from 413, 411 and 423 ms to 403, 416 and 402. In seed 1 it rose from 423 to 445, where a trace showed a stalled gateway and late chunks.
When a quarter of each role fell silent, the longest seal gap was 491, 446, 389 and 266 ms before, and 363, 492, 306 and 132 after. With 21 nodes that corrupt their bundles the p99 was 430 ms.

**Real processes:** 64 consensus nodes on one machine of 32 cores without AVX-512, three emulated sites, a block interval of 100 ms and 600 tx/s. These are three alternating runs of 18 s,
without the last row above and the two checks below. The host was contended in the first pair.

| | Before | After |
|---|---|---|
| Messages that consensus nodes receive for a block | 10,100 | 4,350 |
| Of those, votes | 5,950 | 1,600 |
| CPU time of a node for a block (ms) | 32.1, 31.9, 32.0 | 29.5, 29.0, 29.3 |
| Wait, p50 (ms) | 580, 445, 441 | 458, 412, 417 |
| Wait, p99 (ms) | 929, 533, 552 | 555, 490, 498 |

I expected the CPU time to fall by a quarter, as in the model. It fell by 8%. A message on loopback probably costs less than the model's 45 µs, and I have no profile of these runs.

## Two checks that were removed

- While any view had a Nullify vote, every other vote read the state of all links. That took 10% of a node's time in a profile of an overloaded machine.
- Every node verified every demotion report, and now only a leader does. That is 6,500 signatures a second, or an estimated 1.5%.

## What failed

- **Requests for every late vote.** A paused sender read 63 requests at once, took them for proof that the combiners had failed, and sent its votes directly.
  That made 41 bypasses a second on healthy machines. Now only a missing quorum is urgent, which leaves 1.
- **A first bypass of 250 ms.** It ended before dead combiners were replaced, so one failure stalled a site several times. With 1.5 s, the bypasses on slow machines also fell from 305 to 73 a second.
- **The clock correction of a trace** assumed that all nodes see a notarization at once. Two sites of 21 and 22 nodes are a quorum, so one often has it 40 ms early.

## What remains

The model is left with 107,000 messages a second, but at 25,000 tx/s the real network has twice its certificates. Results, draw shares and sums are 12,000 each. All are on the critical path,
and a recipient needs the earliest of them, so none was removed.

Half of the CPU time is out of reach without fewer pairings. For each block a node verifies a notarization, a finalization, the draw with the approvals, and a seal, and makes four signatures. That was 31% of an
earlier profile on H, and Ed25519 checks were 16%. Acting on unverified votes [was rejected before](ordering-latency.md), and verifying several seals together would delay the next ones (reasoned).
