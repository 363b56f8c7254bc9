# The explorer shows outdated orders as current

**Found by** a model tester on commit 832d8504. An open page, or one reached by Back, showed an ended auction as "Open" with an outbid price. "Show more" on offers joined
pages of different heights, so canceled offers led and the best one was missing. During a stall or at a past height, offers vanished without a note.

**Cause.** Only raffles and openings called `followLatest`, and `renderLatestList` appended each page to the older ones.

**Fix.** Every card with an order follows the latest state: the item, its auction, listings, offers and an account's orders. One poll serves all cards of a page, and a change moves the whole page.
A longer list of offers is loaded again from its start. The auction's card names its height, and an omitted list says why.

A second model tester found that a page with exactly 20 orders never got its button, because the poll compared only the rows. It now also notices a new cursor.

**Tests.** `sdk/test/explorer-orders.test.ts`, in a browser.

**Cost.** A visible page reads its orders again every 2 s.
