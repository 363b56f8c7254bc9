# revoke succeeded for a draft that had executed

**Found by:** An independent model tester.

**How it showed:** An hour after a draft's expiry the ledger evicted its nonce. `wallet revoke` was then `ok`, which the manual called a proof that the draft had not executed.

**Cause:** The operation names only a nonce, and the state cannot tell an evicted nonce from an unused one.

**Fix:** Under rules version 5 the state keeps the nonce of every atomic transaction in a bitmap of its own. Only a revocation reads it, and fails with `late_revocation`.
Making those nonces permanent instead would have turned each late revocation into a skip, and changed the outcomes of other transactions.

Older drafts and other transactions are not in the bitmap. The clients sign a revocation with at most the draft's expiry, so their `ok` is a proof by the ledger's own time. `wallet revoke --nonce` knows no draft. If the account has evicted any nonce, it searches the history, and fails if it finds a use or cannot finish.
It learns of evictions from an unused nonce of the same word. A further model tester used all 255, so the wallet then reads the state before the revocation.
Failing the operation after any eviction was rejected, because every account that has been active for an hour has one. Recording all evicted nonces would undo their purpose.

**Still open:** A dishonest gateway can omit the use from that history. `wallet revoke` then exits with 0 for a draft that executed before rules version 5, and whose
nonce has been evicted. The state has no trace of that nonce, and a history has no proof of completeness. An attempt made the wallet fail after any eviction if the genesis has
earlier rules. It passed the test of this case, but also failed the revocation of an unused nonce through an honest gateway. That would affect every account of an upgraded network that has been
active for an hour, for good, and an account with a threshold has no other command. It was not kept. `revoke-draft` needs no history.

**Test:** `execution.TestRevocationOfAnEvictedDraftIsLateFromRules5`, and `TestWalletReportsTheRevocationOfAnEvictedNonceAsLate` and `TestRevocationOfTheLastUnusedNonceOfAWordNeedsNoHistory` in `cmd/remint`.
`TestRevocationOfADraftOfEarlierRulesFailsAlthoughTheHistoryOmitsIt` is expected to fail, and `TestRevocationOfAnUnusedNonceSucceedsAfterAnEvictionUnderEarlierRules` fails with the attempt.

**Cost:** One more write for each party of an atomic transaction, to an entry of up to 32 bytes for 256 consecutive nonces, which stays. The wallet makes one read after a revocation, more if adjacent nonces are used, and for an active account a pass over its history, which relies on the gateway's completeness.
