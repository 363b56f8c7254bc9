# Transport, event loop and stores

Figures are from the 32-core AMD EPYC development machine over loopback, with other jobs running
(load average about 5). Commands: `go test -run XX -bench . ./internal/runtime/transport ./internal/runtime/storage ./internal/testing/simulation`.
Nothing here was measured on several machines or with a real power loss.

## Problem

A full network has about 70,000 connections, and one small message costs 50-110 us of CPU on the target
machines. A peer that loses power must be noticed in 1-2 s, yet an overloaded machine must not start a
storm of handshakes. A consensus node holds 1,000 connections in 256 MiB.

## Detecting a dead peer (options reasoned, result measured)

| Option | Consequence |
|---|---|
| Ping every connection twice a second | 280,000 messages/s, or 14-31 cores. Rejected. |
| Close a connection when a ping is 1 s late | An overloaded process is late too, and each reconnect adds load. Rejected. |
| TCP keep-alive alone | Gives no round trip and does not reveal a paused process. Kept at 30 s as a fallback. |
| Separate reporting from closing | Chosen. |

- **Reporting.** Only peers named in `Connect` are pinged: after 400 ms without an inbound frame if the role
  calls `GetLink` for them, and otherwise after 5 s. `Link.Up` turns false 500 ms plus one round trip after an
  unanswered ping. Measured once, through a proxy that falls silent: 1.10 s.
- **Closing.** `TCP_USER_TIMEOUT` (3 s control, 8 s bulk) tests the peer's kernel, which acknowledges even when
  the process is starved. An unanswered ping closes the connection only after 10 s. The kernel timeout has no test,
  because loopback always acknowledges. A [later rule](bugs/lanes-stalled-after-partitions.md) replaces a silent connection sooner.
- **Restart.** The certificate's serial number is random per process, so the first handshake with a restarted
  peer closes the stale connections of both lanes.

## Handshake (reasoned)

A first frame with version, chain ID and lane would need an answer, which is a third round trip after TCP and
TLS. The ALPN name carries them instead. Measured: 1.4 ms for a handshake and one message, both ends included.

When both sides dial at once, closing the redundant connection loses the frames in transit. It is half-closed and
drained instead. Its survivor is chosen by key order only while the older connection is under 5 s old: otherwise
a stale connection would win against every redial.

A gateway does not listen, so it cannot be dialled for a bulk reply to a control request. Sending the reply on the
control lane would delay control messages, and always opening both lanes doubles a gateway's connections. The node
instead asks the gateway to dial the other lane, which costs about three round trips, once.

## Buffers (measured)

An idle connection has one goroutine and no buffer of ours: 10.9 KiB of heap and stack per end after one small
message. TLS keeps a larger input buffer once it has seen full records. A writer goroutine exists only while frames are queued.
A 150-byte round trip takes 100-105 us.

| Stream of 128 KiB messages | MB/s, three alternating runs | Read calls | Write calls (4,000 messages) |
|---|---|---|---|
| Pooled 256 KiB buffers under TLS (chosen) | 597, 782, 573 | 2,263 | 3,296 |
| One call per TLS record | 689, 596, 580 | 16,126 | 36,348 |

The guess that buffering would raise loopback throughput was wrong: the difference is within the noise. It is kept
for 9 times fewer system calls, on the assumption that they cost more on the target machines.

## Event loop (reasoned)

A bounded channel shared by all peers would let one peer fill it. The queues are instead unbounded lists whose
producers are bounded: each peer and lane has a budget of unhandled bytes, and its reader stops when that is used.
One bulk message or API request runs after at most 8 control messages, timers or completions.

`GetDelay` delays frames in the send queue to emulate regions on one machine. It does not delay handshakes or
model congestion windows, and it is nil in a deployment.

## Stores (measured)

Bulk keys ascend within each table, but a store has several tables, so every flush overlaps the earlier ones and
compactions rewrite the values. Workload: 8,000 synced batches of 4 x 32 KiB (1.05 GB) in four tables, three
alternating runs.

| Bulk profile | Bytes written | MB/s | p99 of apply and sync | Maximum |
|---|---|---|---|---|
| Values of 1 KiB or more in blob files (chosen) | 2.10 GB | 192, 208, 231 | 1.3-1.6 ms | 5-8 ms |
| Values in tables | 4.25-4.56 GB | 161, 192, 169 | 2.2-2.7 ms | 7-32 ms |

With range deletion of all but the last 200 values, 1 GB of Bulk writes left 154 MiB on disk, and 30 MB of Small
writes left 4 MiB and added 8.3 MiB of resident memory, Go heap included. A Small apply and sync takes 0.18-0.27 ms
(p99 0.42-0.53 ms). Index takes 5.9-6.5 ms per synced batch of 2,000 random keys, or over 300,000 writes/s, but those
runs lasted 3 s and did not reach steady-state compaction.

The format version is the name of a subdirectory. A reserved key would have to be hidden from scans and range
deletions, and a separate file would need its own atomic write.

## Simulator (measured)

One virtual second of 8 nodes, with 6,400 messages and 800 synced writes, takes 5.1 ms.

## Frames and slow handshakes

A frame used to expire after 2 s without a connection, even while the first handshake was still running. A starved node thus lost
its first messages to live peers, and the package's tests failed once in CI under the race detector. With 24 copies of those tests on
4 cores, 18 tests failed that way. The short limit now applies only after a dial has failed. Until then a frame waits as long as it would on a
connection.
Under the same starvation, one test in 72 runs of the package still lost a frame, in a simultaneous dial that took about 7 s. The likely
cause is the 5 s for which a replaced connection is read. Every protocol repeats what it needs, so that limit stays.

Commit `68b3425` later removed that limit: a replaced connection is read to its end, and a link keeps at most four. The short expiry now
also waits until dials have failed for 2 s, because one dial can time out in a starved process.

That guess was wrong or incomplete. With 24 copies on 2 cores of a loaded machine, the test still failed in 3 of 24 runs, and logs gave the same cause for each:
one dial exceeded `connectTimeout`, and its frames expired 2 s later, during the next dial. The short expiry now needs a second failed dial.
In 120 further runs, no frame of that test expired. Four of them failed otherwise, at a load average of about 100: that test once, and
`TestMessagesArriveIntactAndInOrder` three times, with a lost or late message of several MiB. The handshake, acknowledgement and queue timeouts of 8 to 15 s
would explain those, but the 48 runs with logs had no failure, so that is only reasoned.
