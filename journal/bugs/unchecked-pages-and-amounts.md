# Clients accepted repeated rows, endless cursors and sales without amounts

**Found by** independent model testers.

**Symptoms.** A gateway that answered five pages with the same row made one payment appear five times, each verified. One that answered
with empty pages and a constant cursor kept lists and `findOrOpenAccount` from ever asking an honest gateway. On a network that began
before rules version 3, a gateway could strip the proof of a sale's amounts, and the event passed without its sale.

**Cause.** The order was checked only within a page, and the cursor not at all. A missing proof was excused if the gateway might be of an
old release, which the clients inferred from the rules of the genesis.

**Fix.** Every cursor is the sort key at which its page starts, so one check serves all lists: the rows ascend from the cursor, and the next
cursor follows both. It needs no state between calls. A cursor can still advance by one forever, so an empty page before the end is
used only after the other gateways have been asked, and then the furthest one wins. A limit on empty pages was rejected, because honest
gateways return them for sparse histories. The exception for old gateways is deleted: current ones prove these amounts under all rules.

**Tests.** `page_order_test.go` in `client`, and their counterparts in `sdk/test/failover.test.ts`.

That let [any gateway end a history early](other-gateway-ended-a-list.md), so another page is now used only after 1,024 empty ones.

**Cost.** One request to each further gateway for an empty page that is not the last.
