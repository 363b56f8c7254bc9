# A cancelled Submit kept its bytes outside every quota

**Found by** an independent model tester.

**Symptom.** While sealing was stalled, one address sent requests with a single element of 1.4 MB and closed each at once. The
gateway's memory rose by 250 MiB in 6 s, although the address had a quota of 1.5 MiB.

**Cause.** A request's bytes are released from the quota when its handler returns, but the admission queue still references them. That
queue counts transactions, and the limit on a transaction's size applied only at the screening, after it.

**Fix.** The handler replaces an element above the limit by an empty one, which gets the same refusal, `malformed`. The queue's bound on
transactions then bounds its bytes too. Dropping the transactions of a client that has left was rejected, because disconnecting would free admission slots.

**Test.** `TestOverlongElementsDoNotReachTheAdmissionQueue`.

**Cost.** None.
