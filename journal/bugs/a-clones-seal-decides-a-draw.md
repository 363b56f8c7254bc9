# The seal of a clone decides a pack or a raffle

**Found by:** An independent model tester, from the code. Unit tests reproduced it, and no network of clones was run.

**How it showed:** `reveal_packs` and `draw_raffle` accepted any valid seal with the right height. A clone of the network has such seals, also of heights that the ledger has yet to reach.
With them a player knew a round's seed before it opened a pack, or chose between two seeds. A recorded seal of a clone also made the ledger's own one fail with `wrong_seal`.

**Cause:** A height has one valid seal only within one ledger.

**Fix:** Under rules version 6, a block that opens a pack or closes a raffle stores its time, and only a seal with that time counts. So no seal counts before its block.

The block's ID would also exclude a clone that has the same height in the same millisecond. That was only reasoned about: a transition knows only the height and the time of its block.

**Test:** `TestSealOfACloneDecidesNoPack` and `TestSealOfACloneDrawsNoRaffle`.

**Cost:** One entry for each height with an opening, and one for each raffle. A raffle that was closed under earlier rules still accepts any seal of its height.
