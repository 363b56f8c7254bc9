# Lanes stalled after partitions and dropped connections

**Found by** a model tester, with real processes and nftables.

**How it showed.** After a partition of over 8 s, a gateway gave no receipt for up to 14 s. After a firewall had dropped its connections, it took 46 s.

**Cause.** The tester's reading was right, and one of four causes.

1. A gateway ignored dial requests while it held a half-open bulk connection. That one only receives, so only TCP's keep-alive revealed it.
2. A sender gave up on a dead connection only at `TCP_USER_TIMEOUT`: 3 s on the control lane and 8 s on the bulk lane.
3. The dial backoff followed the 2 s of a failed dial, so up to 2 s passed between SYN segments.
4. A connection that died during its handshake held the dialer for 10 s.

| Option | Result |
|---|---|
| Write to the connection after a dial request | Fixes only the first cause. Reasoned. |
| Ping every lane every second | Adds steady traffic on every connection, and a starved process answers late. Reasoned. |
| A `TCP_USER_TIMEOUT` of 1 s | Closes healthy connections on slow links and behind a closed window, and loses their frames. Reasoned. |
| **Dial beside a silent connection, and replace it only if the dial is answered first** | Chosen. |

**Fix.** The monitor reads `TCP_INFO` of each connection with unacknowledged writes. After 300 ms plus two round trips without an acknowledgement, the link dials.
Kernels answer both the data and the SYN, so a starved process changes nothing, and a slow link delays both. The replaced connection is still read, so a wrong
replacement loses no frame. The rule needs no `TCP_RTO_MAX_MS`, because a new connection has no backoff.

- A node that cannot dial sends a dial request, and the peer tests its connection with an empty frame.
- A late or new connection tests the other lane in the same way.
- A node that does not listen pings an idle link after 1 s instead of 5 s. A gateway already pinged the links that it watches every 400 ms.
- The backoff counts from the start of a dial. A handshake has the control lane's timeout, and a keep-alive of 1 s.

**Wrong guess.** I took an unanswered probe of a closed window for silence. Linux answers at most one such probe in 500 ms, so a receiver that read nothing lost its
connection. `TestClosedReceiveWindowIsNoStall` showed it.

**Measured** on loopback, on a busy machine:

| Fault | Until a message arrives |
|---|---|
| A firewall drops one or both lanes, in one or both directions (48 cases) | Mostly under 1.3 s. Up to 2.6 s towards an idle gateway that has lost both lanes |
| A partition of 2, 5, 9 or 40 s (`BenchmarkResumeAfterPartition`) | 0.2 to 0.9 s |
| The tester's partitions and dropped connections, until a verified receipt | 1.0 to 2.8 s |

The rule replaced no connection in 12 runs of 30 s that offered 3.9 Mbit/s to links of 0.1 or 1 Mbit/s (`tbf`, queues of 0.2 to 2 s), or had 5% loss. At 0.1 Mbit/s with a
queue of 1 s, a connection still closes about once per run, as without the rule. A control timeout of 8 s did not change that. Links with a real propagation delay were not measured.

**Cost.** One system call of 2 µs every 200 ms for each connection with writes.

**Limits.** The frames in a dead connection are lost, and the roles repeat them. The rule needs Linux 5.4. A proxy that acknowledges and does not forward is
still found only by pings, after 10 s.

**Test.** `transport.TestLaneResumesAfterAFirewallDropsItsConnection` and the others in its file, which drop packets with socket filters.
