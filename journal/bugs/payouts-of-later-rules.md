# A payout under later rules made the whole list unavailable

**Found by** an independent model tester, as a lead: after the activation of rules version 5, the previous release's `ListPayouts` gave `ErrUnavailable`.

**Symptom.** The manual promises that a client continues under later rules. This list failed, with an error that blamed the gateways.

**Cause.** A payout follows from the members and the start of its epoch. The client cannot enter an epoch whose rules it lacks, and took that error for a gateway's failure.

**Fix.** The page omits such a row and counts it in `UnknownCount`, as for an unknown record, and still proves the payouts of earlier epochs. Deriving the amount
regardless was rejected, because later rules may divide the pool differently. Released clients cannot be changed, so they need an upgrade step.

**Test.** `TestPayoutOfLaterRulesIsCountedAsUnknown`.

**Cost.** One request for each such row.
