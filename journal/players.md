# Serving players directly

## Problem

On `198a0f1`, 22,000 unread `ListTransactions` responses from one address took a gateway from 121 MiB to 9.2 GiB. Reading the code
for the same kind of fault found more:

- A refusal, and the last 4 KiB of any HTTP/2 response, waited for flow control outside every quota, with a goroutine each.
- An HTTP/2 frame header allocated up to 1 MiB, and an unfinished header of short fields takes about 20 times its size (reasoned).
- No limit followed the memory or `RLIMIT_NOFILE`. A store that cannot create a file now stops the node, so clients could have.
- Four clients that did not read `/metrics` could hold all four scrape slots.

The limits were also too low for players: 16,384 connections, 4,096 per address, and a scan of all of them at each close.

## Bounding memory

| Option | Result |
|---|---|
| Shed load when the heap is large | Reasoned only. It cannot tell whose memory that is, and the state cache dominates the heap. |
| Reserve the largest response before the work | Reasoned only. A block or a page is 1,000 times a typical read, so few reads could be open. |
| Charge bytes at `Write` | Reasoned only. The header is committed by then, so the client would get a reset instead of an error. |
| Charge each message in an interceptor, before it is encoded | Chosen. The work of a dropped response is wasted, but addresses take turns at that. |

`Submit` is exempt, because clients take `resource_exhausted` as "not ordered". Its receipts are reserved at admission.

`TestClientsCannotExhaustAGateway` leaves 10,000 pages unread and opens twice as many connections as the gateway has descriptors,
with a budget of 128 MiB. One run each:

| | Peak memory, from about 42 MiB |
|---|---|
| All limits | 87 MiB |
| Without the charge for responses | 432 MiB |
| Without the flush inside the quota | 386 MiB, and 11,244 goroutines |
| All limits at 8 GiB, and 22,000 pages from one address | 1,138 MiB |

An address's share of the reserve, 128 KiB, was meant to fit a default page. It does not: a page with a proof of completeness has all selected events
of its last chunk. The test passed only while that chunk was small, and failed with a page of 224,374 bytes once 256 transfers shared a block.

| Option | Result |
|---|---|
| A share of 1 MiB | Reasoned only. 64 addresses instead of 512 could then exclude every read. |
| Reset the responses of the address that holds the most | Reasoned only. A blocked TCP connection frees nothing until it is closed, and a proxy's connection serves many addresses. |
| One response of at most 1 MiB may overdraw the share, within half of the reserve | Passed the test. About 290 addresses could exclude every read (computed for 32 GiB). |
| The same with shares of 64 KiB | Chosen. Excluding every read still takes 512 addresses. Excluding responses above 64 KiB takes about 30, where it took 512 up to 128 KiB and 2 beyond. |

The limit on connections per address is gone. Eviction already gives each address its share, and the limit hurt only carrier
NATs and load generators. For memory that net/http holds before a handler runs, I first considered resetting the count of
unanswered input at each write. A client that reads slowly could then keep 10,000 ping answers queued, so writes only subtract.

Not bounded by the budget: the kernel's receive buffers, the buffers that package tls keeps after a full-size record, and the
excess of a crafted header below 4 KiB, which is about 100 KiB (reasoned).

## Memory per connection

Measured with 12,000 TLS connections that had made one read, after 4 collections. The machines allowed 20,000 descriptors.

| | Heap | Stacks | Resident, with garbage | Live at 100,000, extrapolated |
|---|---|---|---|---|
| HTTP/1.1 | 16.8 KiB | 8 KiB | 40 KiB | 2.4 GiB |
| HTTP/2, handshake on the serving goroutine | 17.0 KiB | 20 KiB | 52 KiB | 3.5 GiB |
| HTTP/2, handshake on its own goroutine | 17.0 KiB | 12 KiB | 41 KiB | 2.8 GiB |
| The same with an open request | 26.7 KiB | 24 KiB | 66 KiB | |

A gateway used 3.5 GiB at the end of a drop day, so 100,000 connections bring it to about 6.3 GiB, and more with a full state
cache. That misses 6 GiB. The remaining memory is inside net/http and package tls: two goroutines, the record buffers and the
HPACK tables. Releasing those while a connection is idle needs another HTTP/2 server, which I did not build.

## CPU per player

`bench/players.sh ./remint 4200 12s` on an otherwise idle AMD EPYC with 32 virtual cores, three alternating runs. No run had a
refusal or a failed request. The players are on loopback, so their own round trips are missing.

| | p50 (ms) | p99 (ms) | Gateway CPU per transaction (µs) |
|---|---|---|---|
| `6889861` | 391, 361, 353 | 709, 426, 420 | 1,428, 1,359, 1,313 |
| `3a799e4`, with both changes below | 367, 356, 355 | 438, 421, 412 | 1,398, 1,326, 1,305 |

The host was contended in the first pair, and the differences are within the noise. By themselves:

- Handshakes on their own goroutines save the 8 KiB above. Their turns among addresses have a unit test, but no measurement under a burst.
- Sending the last receipt with the trailer cuts the writes per player from 9.2 to 8.3 over HTTP/2, and from 6.1 to 4.2 over HTTP/1.1.

I expected the posts to the event loop and the accept loop to matter. They take about 2% and 1%. The handshake takes 37% (X25519 11%,
ML-KEM 7%, the signature 5%), writes 10%, the HTTP/2 loop 8%, scheduling 7%, screening 7% and garbage collection 3%. I kept ML-KEM,
which browsers offer, and session tickets. An RSA-2048 signature took 1.8 ms on a busy machine, against 0.5 ms for a whole handshake with ECDSA.

## The generator

A new `client.Client` for each player would allocate 512 KiB of nonce counters and verify a pairing (reasoned). Players instead call
`Submit` directly and share one client's verified seals. `Config.RandomNonces` gives each the nonce word of a new device.
Nothing is retried, so that a reset cannot hide in the percentiles.

A player costs the generator 1.6 ms, of which 59% is the handshake. Caching the verified certificate would save 9%, and omitting
ML-KEM 19%. I did neither: the first needs `InsecureSkipVerify`, and the second would understate the gateway's cost. The
largest rate that I ran from one generator is 4,200 per second.
