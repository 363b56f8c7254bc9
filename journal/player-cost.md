# What a player costs a gateway

## Problem

With 25,000 new TLS connections per second on 900 nodes, six gateways of 8 cores saturated at 4,200 players per second each. The
process used 5.3 cores (2.0 without players), and the virtual network about 2 more, in proportion to the packets. Screening had a p99
of 535 ms, connections reached the descriptor limit, and 320 per second were refused. [players.md](players.md) has the earlier work.

A local profile of 1,083 µs per player: the handshake takes 47% (X25519 14%, ML-KEM 12%, ECDSA 6%), system calls 14%, the HTTP/2
loop 9%, screening 7% and the handler 7%. These overlap. A player allocates 93 KiB.

## Changes

1. The first 4 KiB that an HTTP/2 connection writes over TLS are coalesced for up to 2 ms. net/http flushes nearly every frame by
   itself and gives no signal that another follows, so this needs a timer. Later bytes are not delayed.
2. A handshake takes one turn, and handshakes compute on half of the cores. Package tls reads a ClientHello in two parts, so with the
   Finished message each handshake had queued three times. One slot per core had also let handshakes occupy every core.
3. A screening job of fewer than 16 transactions starts at least 4 ms after the previous job, so that signatures are checked in batches.
   The mean time from arrival to screened rose from 0.4 to 3.4 ms.
4. A TLS listener clears `TCP_QUICKACK`, so that the first acknowledgments share the packets of the responses.

## Measurements

1,000 players per second for 4 s, on a gateway with 3 cores, in two alternating rounds. Each row includes those above it. Packets are
the TCP segments in both directions in a private network namespace, less those of lasting connections. The host's load average was
about 180 on 32 cores, so the CPU column is mostly noise, and the counts are the evidence. Late receipts add keep-alive messages.

| Per transaction | CPU (µs) | Writes | Reads | Packets | Screening, share of CPU |
|---|---|---|---|---|---|
| Before | 1,008, 1,189 | 8.7, 8.4 | 9.7, 9.6 | 26.6, 25.3 | 9.8%, 7.1% |
| 1 and 2 | 1,043, 1,156 | 5.1, 4.9 | 9.3, 8.8 | 22.6, 20.6 | 6.9%, 5.0% |
| 3 | 965, 937 | 5.0, 5.1 | 8.8, 9.1 | 21.8, 22.9 | 3.3%, 3.2% |
| 4 | 946, 1,127 | 4.8, 5.0 | 8.8, 8.8 | 19.3, 20.8 | 4.2%, 3.4% |

The same on one core with `GOMAXPROCS=2`:

| Per transaction | CPU (µs) | Writes | Packets |
|---|---|---|---|
| Before | 981, 1,076 | 8.6, 8.6 | 25.4, 27.9 |
| 1 | 943, 1,023 | 5.1, 5.4 | 20.8, 22.1 |
| 2 | 1,012, 941 | 5.1, 5.0 | 21.2, 20.9 |
| 3 and 4 | 932, 861 | 5.1, 5.1 | 20.4, 20.0 |

The last row of each table was built after a rebase, so it also has unrelated commits. Change 2 saves no CPU time, and allocates 2 KiB
more. It matters in saturation, here 1,500 players per second on that one core, in three alternating pairs:

| | Mean arrival to screened (ms) | Mean commit (ms) | Peak memory (MiB) | p99 (s) |
|---|---|---|---|---|
| 1 | 28.8, 8.2, 27.7 | 12.8, 15.5, 10.3 | 332, 281, 316 | 3.3, 1.4, 2.6 |
| 1 and 2 | 1.5, 1.7, 1.5 | 8.6, 17.5, 10.8 | 282, 271, 254 | 2.2, 1.7, 1.5 |

None of this was measured on the 900 nodes, or with 8 cores.

## Rejected or not done

| Option | Reason |
|---|---|
| X25519 without ML-KEM | It would save the profile's 12%, but browsers would lose the post-quantum key exchange that they offer. |
| Key exchange with P-256 | Reasoned only. Most clients send no such key share, so it costs a round trip. |
| No session tickets | Reasoned only. The generator requests none, so the benchmark would not change, and returning browsers use them. |
| Larger initial stacks | Stack growth takes 1% to 4%, less than I expected. |
| Bypassing connect-go, or encoding a seal once | All of Connect's handler takes 5%, and building receipts below 2%. |
| A bound on queued handshakes | Reasoned only. It would refuse a burst that the gateway can serve. Lasting overload still reaches the connection limit. |
| Resident heap from the start, as other roles have | Not measured. At 5 ms per new MB, it may matter when the load steps up. |

Without players, a real gateway's 1.77 cores at 25,000 tx/s go to BLS in blst (19%), system calls (12%), trie updates (10%), screening
(9%), the index (9%) and the API (10%). I changed none of these.

## Second round: the roofline, and the generator

`bench/players.sh ./remint 4200 8s` on an idle machine, in three alternating pairs. The change replaced the generator's `http.Transport` with a client
that has no goroutines of its own, and sends the end of the handshake with the request. The gateway is unchanged.

| | Before | After |
|---|---|---|
| Packets per player, counted separately at 100 per second | 18.2 | 11.8 |
| Generator's cores | 8.25, 6.26, 6.73 | 5.41, 4.88, 5.17 |
| Gateway's CPU per transaction (µs) | 1,350, 1,211, 1,282 | 1,242, 1,139, 1,177 |
| p99 (ms) | 620, 404, 420 | 407, 415, 409 |

