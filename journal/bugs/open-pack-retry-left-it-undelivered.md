# The retry of an opening left the pack undelivered

**Found by** a model tester.

**Symptom.** `openPack` timed out, and its `open_pack` then executed. The repeated call failed with `unknown_item`, and the player had neither the pack nor its contents.

**Cause.** Only the lost receipt named the opening.

**Fix.** After `unknown_item`, both Openers read the last event of the item. If that is the account's own `open_pack`, they complete and return that opening.

**Rejected, by reasoning.** An idempotency key from the item would make a failure permanent, such as that of a pack that is still listed. A read before each opening would slow all of them down.

**Test.** `TestRetryOfOpenPackCompletesTheFirstOpening`, and "one call opens a pack, also behind an absent player".

**Cost.** The retry still pays the fee of its failed `open_pack`.
