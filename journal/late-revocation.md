# Revoking a draft whose nonce is used

## Problem

A draft's author chooses every party's nonce. It can take an expiring nonce that the signer has used, or the next one of the signer's counter.
The signer's `revoke` was then skipped as `nonce_used`, and a long-lived draft became valid when that nonce was evicted.
`client.TestRevokedDraftStaysInvalidAfterTheEvictionOfItsNonce` showed it: the signer paid 500 two hours after its revocation.

## Options (reasoned; the last was built)

| Option | Assessment |
|---|---|
| The signer reads the nonce before it signs | Signing is offline, and the signer may use the nonce afterwards. |
| Each party chooses its nonce | A further round before the first signature. |
| Bound a draft's lifetime by the retention | Eviction is lazy, so an old entry can vanish a second after the skip. |
| A range of nonces for drafts | The author gives one nonce to a short-lived draft and to a long-lived one. |
| Permanent nonces in all drafts | A leaf for each party of each swap, and the earlier use is still an expiring one. |
| Admit the revocation, with the outcome `ok` | `ok` would no longer prove that the draft has not executed. |
| **Admit it, make the nonce permanent, and fail with `late_revocation`** | One more code, and a late revocation pays a fee. No format changes. |

Only a sole `revoke` with a permanent nonce ignores the buckets. It sets the permanent bit, so it executes once (I12).

The clients needed the same rule. After an `overloaded` refusal they read the nonce, found it in a bucket, and ended the revocation with
the same error as a completed one. They and the gateway now count only the permanent bit for a revocation.

The first reference model required `late_revocation` after every expiring use, and failed in random traffic: the ledger stores an expiring
nonce permanently if its word is permanent already. The model now accepts that skip, and reports any later use of the nonce.
