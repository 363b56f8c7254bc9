# A bid entered a later auction, and an offer for a burned item succeeded

**Found by** model testers.

**How it showed.** A void auction was settled early, and its successor was scheduled to end no later, with an extension of a day. A bid for the first entered the second, and stayed locked for a day.
An offer for a burned item took its price into escrow, and was listed as one that the owner can accept.

**Cause.** A bid names its auction only by an end time, and `placeBid` assumed that a successor ends later. `makeOffer` compared the serial only with the supply.

**Fix,** in rules version 7. The early settlement of a void auction retires its end: no bid or auction of that item may name it again. An extended auction has had many ends, all within a day,
so its successor must end later. `make_offer` reads its item. That input counts towards congestion only from version 7 on, because sealed outcomes depend on the inputs.
Under any rules, gateways list no offer for an item that is burned or locked.

A model tester then found that an open auction refused the clients' higher bids as `auction_replaced`. They named its current end, and an extension had reached a retired one.
That needs no coincidence, because extensions stop at the expiry of the seller's key. The ledger cannot tell such a bid from one for the void auction, so it still refuses it.
Reads now have `scheduled_end_ms`, which is never retired, and both clients name that. They also ask all gateways before they bind a bid to a void auction.

Rejected, by reasoning: keeping only the key's expiry off a retired end leaves the ends of ordinary extensions, which a previous owner could retire by the thousand.
Refusing an earlier successor that has an extension would break a use that the last release allows. Requiring the exact end fails against a successor with the same end. Requiring every successor to end later would let a thief force an auction of 30 days.
A list of retired ends in one record could be filled by the previous owner.

**Tests.** `TestBidCannotEnterTheSuccessorOfAVoidAuction`, `TestSuccessorOfAnExtendedVoidAuctionEndsLater` and `TestOfferForABurnedItemFails` in `market`, and `gateway.TestItemThatCannotBeSoldHasNoOffers`.
`audit.TestBidEntersOnlyTheAuctionThatItNames` checks both properties on random auctions, against the model. `client.TestBidEntersAnAuctionThatIsExtendedToTheEndOfAVoidOne`
has a twin in `bids.test.ts`.

**Cost.** One hash and one read for each bid, and a permanent state entry for each early settlement. A program that names the current end itself, or an older client, is refused while an extension ends exactly at a retired end.
A drop's list still has an offer whose item was burned after it, because clients accept only ended rows as skipped ones.
