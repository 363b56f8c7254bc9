# Go reported a lying gateway's refusal of a transaction that executed

**Found by** independent model testers.

**Symptoms.** A wallet's only gateway answered `cannot_pay_fee` for a funded account and ordered the transaction. The wallet advised
funding the account. A draft that its second party had revoked was reported as one that may still execute.

**Cause.** Go accepted a permanent refusal once all reachable gateways agreed, even if that was one. It read only the first party's nonce.

**Fix.** Before it reports such a refusal, the client reads the signers' accounts and keys, runs the ledger's own `CheckAdmission` on them,
and then reads every party's nonce. A used nonce leads to the receipt or `ErrNonceUsed`. A claim that the state does not bear out is
retried. A code that holds under any parameters is `IsProven`. One that holds only under the fee or rules of the latest known epoch is
returned without it, and the wallet calls the outcome unknown, because a seal does not name its epoch.

The SDK's way to prove a missing fee, waiting for the receipt of a skipped copy, was rejected for Go: an overloaded gateway orders no
such copy, so every unfunded transaction would be resent until its timeout.

**Tests.** `TestFalseRefusalOfTheOnlyGatewayIsNotReported`, `TestRefusalHasTheCodeThatReadsShow` and
`TestRevocationOfTheSecondPartyIsProven`. `TestPermanentRefusalNeedsConfirmationOrTimeout` uses true refusals, one with a proof and one without.

**Cost.** Two rounds of reads for each permanent refusal.
