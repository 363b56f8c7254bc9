# A repeated wallet command paid twice

**Found by** independent model testers.

**Symptoms.** A transfer timed out during a stall, the user repeated it, and both executed. `lookup` said that a transaction executes
within 5 minutes, also for a draft of an hour. `create-account --new-key FILE --draft` never recorded the account in the file, and the
wallet then advised a command that created a second account.

**Cause.** The wallet kept no state, so each run signed with a new nonce, and only the run that sent an operation knew its key file.

**Fix.** Before it sends, the wallet durably saves the transaction under the network, the account and the encoded operation. A later
run submits those bytes, and signs anew only after a proof of their expiry. If they are skipped and the signer or sponsor has changed, it
signs with their nonce. The record is removed once the command or `lookup` has reported an execution, so that a deliberate second
payment needs no flag. A file lock makes equal commands take turns. The path of `--new-key` is saved likewise, and `create-account`
refuses an older key file whose key has an account. `lookup` no longer states a lifetime that it cannot know.

A further model tester found that a saved success also answered a later, separate command: `cancel-recovery` exited with 0, and a second recovery took the
account. Operations that only set a value are now sent again after a saved outcome. A saved success stays in the record, and stands only if the new one finds nothing to change.
The first version of this still reported a saved failure, as the next tester showed with two timeouts. A third showed that `key_exists` and `too_few_signatures`
also occur with other values, so `add-key` and `set-threshold` now read the keys before they report a saved success.

**A second equal payment.** It has the same input as a retry, so no wallet can tell them apart. If a retry must not pay twice, an equal command either
exits with 0 without paying, or fails until the user acts. It first did the former however much later it ran, so next month's equal payment was reported and not made.
The next version did so only until the saved transaction's expiry, and marks its output with `earlier_run`. Later it fails and names that transaction, until `lookup` has printed it.
Failing before the expiry too was rejected: a program that repeats a command until it succeeds, as the manual advises, would then never end after any timeout.
Failing only once was rejected, because that loop would then pay twice. 

Each choice was then built and run with separate processes, once in each of three scenarios. All repeat an equal transfer after a timeout, with the same record and a first transfer that succeeds.
*Retry* pauses the verifiers and requires one payment. *Restore* stops them, restores consensus nodes and requires exit status 0. *Loop* repeats the command for 90 s after a partition, until it exits with 0.

| The equal command | Retry | Restore | Loop |
|---|---|---|---|
| Reports the saved success | passes | passes | passes |
| Fails until `lookup` | passes | fails | never succeeds |
| Fails only if the first was sealed before its start | passes | passes | never succeeds |
| Fails once, and the next one pays | passes, but a third run would pay | fails | not run |
| Pays again | pays twice | passes | not run |

Retry forbids a payment and Restore forbids a failure for the same input, which leaves only a success without a payment. The third row keeps that answer while the first transfer is unsealed.

Rejected: a nonce derived from the arguments, which forbids a second equal payment; a record beside the key file, which may be
read-only; and expiring a record, because a late retry would then pay twice.

That comparison took the scripts as fixed. The way out was to change the input: the wallet now fails until `lookup`, and a loop passes an [idempotency key](../idempotency-keys.md).

**Tests.** `wallet_repeat_test.go`, `wallet_idempotency_test.go` and `wallet_process_test.go` in `cmd/remint`.

**Cost.** Two syncs for each command. Without a key or a nonce, the wallet needs a writable configuration directory, and a retry of a payment needs a `lookup`.
