# An interrupted link failed the retry of `add-key`

**Found by** a model tester, in the [fix that links a new key](added-key-opened-a-second-account.md).

**Symptom.** After a signal during the `link_key` of `add-key` or `rotate-key --new-key`, the same command failed with "already belongs to account", and the key stayed unlinked.
After a recovery on an account with a threshold, the wallet advised a `link-key` that lacked a signature.

**Cause.** The key file gets its account before the link. A retry refused such a file before it read its pending record.

**Fix.** The file is checked only before a new signature. A retry reports the recorded transaction, and sends the link. A link with an unknown outcome is an error, so the record stays.
An account with a threshold needs a key that the wallet lacks, so it prints the commands for a draft. Letting one key sign `link_key` alone would let it spend that account's money on fees.

**Tests.** `TestRetryCompletesAnInterruptedLink` and `TestAdviceLinksARecoveredKeyOfAnAccountWithAThreshold`.

**Cost.** The command exits with 1 if the link times out, although the operation has succeeded.
