# An emptied holder was ready while batches that it had signed still waited

**Found by** an independent model tester.

**How it showed.** A collector or executor that had lost its `batches` store reported ready although a batch from before the loss was not
ordered yet. Under overload, emptying each holder in turn voided up to 4 batches. No sealed data was affected.

**Cause.** The holder waited until as many transactions were ordered as had waited at its return. Leaders serve authors fairly, so in a
deep backlog later batches overtake earlier ones and reach that count.

**Fix.** The count applies only while the backlog is at most 16 chunks and half of the window, both in transactions and in bytes at the largest size, which a leader orders in one block. With a deeper one the
holder waits until that has drained, or until every earlier batch has expired after 300 heights. Always waiting for the expiry was
rejected: it takes 75 s on an idle network, and would apply to each first start.

**Test.** `availability.TestOvertakenBacklogKeepsAnEmptiedHolderUnready`.

**Cost.** Under a sustained deep backlog, an emptied holder is ready after up to 300 heights, which is 15 s at the default interval.

**Limit.** The backlog is the median of unproven reports. Faulty consensus nodes can shorten the wait, which can void a batch but loses no sealed data.
