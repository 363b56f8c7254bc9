# Strict layers

## Problem

At `ccfd265`, eleven imports between the groups of packages ran upward. Sixteen gateway files imported `market`, and the import test
exempted them. That test also read only the production build, so it missed that the signature doubles in `crypto` imported `runtime/meter`.

## Options

All were reasoned about, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the storefront's services live | `assembly/storefront`, which imports both sides. The gateway sees `Storefront` and `Index`, and offers a `Backend` that is safe for concurrent use. | In `market`: receipts, proofs and quotas would need types in a layer below both, for one user. Only `ListChunkEvents` and `ListDecisions` need the application, but a split `ExplorerService` would need the cursors on both sides. |
| `protocol` imported `state` | `protocol` defines keys and leaves, `state` has aliases, and `state` verifies value proofs. No caller of `state.Key` changed. | The trie in `crypto`: its lookups load pages from a store. A second proof verifier in `protocol`: the same logic twice. |
| Byzantine nodes imported `market` | They forge the first failure code, whichever it is, and the assembly supplies a flood's payload. | An exemption for the build tag. |

`state.CompareKeys` is a variable. The comparison is too large to inline, so a wrapper would add a call to each step of a sort.
No benchmark was run. 240 simulator seeds passed.
