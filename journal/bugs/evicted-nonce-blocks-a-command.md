# A skipped wallet command could not be repeated on the next day

**Found by** an independent model tester, in the fix that makes a repeated command resolve its earlier transaction.

**Symptom.** A transfer was skipped with `over_key_limit`, and the wallet advised waiting for the next day. The repeated command then failed
every time with "the earlier run has no receipt", until the user deleted its record.

**Cause.** The wallet signs anew only after a proof that the saved transaction has expired unexecuted. The account's other transactions had evicted
the nonces of that time, so the latest state could not give that proof.

**Fix.** The wallet finds the last height at which the transaction could execute, by a search over verified seals, and reads the nonce there.
Nothing can have evicted it by then, so an unused nonce proves the expiry. Trusting the gateways' denial of a receipt was rejected, because a
dishonest gateway could then make the command pay twice. If the gateways have pruned that height, the command still fails and names its record.

**Test.** `TestRepeatedCommandReadsAnEvictedNonceAtItsExpiry`, also with an executed transaction whose receipt the gateway hides.

**Cost.** About 40 requests after a day, only in this case.
