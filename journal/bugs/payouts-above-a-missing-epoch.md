# One missing epoch withheld all later payouts

**Found by** a model, by reading. Separate processes reproduced it.

**How it showed.** A gateway that had started from a snapshot lacked the start of an old epoch. `wallet payouts` then printed no row, although the gateway
could prove the later ones. The error named the missing heights, and a second gateway with those heights gave the whole list.

**Cause.** `ListPayouts` failed the whole page if it could not read one of its epochs. A history ends its page above a missing height instead.

**Fix.** The page ends with the cursor of that epoch, and the next page gives the error or comes from another gateway. The wallet thus prints the later rows,
the cursor and the cause, and exits with 1. Skipping the epoch was rejected, because the list would look complete.

**Test.** `gateway.TestPayoutsAboveAMissingEpochAreListed` fails without the fix.

**Cost.** One more request before the error.
