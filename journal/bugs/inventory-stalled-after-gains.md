# An inventory could not continue after its account gained items

**Found by:** A model tester.

**How it showed:** An account gained 300 items between two pages of `ListItems` with a limit of 1. Every gateway then answered that its index was catching up, until the call timed out.

**Cause:** The index has the latest items, and a later page skips those above its height. It examined only 64 times the limit, and read the account's losses again each time.

**Fix:** After an empty read, a page examines 256 items at a time, and reads only further losses. Beyond 10,000 skipped items, the error says to start again.

**Test:** `gateway.TestInventoryContinuesAfterTheAccountHasGainedManyItems`.

**Cost:** None for a page that skips nothing.