**The gateway's gain comes from a cheaper client.** A browser may send as many packets as the old generator did.

The gateway thus uses about 5 cores at 4,200 players per second, and the aim was 4. In a profile, the handshake in package tls took 45%, of which
the key exchange is 24 points. The kernel took 20%, allocation 10%, the ledger's work 10% and scheduling 7%; these overlap. The handshake
alone is 2.2 cores, and with the kernel and the ledger the roofline is about 3.5.

| Option | Result |
|---|---|
| An HTTP/2 server of our own | Over HTTP/1.1, a player cost 1,119 µs in one run, so HTTP/2 adds little. I had expected a fifth. |
| Fewer threads, to save wake-ups | On 5 cores, 1,065 µs and a p99 of 535 ms, in one run |
| Pools for the read-ahead and coalescing buffers, and lasting handshake goroutines | Not built. They are about 5% of the allocated bytes, and stack growth is 1.3% of the time. |
| X25519 with a fixed-base table, and ML-KEM with vector instructions | Reasoned. They might save a sixth, but package tls offers no way to replace either. |

The hard descriptor limit was again 20,000, so the most that a gateway held was 13,000 HTTP/2 connections. Each took 16.1 KiB of heap and 12 KiB
of stacks, and 44 KiB resident with garbage. By extrapolation 100,000 take 2.7 GiB, and 6 GiB then allow a state cache of about 1.25 GiB. The
default stays larger, because a state that exceeds the cache costs CPU time, which is what players exhaust first.

## Third round: one gateway saturated on network A

At 25,000 players per second, two regions had a p99 of 700 to 770 ms. The third had 2.9 s, because of `gateway-5`.

| In the busiest 4 s | `gateway-5` | The other gateway of its region |
|---|---|---|
| User time of the machine (cores) | 4.9 | 4.1 |
| Idle | 8% | 20% |
| Pauses of the process in the whole phase, and the longest | 20, 130 ms | 3, 29 ms |

Its machine was out of CPU time. Its `arrival_to_screened` also reached 917 ms at 40,000 tx/s without players, which looked like the same stall.
But the trace has no pause there and no commit took over 87 ms. That stage includes the time for which admission holds a request, and the network was
overloaded, so deferral is the probable cause.

I guessed that handshakes overtake the ledger's work, because Go runs a goroutine that was handed a slot ahead of its run queue. So a
handshake that had waited called `runtime.Gosched`. At 1,100 players per second on one core, in three simultaneous pairs on a busy host:

| | Mean arrival to screened (ms) | p99 (s) |
|---|---|---|
| Without yielding (kept) | 6.6, 5.3, 4.8 | 4.2, 2.5, 2.0 |
| With yielding | 4.7, 4.0, 3.8 | 5.8, 3.7, 2.1 |

Screening gained under 2 ms, and players waited longer. Four small changes remain, which were not measured apart:

- `TCP_DEFER_ACCEPT` returns a connection with its ClientHello, which saves a failed read and a wake-up.
- A client that has left gets no closing alert, which saves a write and a timer.
- The read-ahead and coalescing buffers are pooled. They were 4 KiB of a player's garbage.
- Responses use no HPACK table.

| Per player at 1,000 per second, three alternating pairs on a busy host | Writes | Reads | Allocated (KiB) | CPU (µs) |
|---|---|---|---|---|
| Before | 4.7, 5.0, 4.9 | 8.0, 7.9, 7.9 | 96, 97, 96 | 1,366, 1,200, 1,272 |
| `f818cf9` | 4.1, 3.8, 4.3 | 7.5, 7.5, 7.5 | 92, 91, 92 | 1,215, 1,154, 1,375 |

The difference in CPU time is within the noise.

The certificate is a single P-256 one, and the generator requests no session ticket, so the handshake has no extras to remove. Holding
the first message of `Submit` until the receipt would save about 3 of 12 packets (reasoned), but clients detect a stale gateway from it.

## Fourth round: 18 gateways on network H

With 1,389 players a second each, the gateways of 13a15b7b used 2.55 cores, of which about half serve the ledger. Their machines were 42% to 49% idle, and the p99 was 1.18 times that of lasting connections.

| Part, from the profiles of all 18 | µs for each player |
|---|---|
| X25519, ML-KEM and the signature | 330 |
| The rest of the handshake, with its reads and writes | 185 |
| The HTTP/2 server's goroutines, with their reads and writes | 260 |
| The handler, with all quotas | 115 |
| Accepting the connection | 45 |

**The cost did not fall.** These runs on one machine had 1,400 players a second, 4 cores and a busy host, and alternated.

| Gateway's µs for each transaction | One address | A new address for each player |
|---|---|---|
| 832d8504 | 1,027, 1,060, 1,103 | 1,027, 1,095, 853 |
| With the quotas and shares of addresses since then | 1,024, 984, 1,221 | 987, 932, 1,075 |
| The same, built with the profiles above (`-pgo`) | 999, 1,022, 1,043 | |
| The same over HTTP/1.1, and on lasting connections, once each | 898 and 343 | |

The quotas cost nothing measurable, and every variant over HTTP/2 allocates 90 to 94 KiB. Profile-guided optimization gains less than the noise, and was not kept.
A saturated core spends 750 µs, because it wakes no threads. That is 1.6 times [the roofline](handshake-floods.md#roofline).

The code of package `httpserver` itself takes an estimated 3%. What remains needs a TLS server and an HTTP/2 server of our own, which would replace reviewed cryptography
to save perhaps a third of the cost (reasoned).
