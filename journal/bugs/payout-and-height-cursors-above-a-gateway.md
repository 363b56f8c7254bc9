# A lagging gateway skipped payouts and heights in the middle of a list

**Found by** an independent model tester, by reading. A test of the API showed that both lists accepted such a cursor.

**How it showed.** `ListPayouts` and `ListHeights` answered a cursor that a more recent gateway had given. The rows between the lagging gateway's last epoch or height and
that cursor were then missing, without an error.

**Cause.** Both began at the lower of the cursor and what the gateway had. That is right only for a first page. [The fix for histories](history-cursor-above-index.md) had missed them.

**Fix.** Such a page fails with `unavailable`, which clients retry elsewhere. A payout's cursor needs a gateway beyond that epoch, because the payout comes with the epoch's
first transaction, and a gateway within the epoch may lack it. The other lists ascend by key, so their cursors name no height.

**Test.** `gateway.TestPayoutAndHeightCursorsOfAMoreRecentGatewayAreErrors` fails without the fix.

**Cost.** A cursor that names a future height, or the current epoch, is no longer taken for the newest page. No gateway gives one.
