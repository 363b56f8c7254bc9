# The manual promised more of the clients than they did

**Found by** a model that listed the documents' promises and compared them.

**Symptom.** One page said that a gateway cannot forge an answer and that clients verify every answer, and others listed unproven ones. A gateway could invent drop IDs.
The pages also disagreed about resubmission, proofs of non-execution, retries and the SDK's failover.

**Cause.** Summaries were written as absolutes, and `ListDrops` carries no proofs.

**Fix.** Both clients now read each listed drop with a proof. The manual has one table of the remaining claims, and the summaries agree with the code, which was the
stronger side for revocations and failover. These stronger promises were only reasoned about, and are not kept:

- *No omitted row or event.* The indexes are not part of the sealed state, so nothing signed describes a list. `StreamBlocks` proves completeness.
- *No old value from a cut-off gateway.* A value is right for the height that it names. To show that no later seal exists, a consensus quorum would have to sign for each
  read, so every read would depend on consensus and cost a pairing. `MaxStaleness` bounds the age, and a verified receipt raises the least height.
- *Proven payouts in the SDK.* The amount follows from an epoch's members, so the SDK would have to verify every change of members, as the Go client does.
- *The first outcome for each resubmission.* The state keeps nonces and not receipts, so that needs a gateway with the height. The transaction still executes once.
- *At most once across signatures.* The ledger cannot tell a repeated payment from a second one. A permanent nonce says which it is, and the wallet saves what it has signed.
- *Retries until the deadline for every call.* Released programs handle `ErrUnavailable` and `overloaded`, and would get a timeout instead.

**Tests.** `TestListOfDropsHasNoInventedID`, and "a list of drops has no invented ID" in `sdk/test/failover.test.ts`.

**Cost.** One more round trip for each page of drops.
