# The SDK said that an executed transaction needs no revocation

**Found by** a model tester's reading of the code, and then reproduced on a development network.

**Symptom.** `revokeTransaction` of a target that had executed and then expired threw the `RangeError` "it needs no revocation", exactly as for one that never executed. A caller could then pay again.

**Cause.** A revocation has the target's expiry, and ignores a used expiring nonce so that it can make that permanent. Its own expiry thus proved nothing about the target.

**Fix.** The call then reads the nonce. It throws `NonceUsedError` if that is used, and `NonceEvictedError` if the state can no longer tell. Go's `ErrDraftExpired` and the wallet already say that the draft may have executed.

**Test.** "the revocation of a transaction that has executed and expired reports its used nonce" in `atomic.test.ts`.

**Cost.** One read in that case.
