# The SDK could not decode a purchase at any price

**Found by** two model testers.

**Symptom.** After `wallet buy-drop` with `AnyPrice`, a creator and accepted terms, the SDK showed the `op` `unknown` and dropped the sale. A retry of that order in the
other client got an idempotency conflict, with the advice to choose another key. A gateway could return that transaction as the whole history of any account, without an error.

**Cause.** The last layout of `buy_drop` has two encodings of any price. The SDK's decoder accepted only the one that it would write, and both clients compared a retry's
encoding. One unknown row also turned off the count of a history's page.

**Fix.** The SDK's decoder checks the mask by the bytes that it has read, as the ledger does. Both clients compare retries by meaning. A history counts an unknown row like
any other, and takes its cursor from the proofs. Only an item's oldest row may be an uncounted mint.

**What stays.** A client cannot tell whether an operation of later rules concerns an account. A gateway could thus replace a row by such an operation, one for one, and the page
lacks `isComplete` to say so. An error would instead let any sender of a new operation end an account's history for every installed client.

**Tests.** `operations.test.ts` compares the SDK with the ledger's decoder on every layout, combination of options and boundary value. It also found that the SDK accepted a reference
that is not UTF-8, and threw `RangeError` on comparing a retry with an unknown permission. `TestRetryMatchesEveryEncodingOfAnyPrice`, `TestUnknownOperationNeitherEndsNorShortensAHistory`
and its twin in `completeness.test.ts` cover the rest. The test ledger's block of later rules now writes the counters, which it had omitted.

**Cost.** None.
