// Package history checks what clients observed against the ledger's promises. It reads only the
// JSON Lines of `remint export` and `remint load --history`, and has its own model of the
// marketplace rules, so it shares no code with the nodes that it checks.
//
// Check verifies that
//
//   - each exported status and code is the one that the model gives,
//   - no transaction ID takes effect twice, and no (account, nonce) pair within its retention,
//   - balances, escrow and the fee pool sum to the total supply, and no drop exceeds its supply or limit,
//   - each confirmed outcome is in the export at its height, and no transaction that a client was
//     told would never execute is executed,
//   - each read equals the model at its height,
//   - a read that starts after a confirmed write of the same history completed has at least the
//     write's height, and
//   - all exports agree on their common prefix.
//
// An export has no signatures, expiry times or chunk boundaries, and names the signing key only of
// operations on keys. A skip that depends on them is accepted wherever the order of skip codes allows
// it, and must have no effect.
package history
