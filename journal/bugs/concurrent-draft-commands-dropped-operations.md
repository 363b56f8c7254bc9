# Concurrent commands dropped operations of a draft

**Found by** a model tester.

**Symptom.** Four parallel `wallet transfer --draft payout.json --idempotency-key payout-1` all exited with 0. The draft had one payment, which sealed and used up the key.

**Cause.** Each command read the file and replaced it without a lock. `sign-draft` did the same, with its prompt in between, so it could drop another party's signature or a later operation.

**Fix.** Both hold `FILE.lock` from the read to the write. `sign-draft` takes it only after the confirmation, so that an open prompt blocks nobody. It then reads the file again, and adds its
signature if the signed statement is the one that it printed. Otherwise it fails. No other command writes a draft.

**Tests.** `TestConcurrentCommandsKeepEachOperationAndSignatureOfADraft` and `TestSigningKeepsWhatChangesDuringItsConfirmation`.

**Cost.** Commands on one draft run in sequence, and the wait counts towards `--timeout`.
