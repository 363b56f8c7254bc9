# A repeated draft command paid twice under one key

**Found by** a model tester.

**Symptom.** A script that drafts a payment with `--idempotency-key` stopped after that step, and was repeated. The draft had the transfer twice, and paid twice.

**Cause.** The key names the whole transaction, so the wallet accepted it again and appended the operation.

**Fix.** With a key or a nonce, an operation that is the draft's last one is not added again. One that has later operations is an error, because a repeated script would add those again,
and they may have no key. Beginning the draft anew instead could silently drop them.

**Test.** `TestRepeatedDraftCommandWithAKeyPaysOnce`.

**Cost.** An operation that is meant to occur twice must omit the key the second time.
