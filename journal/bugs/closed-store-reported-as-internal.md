# A gateway answered `internal` while it shut down

**Found by** a model, while testing other fixes.

**Symptom.** `GetReceipt` failed with `internal` and "store is closed". A caller with a generated client does not retry that code.

**Cause.** A request can still be running when the node closes its stores. The error of a closed store belonged to the Pebble package, which a role
does not import, so the gateway treated it as unknown.

**Fix.** The error is now `storage.ErrClosed`, and the function that gives every lookup's error its code maps it to `unavailable`. Delaying the
close until all requests have ended was rejected, because a slow client would then delay a shutdown.

**Test.** `TestClosedStoreMakesTheGatewayUnavailable`.

**Cost.** None.
