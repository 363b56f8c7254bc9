# One long reference blocked all reads, and Close did not end GetStatus

**Found by** an independent model tester.

**Symptoms.** A Go read of a payment with a reference of 2 MB made the unrelated reads of the same client time out. A `GetStatus` at a silent
gateway continued after `Close`, on a new connection.

**Cause.** Concurrent reads share a request, and the gateway rejected the whole request for its size in every retry. `GetStatus` has its own
loop over the gateways, which watched only the caller's context.

**Fix.** A read with a reference that no payment can have fails at once, as in the SDK. That includes invalid UTF-8, which had been replaced
silently, so that the answer was that of another reference. No other query has a variable size. `GetStatus` ends with the client, and returns `ErrClosed`.

**Tests.** `TestInvalidReferenceIsRejectedWithoutARequest` and `TestCloseEndsGetStatus`.

**Cost.** None.
