# One silent or dishonest gateway made sign-ups fail

**Found by** an independent model tester, in [the fix that asks every gateway for a key's accounts](dishonest-gateway-omits-key-account.md).

**How it showed.** While one of three gateways was paused, every `findOrOpenAccount` with a timeout of 3 s failed. When one gateway named 256 arbitrary accounts for each key,
488 and 460 of 500 concurrent SDK sign-ups timed out, the process grew to 2.5 GB, and an unrelated read failed.

**Cause.** The wait for the lists did not depend on the call's timeout. Each named account costs a proof, and nothing bounded those proofs across calls.

**First fix, in part.** Both clients prove one page of over 8 accounts at a time for each gateway, which bounds their memory and leaves room for their other calls. Without that queue, a further
model tester's false lists overloaded the Go client so that it missed the honest lists, and up to 1,171 of 3,000 concurrent calls opened a second account.

**Two fixes that were undone.** Each let every sign-up succeed, and a second model tester made each open second accounts for keys from before rules version 5.

- A page that still waited in the queue when the lists timed out counted as no answer. Beside a gateway that omitted the account, 19 to 21 of 40 concurrent calls opened one. The timer now stops during that wait.
- The lists got at most half of the call's timeout. With an honest list that took a little longer, 6 of 6 calls opened one in each client.

A second account is permanent and a timeout is not, so the timeouts stayed. A silent gateway cannot be told from an honest one that is about to answer, and a false
list cannot be told from a true one without its proofs.

**Fix.** The [older keys are in the state](../key-migration.md) under rules version 6, so a sign-up is an ordinary proven read, and asks no gateway for a list.

**Tests.** The gateways in `client/key_accounts_test.go` and `sdk/test/key-accounts.test.ts` serve no list, and the latter counts the reads.

**Cost.** Until the migration has ended, the sign-up of an unlinked key waits or fails.
