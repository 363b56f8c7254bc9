# A listing outlived the limited key that made it

**Found by:** A model tester.

**How it showed:** A limited key with `list_item` listed an item for 0. The owner removed the key, and a stranger then bought the item for 0.

**Cause:** A listing did not depend on the key that made it.

**Fix:** From rules version 6 on, it ends with that key's [grant](../grants.md). A listing whose key was removed under earlier rules stays until it is canceled.

**Test:** `market.TestListingEndsWithItsLimitedKey`, `gateway.TestReadsAndListsAgreeThatAListingHasEnded`, `audit.TestEndsOfListingsMatchTheModel` and `sdk/test/listings.test.ts`.

**Cost:** One permanent record for each account that changes its limited keys, and one for each item that such an account lists. A read of a listed item has a further proof.
