# One read of an absent auction failed the other reads of its height (B114)

**Found by** a model tester.

**Symptom.** A client read an account, an item and that item's absent auction at one past height. All three failed.

**Cause.** Both clients put the reads of one height into one request. A gateway answers all queries of a request or none, and each retry was batched again.

**Fix.** After `failed_precondition` or `invalid_argument`, both clients send each half of the batch separately, until only the rejected reads fail.

**Why not in the gateway.** Released clients take an answer without proofs for a forgery, and released gateways reject a request with a new field. Splitting works with every gateway.

**Test.** `TestAbsentAuctionAtAPastHeightFailsNoOtherRead`, and `read-isolation.test.ts`.

**Cost.** One rejected read among n adds about 2 log n requests. A batch of which every read is rejected, as at a pruned height, takes 2n - 1 requests in log n round trips.
