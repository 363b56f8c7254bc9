# Ed25519 in eight lanes

## Problem

Collectors, executors and verifiers together verify each transaction's signature about 40 times. The library's batch took 20 to 22 µs per signature on an
idle core, and about 40 on the shared machines: a quarter of a check without the contract. A search found a Rust crate for AVX-512 IFMA, and no Go library.

## Design

Package `eddsa/simd` computes on 8 field elements at once, in 5 limbs of 51 bits. Seven assembly functions come from a generator, and the rest is Go.

- **Each lane is a batch of its own**, with the cofactored equation and random coefficients of 128 bits. That needs no sum across lanes, and an
  invalid signature spoils only its own lane. The package only confirms. The library decides every other signature.
- **One limb bound holds everywhere**, because every function ends with a carry. The proof is thus local to each function.
- **AVX2 has the same layout.** It splits a product of limbs exactly with two fused floating-point multiplications: about 180 instructions for a
  field multiplication, against about 270 with 32-bit integer products (counted, not built).
- **Tables are stored transposed.** Reading another entry for each lane takes 24 loads and 72 shuffles, where masks would take 160 loads (counted).
- **A verifier checks its chunk as one batch**, beside the proof. The [two batches](verification-cpu.md) and the driver's handling of unchecked transactions are gone.
  Without either instruction set, the first run therefore starts about 2 ms later (reasoned). A collector's core takes 64 signatures instead of 24.

## Results

`go test ./internal/crypto/eddsa -run '^$' -bench Batch -cpu 1`, in µs per signature. `GODEBUG=cpu.fma=off` selects the library, and `cpu.avx512f=off` selects AVX2.
These are the ranges of three alternating runs on a Zen 5 machine with a load average of 300 on 32 cores, so they are noisy.

| Signatures | Library | AVX2 | AVX-512 IFMA |
|---|---|---|---|
| 8 | 24 to 34 | uses the library | 9.9 to 11.5 |
| 24 | 23 to 36 | 12.9 to 16.5 | 7.4 to 9.0 |
| 84 | 20 to 28 | 10.5 to 16.4 | 4.6 to 6.5 |
| 128 | 18 to 27 | 11.2 to 18.9 | 4.4 to 5.8 |
| 128, one invalid | 45 to 54 | 13 to 19 | 8 to 11 |
| 128, one invalid in each lane | 41 to 69 | 43 to 71 | 45 to 55 |
| `BenchmarkVerifyChunk/work=0` with 200,000 accounts, CPU time per transaction | 24 to 30 | 21 to 28 | 15.6 to 16.9 |

A batch makes 4 allocations, whatever its size. A network of processes has not been compared yet.

## The floor

In a batch of 128, a signature takes about 1,030 field multiplications and 570 squarings. SHA-512 adds about 0.3 µs.

| At 3.7 GHz | Cycles for the products alone | Floor with SHA-512 | Best of 1,000 or more calls |
|---|---|---|---|
| IFMA, 2 instructions per cycle | 4,300 | 1.5 µs | 3.3 µs |
| AVX2, 4 instructions per cycle | 10,700 | 3.2 µs | 8.0 µs |

Eight multiplications take 37 cycles with IFMA, where the products need 25. With AVX2 they take 125, where the products need 63 and all instructions 91.
The rest is additions with their carries, table reads, and the library's scalar arithmetic.

## What failed, and what is left

- **The wrong guess: all machines have IFMA.** The idle benchmark machine is a Zen 3 without AVX-512, which has the same model name. There the first version
  changed nothing: 247 to 250 µs per check in `bench/costs.sh`, against 248 to 253. That is why AVX2 was added. Check `/proc/cpuinfo` before you compare machines.
- **The point addition as one assembly function** (3dc36922) took 99 ns instead of 123, and 7 to 10% off a batch of 128. That is 0.3 µs per signature for 1,000 more lines of
  assembly and a second limb bound, so it was removed.
- **Shifts instead of `VPMULLQ`** for the factor 19 made squarings 13 to 19% slower on Zen 5. Intel CPUs were not measured.
- **A second batch of the unconfirmed signatures** always fails too. It made the worst case a quarter slower than the library, so they are verified singly.
- **Small batches.** The doublings cost the same for 1 signature as for 128, so the library keeps batches below 3 (IFMA) or 16 (AVX2). With AVX2 and cached node keys,
  17 signatures are a fifth slower than the library, and 24 are a tenth faster.
- **Not built:** one equation for each signature. It needs no random coefficients, but about 1.6 times the time at 128 signatures.
