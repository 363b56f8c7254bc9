# A stall reset block streams, and open pages silenced event streams

**Found by:** An independent model tester.

**How it showed:** After 60 s without a seal, `StreamBlocks` ended over HTTP/2. With 400 history pages open, an event stream of the same address was silent for 3 s.

**Cause:** HTTP/2 resets a stream at its write deadline even if nothing is being written. An event stream sent its keep-alive messages from the loop that waits for a work slot.

**Fix:** A block stream has a deadline only during a write. A timer sends an event stream's keep-alive messages, whatever its reader waits for.

**Test:** `gateway.TestBlockStreamHasADeadlineOnlyDuringAWrite`, `storefront.TestEventStreamRepeatsItsCursorWhileItsReaderWaits`.

**Cost:** None measured. It is not on the path of a transaction.
