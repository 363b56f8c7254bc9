# Cheaper checks

## Problem

On 900 nodes a check took 158 µs and 1,070 bytes per transaction without the contract, against targets of 70 and 500. A verifier checks about one chunk of 85
transactions per block, so each millisecond per chunk is 12 µs. `WORK=1 bench/costs.sh` showed 100 and 101 µs on a shared Zen 5 machine. In the Go profile, signatures were 29%, the draw's
pairing 12%, the proof 13%, the transition 14% and the approval 4%. That profile omits the runtime's monitor thread, which `perf` put at 9%.

## Changes (measured)

The machine was shared, so these runs indicate gains and do not establish them. `BenchmarkVerifyChunk/work=0` has a full chunk and warm caches.

| Change | Measure | Before | After |
|---|---|---|---|
| Stage tables without allocation in the inner loop. A process derives each once | One table of 546 verifiers (ms) | 3.3 | 0.5 |
| Nodes hashed by depth, 16 at once with AVX-512 | One branch (ns) | About 100 | 35 to 38 |
| | `VerifyChunk`, four pairs of runs (µs per transaction) | 28.7, 27.5, 32.2, 30.3 to 38.7 | 25.6, 28.2, 31.6, 23.4 to 30.3 |
| Two at once with the SHA extensions, for narrow levels and without AVX-512 | One branch on Zen 5; on Zen 3 (ns) | 106; 111 | 52 to 62; 63 to 72 |
| Reused buffers, and cheaper comparisons of keys | Allocation per chunk (kB) | 595 | 380 |
| | `VerifyChunk` (µs) | 15.2, 12.9, 13.5 | 14.4, 12.8, 13.5: no gain |
| One thread for each 10,000 iterations of the contract | `VerifyChunk` on 8 threads (µs) | 18.7, 19.9, 18.7 | 13.6, 14.6, 13.5 |
| | The same, wall time (ms) | 2.2, 2.3, 2.2 | 1.7, 1.8, 1.7 |

With the faster signatures, one shorter run of real processes on a smaller state had 75 µs, so the target is missed. The last change does nothing at `--work 1000`.

## Timer slack (built, then removed)

Each pairing and each sync wakes the monitor thread, which then sleeps 20 µs at a time. The commit "Give verifiers a timer slack" executes a verifier's binary again with a slack of 1 ms, which only
a new process passes to that thread. Without contract work, three pairs of runs went from 75 to 66, 77 to 66 and 139 to 131 µs. With `--work 1000`, two went from 279 to 262 and from 259 to 267.
The last four pairs were overloaded, three of them because several networks ran at once, which was a mistake. The slack also lengthens the scheduler's pause before it steals a goroutine, which may delay parallel runs.
**The next step is to time `verifier_verify` with it on idle cores.**

## The draw's pairing stays (reasoned)

A verifier still checks the draw before it queues, stores or answers a chunk. An approval signs a group, and the draw maps that group to a chunk. With a forged draw, the signature would count for a
chunk that was never checked, and a forged later draw would replace the stored witness of I18.

| Option | Gain | Why not |
|---|---|---|
| Sign the draw too, store all unverified draws, and verify a random eighth and each one that is reported | 9 µs | Released clients verify approvals with `VerifyEvidence`. A faulty executor could also make honest verifiers send approvals that look invalid |
| Trust f+1 executors for the draw | 9 µs | I9 lets all executors collude |
| Precomputed lines for the two fixed keys | 2 µs | It needs our own Miller loop on the library's internals |
| Chunks of 128 for light work | A third of all costs per chunk | A hot key's rate falls by a third unless the congestion limit grows, and `--work 1000` gains nothing |

Decoding the data a second time costs 0.2% of a verifier, and hashing it again 0.7%. Both stay.

## Bytes are unchanged

A block of 1,470 transactions on 6,000,000 accounts, in 14 chunks, has these bytes per transaction (measured):

| Sibling hashes | Rest of the proof | Own transactions | Other chunks' parts of cut batches |
|---|---|---|---|
| 520 | 80 | 131 | 100 to 150 |

The siblings alone exceed the target, so no encoding reaches it. Whole batches would save the last column and lose [equal chunks](equal-chunks.md). A Merkle tree in each batch would change a hash that released
clients check. Only chunks over narrow key ranges shorten the paths, by 32 bytes for each halving: about 120 bytes for 14 chunks, so about 610 would remain.
