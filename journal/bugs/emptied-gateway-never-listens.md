# An emptied gateway never listens

**Found by:** A model tester, with real processes. It was a regression of [the check of retained epochs](given-up-epoch-outlives-the-data.md), and in no release.

**How it showed:** After any change of epoch, a gateway with an emptied `data/` caught up and reported ready, but its API port refused connections until another restart.

**Cause:** The process opened the listener only if the role had returned a handler during the start. With a retained epoch the role starts later. The test of that check waited for `/readyz`, and sent no request.

**Fix:** `roles.Supervise` always returns a handler for a gateway. Until the role has started, that serves the diagnosis and answers other requests with 503 and the reason.
The listener therefore opens before any probe can succeed, an address in use fails the start, and an upgrade can pass the listener on.

**Test:** `TestEmptiedNodesServeAfterAChangeOfEpoch` empties a node of each role and a follower, and pays through each gateway.

**Cost:** One atomic load for each request, only in a process whose role started late.
