# revoke succeeded for a draft that had executed

**Found by:** An independent model tester.

**How it showed:** An hour after a draft's expiry the ledger evicted its nonce. `wallet revoke` was then `ok`, which the manual called a proof that the draft had not executed.

**Cause:** The operation names only a nonce, and the state cannot tell an evicted nonce from an unused one.

**Fix:** The clients sign a revocation with at most the draft's expiry, so their `ok` is a proof by the ledger's own time. `wallet revoke --nonce` knows no draft. If the account has evicted any nonce, it searches the history, and fails if it finds a use or cannot finish.
It learns of evictions from an unused nonce of the same word. A further model tester used all 255, so the wallet then reads the state before the revocation.
The outcome of the bare operation is unchanged, and the manual states what it proves. Failing it after any eviction was rejected, because every account that has been active for an hour has one. Recording evicted nonces would undo their purpose.

**Test:** `TestWalletReportsTheRevocationOfAnEvictedNonceAsLate` and `TestRevocationOfTheLastUnusedNonceOfAWordNeedsNoHistory` in `cmd/remint`.

**Cost:** One read after a revocation, more if adjacent nonces are used, and for an active account a pass over its history, which relies on the gateway's completeness.
