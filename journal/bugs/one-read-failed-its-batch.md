# One read of an absent auction failed the other reads of its height (B114)

**Found by** a model tester.

**Symptom.** A client read an account, an item and that item's absent auction at one past height. All three failed.

**Cause.** Both clients put the reads of one height into one request. A gateway answers all queries of a request or none, and each retry was batched again.

**Fix.** Past reads of deletable records share no request with other reads. A `failed_precondition` or `invalid_argument` for a batch decides nothing: its reads move to the next gateway.
If they return, each goes alone to the gateway that rejected it, in at most 16 open requests. After that gateway has rejected the read alone, its rejection of a batch counts too.

**Failed attempt.** Both clients first split a rejected batch in halves, recursively. That caused [two regressions](splitting-a-batch-flooded-the-gateways.md).

**Why not in the gateway.** Released clients take an answer without proofs for a forgery, and released gateways reject a request with a new field. Single requests work with every gateway. Gateways now also [name the rejected reads in a header](rejected-reads-each-opened-a-connection.md).

**Test.** `TestAbsentAuctionAtAPastHeightFailsNoOtherRead`, and `read-isolation.test.ts`.

**Cost.** A batch of n reads that every gateway rejects, as at a pruned height, takes up to n more requests for each gateway.
