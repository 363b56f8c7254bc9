# Two transport tests lost messages on a starved machine

**Found by:** A model, in earlier test runs.

**How it showed:** `TestMessagesArriveIntactAndInOrder` or `TestSimultaneousDialsLoseNothingAndLeaveOneConnection` waited for a message that never came.

**Cause:** 48 copies ran on one loaded core, with a log line at every drop. Each failure that was read followed one of the transport's own timeouts.
A reader that got no processor time for 8 s kept its window closed, and the sender's kernel ended the connection. Or two dials in a row
exceeded 2 s, and the queued frames expired. Delivery is best effort by design, and the roles repeat their messages.

**Fix:** The two tests extend those timeouts, and keep every assertion. Any loss in them is now a defect of the transport.

**Test:** With the same starvation, 8 of 48 runs failed before, and none of 48 afterwards.

**Cost:** None. The timeouts of a node are unchanged.
