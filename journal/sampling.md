# Sampling stages and the cost of signature checks

Timings are from one core of the 32-core development machine while other builds ran on it. Runs differed by up to 40%, so
close comparisons were interleaved and report medians.

## Deriving the stages

Every node must derive the same stages from the verifier count, the demoted count and the security parameter, because the
stages are part of block validity. Each of 546 verifier processes does so again whenever the demoted count changes.

| Option | Result |
|---|---|
| Floating-point tail probabilities | Reasoned only. Rounding near a threshold could differ between platforms and split the network. |
| Search on the exact joint probability of the nested prefixes | Reasoned only. It needs a draw-by-draw recurrence for each candidate. At full size the joint probability is 5.19e-10 and the union bound 5.32e-10, so there is 2% to gain. |
| Exact hypergeometric tail for each stage, and the union bound | Chosen. 0.24 ms for 546 verifiers, measured, then memoised. |

The stages may use 1/4, 1/4, 1/8, 1/16, ... of the risk. The first stage is the smallest with a slack of 2 (1 below 13
verifiers). The next sizes are 7/5 and 13/6 of it, and then they double. These constants were fitted to reproduce the
designed table for 546 verifiers. Giving the first stage half of the risk would not shrink it there: 23 of 25 has
probability 2^-30.82. A stage never needs more than f+1 approvals, which has no risk, so small networks need no special case.

Doubling alone would add a stage of 448 before 546. It would cost one more timeout to save 18% of the verifiers, so sizes
above 3/4 of all verifiers are omitted (reasoned only).

Cross-check at 30 bits, with a separate Python program that follows the draws in exact fractions. Stages that reach into
the demoted verifiers require f+1 approvals and add nothing. The Go tests pin these tables and repeat the computation for
104 verifier counts, 6 demoted counts and 4 security parameters.

| Verifiers | Demoted | Stages (approvals/sample) | Escape probability |
|---|---|---|---|
| 546 | 0 | 24/26, 30/36, 41/56, 67/112, 111/224, 182/546 | 2^-30.84 |
| 546 | 50 | 26/28, 33/39, 45/60, 75/120, 123/240, 182/546 | 2^-30.85 |
| 546 | 181 | 37/39, 48/54, 68/84, 115/168, 182/336, 182/365, 182/546 | 2^-31.81 |
| 1000 | 0 | 25/27, 31/37, 43/58, 71/116, 120/232, 205/464, 334/1000 | 2^-31.22 |
| 76 | 0 | 19/21, 23/29, 26/45, 26/76 | 2^-33.45 |
| 76 | 25 | 24/26, 26/36, 26/51, 26/76 | 2^-34.82 |
| 25 | 0 | 9/11, 9/15, 9/25 | 0 |
| 7 | 0 | 3/4, 3/5, 3/7 | 0 |

With 181 demoted, the first estimate was 38 of 40; 37 of 39 already meets the bound.

The permutation is a Fisher-Yates shuffle on ChaCha8Rand, which has a published specification, with rejection sampling.
`rand.Shuffle` was not used because its algorithm is not specified. An assignment for 546 verifiers takes 14 µs.

## Combining 43 of 64 threshold shares

Each consensus node combines the beacon for every block, and the multi-scalar multiplication was the largest cost.

| Multi-scalar multiplication, 43 points (measured, 3 runs) | CPU | Wall time |
|---|---|---|
| 255-bit coefficients, blst on 8 goroutines | 2.5-2.7 ms | 0.64-0.67 ms |
| 255-bit coefficients, one thread | 1.9-2.1 ms | 1.8-2.0 ms |
| Integer numerators over a common denominator, one thread (chosen) | 0.70-0.84 ms | 0.65-0.78 ms |

The evaluation points are 1 to 64, so the Lagrange coefficients are fractions of small integers: 87-bit numerators for the
random subset measured. Computing them takes 0.05 ms, and the denominator costs one more scalar multiplication.

| Operation (measured, 3 runs) | Time on one core |
|---|---|
| `Verify` | 1.35-1.46 ms |
| `AggregateValid`, 43 shares / with one invalid | 2.4-2.5 ms / 13-14 ms |
| `CombineValid`, 43 shares / with one invalid | 3.0-3.1 ms / 51-58 ms |
| `VerifyMany`, 40 messages | 23-24 ms (6.0-6.4 ms of wall time on 8 cores) |

After a failed combination every share is verified separately, in parallel. Bisection with random coefficients would be
cheaper for one invalid share and no cheaper for 21, which is the case an attacker chooses (reasoned only).

Wrong guess: evaluating both pairs of a verification in one Miller loop was expected to beat blst's `Verify`. Interleaved on
one core, both took 1.36 ms. It stays because it starts no goroutine and lets bisection hash the message once.

## Ed25519 batches

The library builds a precomputed table for each of the first 94 keys of a batch and then ignores the tables if the batch
grows further. Measured per signature, median of 200 interleaved runs:

| Batch size | Library default | No tables (chosen) | No tables, capacity 128 reserved | Single verification |
|---|---|---|---|---|
| 1 | 58.3 µs | 58.6 µs | 69.6 µs | 42.3 µs |
| 8 | 22.0 µs | 20.9 µs | 22.2 µs | 32.4 µs |
| 64 | 20.7 µs | 19.8 µs | 19.0 µs | 36.3 µs |
| 128 | 18.4 µs | 16.6 µs | 16.4 µs | 36.0 µs |

Reserving capacity gains 1% at 128 and loses on small batches, so it was dropped.
