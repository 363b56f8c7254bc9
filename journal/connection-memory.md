# 100,000 connections within 6 GiB

## Problem

A gateway with a full cache of 3 GiB used 5,555 MiB on the aged ledger, so about 1,460 MiB besides the cache and 1 GiB of garbage. Its
connections came on top, and only a manual `state_cache_mib` kept it within 6 GiB.

## Measured

`TestIdleConnectionsFitTheirBudget` runs the real server, with TLS and HTTP/2, on in-memory connections, which need no descriptors.
Each sends one request with a browser's header. With `-connections 100000` and `GOGC=10`, each held 19.8 KiB of heap, of which the pipe
is about 2, and 12.0 KiB of stacks. The process peaked at 3.6 GiB. It has no ledger, and the kernel's socket buffers are missing.

In a heap profile, the input buffers of package tls take 3.5 KiB, the HPACK decoder 2, the ciphers 1.7, and the frame buffers 2.

## Options

| Option | Verdict |
|---|---|
| An HTTP/2 server of our own, with one goroutine per connection | Reasoned. About 14 KiB each, so the cache would still have to shrink |
| Shrink the cache as connections open | Reasoned. Eviction frees slots for reuse, and never returns memory |
| **The default cache and the connection limit share 4 GiB** | Chosen. The cache is 3 GiB up to a limit of 35,000, and 1 GiB at the largest default limit |
| **Stacks count against the garbage allowance** | Chosen. From about 60,000 connections, garbage is at its floor of 10% |

The sum is 1,024 + 2,930 + 1,460 + about 400 MiB of garbage, or 5.7 GiB. **No whole gateway has held that many connections.** The test's
peak exceeded its live memory and garbage by about 0.3 GiB, which would use up the margin.

## Cost

A gateway with 32 GiB and a high descriptor limit has the small cache even without clients. A drop day's state takes about 2 GiB of cache, and a
state that exceeded the cache cost about 85 µs per transaction on the aged ledger. The benchmark's machines allow 20,000 descriptors, so their gateways keep
3 GiB and no run shows this cost. A cache that can return its memory would remove it.
