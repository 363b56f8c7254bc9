# The cost of a verification beside the contract

## Problem

At full size a verification cost 110 µs per transaction beside the contract, on more than 20 verifiers. A local verifier process with 8 threads,
6,000,000 accounts, `--work 1` and 20,000 tx/s used 79 µs (one profile):

| Part | µs per transaction |
|---|---|
| Signatures, in five batches per chunk | 29 |
| Opening the proof, and the end root | 17 |
| Loading keys, planning and committing | 12 |
| Garbage collection, for 1.7 MB per chunk | 5 |
| The approval's signature | 3 |

## Changes (measured)

- **Two batches of signatures, and reused memory** (349b61c). Below 95 signatures the library uses a slower algorithm with a table per point. One batch
  would delay the first run by about 2 ms, so 32 signatures are checked beside the proof, and 96 beside the first runs.
- **SHA-256 padded in place** (99072a2). `Sum256` compresses a 66-byte node in two calls, with copies between them. One call on the padded
  input, with the digest read from the marshaled state, takes 95 ns against 144. It is still the standard library's compression, and the contract does not use it.

Three alternating runs on an idle machine with 8 threads, of `go test ./internal/ledger/execution -run '^$' -bench 'VerifyChunk|ExecutorCPU' -benchtime 100x`. Two versions ran
at a time on separate cores, so the first column has six runs.

| | Before (a44b87b) | Two batches | Also the padding |
|---|---|---|---|
| `VerifyChunk` without work, CPU per transaction (µs) | 43.2 to 46.6 | 39.8, 39.7, 41.0 | 43.1, 37.1, 39.2 |
| The same, wall time (ms) | 3.0 to 3.5 | 3.7, 3.7, 3.9 | 3.8, 3.3, 3.5 |
| With a work of 5,000, wall time (ms) | 11.4 to 12.1 | 11.8, 11.6, 11.5 | 11.2, 11.4, 11.4 |
| Allocation per chunk (MB) | 1.74 | 0.75 | 0.75 |
| The executor's `Execute`, CPU per transaction (µs) | 19.9 to 28.6 | 22.7, 22.2, 22.5 | 21.4, 20.4, 21.2 |

That is about a tenth of the cost beside the contract, or 0.1 to 0.3 ms of the 27.6 per transaction. The padding's share is within the noise of these runs.
Without work the wall time is longer, because no run hides the second batch.

**T10 is decided by the number of checks, not by their overhead.** One check less saves 0.73 ms, and removing the whole overhead of 22 checks would save 2.4.
Likewise, an idle machine verifies a full chunk in 11.4 ms, of which 8 are the contract. The 31 ms of the full-size runs are probably five verifiers sharing one machine.

## Not done (reasoned)

- **Runs before their signature check.** One batch would suffice, but a faulty collector could then buy contract work on every verifier with forged signatures.
- **A smaller encoding of chunk data.** The benchmark's chunk has 710 bytes per transaction. The chain ID and the repeated public key are 48 of them, which cost
  about 0.4 µs to send and receive, about what restoring them would cost. Most of the rest are the sibling hashes of one random path per sender. Only batches over a narrow
  range of accounts shorten that: 32 bytes for each halving.
- **The end root on several cores.** It would save about 0.7 ms. A forged start state need not be a canonical trie, and the verdict must not depend on how a machine splits it.
- **Ed25519 with AVX-512 IFMA.** It might save 15 µs, but no maintained Go library has it, and nodes with and without it must agree on every signature. It was [built later](signature-lanes.md).
