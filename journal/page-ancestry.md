# One signature for a page

**Problem.** Each row of a history had its own seal. 200 rows at 200 heights took the SDK 6 s, nearly all in pairings. A clone's seals are valid too,
so a gateway could also put a clone's row into a page.

## Decision

- **A request asks for an `Ancestry`.** The gateway then replaces the seal of each proof by its height, and adds one seal with the [multiproof](accumulator.md) of those heights.
  Each header is sent once, and no further signature. Released clients do not ask, and get what they got before.
- **The client restores the seals first,** and the rest of its verification is unchanged. A restored seal is *anchored*: it has the page's seal and the path of its own height,
  which the client cuts from the multiproof. A receipt therefore verifies alone.
- **A page without the proof is invalid.** So is a proof with its own seal, unless a state proof of the activation key, under the page's seal, shows that it precedes rules version 6.
- **The request names the client's highest height, and the page proves that one too.** A page of a ledger that forked below it is thus a `ForkError`, even if no row shares a height with what the client has seen.
  If that seal covers the whole page, as for most later pages, it is the anchor and the page needs no pairing.
- **A stream joins up to 128 events or 100 ms of sealed heights** while it catches up. There the proof is optional, because a live event has only its own seal. A stream thus proves no single chain.
- Lists of heights carry no seals, and a page of listings has only one. A block stream is read only by Go, at about 1 ms a seal. None of them changed.

## Options

| Option | Result |
|---|---|
| Keep each signature in its receipt, unchecked (reasoned) | A gateway could spoil it, and the user would learn that only when the stored receipt is needed. |
| Check all signatures in one batch (reasoned) | One pairing, but a hash to the curve and a subgroup check for each row. It would not show one chain. |
| Accept own seals if the gateway cannot prove the ancestry (reasoned) | Any gateway could then omit it. A gateway that is still tracing its headers answers `unavailable` instead. |
| Prove the activation by the accumulator's zero leaves (reasoned) | No state proof, but the first leaf can hide inside a sibling, and it needs a second kind of path. |
| Prove a result next to its child only by the parent ID, as the first format did (reasoned) | A few siblings fewer. But the last of 200 consecutive heights would need all 200 headers to stand alone. Every accumulated result is now a leaf. |
| Bound a run of parent links at 256 (written, then removed) | Sealing can lag further behind ordering. The clients bound the restored bytes of a response at 64 MiB instead. |

## Measurements

200 rows, each at its own height. The commits ran alternately, three times each, on 32 cores with a load average of 150 to 200, so the SDK's figures are CPU time.
They are those of `npm run benchmark` with `node --single-threaded`, against one gateway of this commit. Each sample is a new client, so it includes a time proof.

| | `d3b75baa` | Now |
|---|---|---|
| SDK, transfers | 5.9 to 6.1 s, 143 kB | 0.11 to 0.23 s, 144 kB |
| SDK, purchases with amounts proofs | 5.8 to 6.2 s, 227 kB | 0.12 to 0.27 s, 192 kB |
| SDK, the first client of a process | 6.4 to 6.8 s | 0.51 to 0.60 s |
| Go, `BenchmarkHistoryPage` on one thread, wall time, one row in 5 heights | 465 to 666 ms, 128 kB | 37 to 54 ms, 135 kB |

The sizes of `d3b75baa` lack the proofs of completeness. A stored receipt of the Go benchmark has 1.4 kB.
Sparse rows need about 32 bytes times log2 of their distance in siblings, which outweighs the 48 bytes of a signature.

**A wrong guess** was that one signature would no longer matter. In the first version, pairings were still 220 ms of the SDK's 370 ms, averaged over a first client and three later ones.
A page ends at 128 KiB, so the history had several, and the library checked and precomputed both points of G2 for each. The SDK now does that once (220 to 185 ms under a varying load),
and later pages reuse the first one's seal. The first client of a process still pays about 0.3 s for compilation and the library's tables.

**A model tester found** that a proof with its own seal could still show counters. A clone that rehearses the upgrade activates rules version 6 at a lower height than the original.
Its rows and its lower proof then passed as older ones, and replaced every row of a page with `IsComplete`. Both clients now reject a write of counters, or their status, below the activation.
Those two proofs bound all counted rows, so no other proof needs the check. A ledger that forked before the activation, and has not reached its own, still cannot be told from the original.
