# revoke succeeded for a draft that had executed

**Found by:** An independent model tester.

**How it showed:** An hour after a draft's expiry the ledger evicted its nonce. `wallet revoke` was then `ok`, which the manual called a proof that the draft had not executed.

**Cause:** The operation names only a nonce, and the state cannot tell an evicted nonce from an unused one.

**Fix:** Under rules version 5 the state keeps the nonce of every atomic transaction in a bitmap of its own. Only a revocation reads it, and fails with `late_revocation`.
Making those nonces permanent instead would have turned each late revocation into a skip, and changed the outcomes of other transactions.

Older drafts and other transactions are not in the bitmap. The clients sign a revocation with at most the draft's expiry, so their `ok` is a proof by the ledger's own time. `wallet revoke --nonce` knows no draft. If the account has evicted any nonce, it searches the history, and fails if it finds a use or cannot finish.
It learns of evictions from an unused nonce of the same word. A further model tester used all 255, so the wallet then reads the state before the revocation.
Failing the operation after any eviction was rejected, because every account that has been active for an hour has one. Recording all evicted nonces would undo their purpose.

**The history was no proof.** A dishonest gateway could omit the use, and `wallet revoke` then exited with 0. This entry used to argue that no fix exists, because the state has no trace of the nonce.
That was wrong: past states have, and a value proof shows the height of its write. Failing after any eviction had been tried, and also failed honest revocations for good.

**Second fix:** `Client.CheckRevocation` reads the nonce before the revocation, and goes back until a state has evicted nothing. The height before the last write is always a safe step, but costs
a read for each transaction. An evicted use executed before the state's horizon, so any height with a later time is safe too. The search doubles its stride while seals show such a time, and keeps
the stride between reads. A withheld proof is an error, and `wallet lookup` repeats the check. The history search and its probing of adjacent nonces are deleted. The same search replaces the wallet's
own search for the height of an expiry. `RevokeDraft` and the SDK's `revokeTransaction` never used a history, and are unchanged.

**Test:** `execution.TestRevocationOfAnEvictedDraftIsLateFromRules5`, `client.TestNonceProofsFindEveryEvictedUse`, and `wallet_revocation_test.go` in `cmd/remint`.

**Cost:** One more write for each party of an atomic transaction, to an entry of up to 32 bytes for 256 consecutive nonces, which stays. The check makes one read for an account that has evicted nothing.
With a transaction every 2 minutes, an in-process gateway served 4 reads and 9 seals for 3 hours, 41 and 83 for a day (0.4 s), and 422 and 845 for 10 days (6.6 s).
So an account that has been active for months needs a longer `--timeout`. `revoke-draft` needs no past state.
