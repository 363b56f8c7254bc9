# The retry of an idempotency key failed in a busy block

**Found by** a model tester.

**Symptom.** If 6,500 transactions of its account followed a payment in its block, no retry over a round trip of 150 ms found the first receipt.

**Cause.** The search read pages of 50 rows from the end of the block. Each attempt timed out before it reached the payment, and the next began at the end again.

**Fix.** Pages double up to 256 rows, and each gateway continues where its attempt was interrupted. The search goes on while a receipt proves that one of them has advanced within that height.
An advance does not extend an attempt, so a dishonest gateway cannot keep the search from the others.

**Test.** The scenario "busy height, interrupted history", against both clients.

**Cost.** One more verified receipt for each page without the transaction.
