# One fetcher

## Problem

Parts, whole blocks, seal records, old seals, snapshot pages and a gateway's chunks each had their own request, timeouts, window and choice of peers.
About a dozen bugs repeated two mistakes in them. A timeout took a slow link for a failure and fetched the data again. A refusal did not tell a busy peer
from one without the data. One was still open: [a backfill from a gateway](bugs/backfill-from-a-gateway-on-a-slow-link.md).

## Decision

Package `fetch` transfers any named object in fragments of 32 KiB. It separates two questions that a timeout answered at once.

| Question | Answer |
|---|---|
| Is the data lost? | Only if the reply to a probe, which queues behind the data, arrives without it. No clock decides that. |
| Should another source be asked? | Only if that source would have needed at most half the time so far. The first transfer continues. |

The second rule uses the speed of the other source. A faulty source therefore cannot lengthen its own timeout, and on a saturated link nobody is fast enough.

## Options

| Option | Result |
|---|---|
| A timeout for each fragment (reasoned) | A source that trickles holds the object for minutes. |
| Ranges of one object from several sources (reasoned) | Pages and evidence differ between sources, and a false range cannot be attributed. |
| One rate for all kinds (reasoned) | A gateway's clients, who cause fetches of old seals, could use up the rate of its live parts. Each kind has its own quota. |
| One ban for all kinds (reasoned) | An honest executor passes on a damaged archive unverified, and would then be asked for no part. |
| A window that grows by the delivered bytes only (reasoned) | A request reserves the expected size, so small parts would keep one request per round trip. A delivery counts as at least that size. |
| A first range of half a backfill reply (simulated) | At a round trip of 150 ms, 2,000 chunks took 20.0 s instead of 11.1 s. |
| Stopping a gateway's pushes only while parts wait for a window (simulated) | Each late push was fetched as well. With ten executors and twice the needed rate, the gateway stayed 136 heights behind. Four open pulls now count as a backlog. |

Wrong guess: ejection alone would keep a silent executor last. It answered probes, and delayed 53 of 200 fetches. A source that has lost against a later request now also ranks 50 ms farther away.

The chain's own messages stay. `SealRequest` fills gaps in a subscription, and a consensus node that catches up sends it to consensus nodes and executors.
Moving that catch-up was reasoned and not built. It would delete about 120 lines: `RecordFetcher` and the executors' handler. About as many would return, because consensus nodes would serve records
both ways while followers send `SealRequest`, and `fetch.Records` would need archive reads and replies that start above the request. The choice of sources stays either way: it follows status claims and stalls.
A follower cannot move, because its replies and pushes are one message, which is compared with its chain and counts as the sender's name for an ID.
A verifier's `ChunkRequest` waits for an execution, and stays too.

## Measurements

In the simulator, in virtual time, with links of unlimited rate and a round trip of 40 ms unless stated:

| Case | d3b75baa | One fetcher |
|---|---|---|
| Seal to commit with pushes, median | 24 ms | 24 ms |
| The same without pushes, 1 and 12 chunks | 69 and 71 ms | 71 and 74 ms |
| Catch-up of 5,000 small blocks, at 40 and 150 ms | 11.1 and 30.3 s | 11.1 and 27.2 s |
| Backfill of 2,000 full chunks, at 40 and 150 ms | 11.4 and 16.1 s | 9.6 and 11.1 s |
| Snapshot of 1,000,000 entries | 2.35 s | 2.4 s |

The simulator gives each fragment its own jitter and each step off the loop a delay, which probably explains the 2 to 3 ms.

On real processes, one of four executors was stopped for 5,000 blocks under 1,000 tx/s, on a machine with a load average of 90 to 230.
In three alternating runs it caught up in 7.1, 2.6 and 9.4 s, and d3b75baa in 4.7, 2.1 and 6.5 s. Each of the former ran under a load that was 15 to 30% higher.
With both networks running at once, the times were 8.6 and 8.5 s, and the executor's CPU times 15.3 and 15.0 s. Every run caught up at over 9 times the live rate.
The checks of evidence took 46% of that CPU time. No slow link was measured with real processes.

## Cost

A pulled object is copied once more, and has a CRC. A silent source gets two probes per second. A server keeps up to 64 MiB for slow requesters.
The first burst to a source is 4 MiB whatever the link. A gateway on a slow link can stay without pushes, which adds a round trip to its receipts.

## Stale latencies

A model tester cut a gateway off for 12 s while one executor withheld its data. The first page of the snapshot went to that executor, no hedge followed, and the snapshot
was abandoned after 10 s. That happened again after a backlog on a link of 4 Mbit/s. In a simulation, the transfers that span a partition are samples of the honest
executors' latency, and a hedge waits for twice that. An idle source now counts as answering within the job's timeout, unless the awaited one is delivering.

Dropping the samples that span 2 s of silence failed: a backlog at 10 kB/s then took 3,141 s, where its test allows 2,401 s. A faulty source that sends one fragment still gets the longer wait.
