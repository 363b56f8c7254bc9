# Pairings in lanes, and the floors of a check

## Problem

On network H at 25,000 tx/s, a check took 225 µs and 926 bytes for each transaction, in chunks of 74. The contract was 128 µs of that, and the targets beside it are 70 µs and 500 bytes.

| Part, in the profiles of 10 verifiers | µs | Least time known, on one Zen 5 core |
|---|---|---|
| The draw's signature | 19 | 5.8, with the fixed lines below |
| Loading, planning, committing and summarizing | 17 | |
| The scheduler's wake-ups and preemptions | 14 | Near 0 on one thread |
| The transactions' signatures | 12 | [3.3](signature-lanes.md) |
| Opening the proof, and the new root | 11 | 1.6, for 43 branches at 36 ns |
| The approval | 5 | 2.6 |
| Transport, event loop, syncs, garbage and recording the runs | 19 | |

A worker spent 82% of its time in the contract and 7% on signatures, so nothing else there can raise its capacity much. Pairings were 22% of a consensus node.

## The pairing

Package `bls/pairing` keeps the 12 coefficients of an element of Fp12 in two AVX-512 vectors of 8 limbs. The Montgomery radix is 35 bits above the modulus, so no sum needs a reduction, and schoolbook
products with one reduction for each coefficient need no Karatsuba. Two assembly functions run tables that a small compiler derives from the formulas. blst still hashes, decompresses
and checks the subgroups, and computes the pairings on other CPUs. A test compares 200 products with those of blst in all coefficients.

`BenchmarkCommittee -cpu 1`, in ms, with three alternating runs on a busy Zen 5. The middle column was measured separately.

| | blst | Fixed lines (e2d9a567) | **Lines in lanes** |
|---|---|---|---|
| A draw or seal | 1.22, 1.19, 1.30 | 0.45, 0.42, 0.44 | 0.52, 0.54, 0.54 |
| An aggregate of 43 | 1.23, 1.29, 1.28 | As blst | 0.56, 0.51, 0.58 |
| Summing 43 shares with an invalid one | 11.1, 11.1, 11.9 | As blst | 4.7, 4.6, 5.3 |
| 40 messages | 20.4, 20.4, 19.5 | As blst | 12.9, 13.0, 12.4 |

The first design cached 68 KiB of lines for the group key, and let blst decide each failure. The second costs a check 1.4 µs more, but serves every key, and needs no cache and no second entry point.
A prover's witness could replace the final exponentiation, but computing it would delay each push by several milliseconds (reasoned).

## Threads and buffers

- A check has a thread for each 20,000 iterations instead of 10,000, so 4 instead of 7 on H. Its plans stay as long as those of 8 threads.
- One thread runs each operation when it is due. Before, it admitted each transaction three times: to find that a run is missing, to plan it and to commit it.
- A `sync.Pool` has a buffer for each of a verifier's 9 processors, so checks rotated through up to 9 sets of buffers. `parallel.FreeList` returns the latest.

`bench/costs.sh --duration 10s` ran 4a751350 and fe550928 alternately on 32 idle cores without AVX-512, so the pairing has no part in this. The host was contended in the first pair.

| | Before | After |
|---|---|---|
| A check with `--work 1000` (µs) | 232, 217, 216 | 215, 211, 210 |
| Its run (mean ms); the wait's p99 (ms) | 26.2, 24.5, 24.4; 219, 212, 213 | 24.5, 24.5, 24.3; 218, 216, 215 |
| A check with `--work 1` (µs) | 97, 92, 93 | 87, 85, 87 |
| Its run (mean ms); the wait's p99 (ms) | 9.2, 8.6, 8.7; 197, 191, 191 | 8.0, 8.0, 8.0; 189, 188, 188 |

The three changes were not timed apart on idle cores. On a busy machine, one run of each showed no gain from the threads, and the free list cut the collector's time to a third.
With the pairing too, 19 verifiers on a busy Zen 5 went from 181, 178 and 183 µs to 170, 168 and 173. One of the later runs had a stall of a second, which was not traced.
**That suggests about 80 µs on H, which was not measured, so the target of 70 is missed.**

## Longer chunks (model, removed)

The commit "Try chunks of two sections in blocks that fill most of a cycle" cuts a block of H into 12 chunks instead of 21. That would save about 12 µs and 50 bytes (reasoned), and keeps the rate of a contended key.
The model of H, in seeds 1 and 2, with the pairing at its old cost:

| p50 / p99 of the wait (ms) | One cycle | Two sections |
|---|---|---|
| Healthy | 375 / 475, 373 / 449 | 378 / 461, 379 / 452 |
| A changing tenth of the verifiers' machines at quarter speed | 397 / 596, 393 / 648 | 428 / 638, 451 / 644 |

A slow verifier delays a longer chunk for longer, and that causes more hedges. It also adds no capacity, since chunks have that length from about 45,000 tx/s on. The wait matters more than the target.

## Bytes are unchanged

59 chunks of a real `drop` run on 6,000,000 accounts had 843 bytes for each transaction (measured). The run was short, so few players had returned, and a push on H has 83 more.

| Siblings on the paths to accounts | Other siblings | Branch headers | Leaves' keys and heights | Values | Transactions | Batch headers and lengths |
|---|---|---|---|---|---|---|
| 529 | 72 | 22 | 17 | 59 | 140 | 4 |

Siblings, signature and public key do not compress, and are 697 bytes. **No encoding of this trie reaches 500.** Omitting the chain ID and the repeated key, and packing the headers, would save about 60 bytes.
Restoring them would cost about the CPU time that it saves, so it was not built. A verifier cannot reuse the top of the trie, since a block's writes change nearly all of its upper 10 levels,
and a chunk's own paths already cover 6. Shorter hashes would weaken the proofs.
