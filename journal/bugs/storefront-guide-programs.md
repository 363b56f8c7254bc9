# The storefront guide's programs hid a payer, lost a payout and failed to reconcile

**Found by** independent model testers.

**Symptoms.** `acceptOffer` printed operations without their senders, so an offer in which a player paid themselves looked like an honest
bid. A payout that executed after its call had timed out failed each retry with `reference_used`, so the funds were redeemed and never
sent. The reconciliation failed for good after one short write, and reported a mismatch after an entry in anybody else's raffle.

**Cause.** The programs had been run only with an honest counterparty, without faults, on a ledger with one raffle.

**Fix.** `acceptOffer` displays both sides of each step, and refuses operations that it cannot display. Credits and payouts share
`completePayment`, which decides by the proven payment record and not by a receipt. Accepting `reference_used` was rejected, because a
retry can fail with another code once the funds are gone. The indexer removes a partial last record, and keeps one escrow for each
raffle. It stops below the height of its own transaction, because a status may be older than the previous run's last event.

**Test.** The guide now repeats the payout, presents a hostile offer, tears the index and enters a foreign raffle.
`TestTutorialForStorefronts` runs it and compares the output.

**Cost.** One more read for each payment. Storefronts that copied these functions should copy them again, and rebuild their index.
