# A backfill from gateways alone does not end on a very slow link (open)

**Found by:** A model, by reading the fix of [backfills on slow links](backfill-on-a-slow-link.md). It was reproduced in the simulator only.

**How it shows:** An executor lacks heights that only gateways hold, and the smallest reply, which has 64 KiB and at least one chunk, takes over 5 s.
With chunks of 450 kB the backfill ends at 2 Mbit/s and not at 0.5. With chunks of 48 kB it ends at 0.5 Mbit/s and not at 0.1.
Nothing is lost. Another executor with a faster link obtains the heights and then serves them.

**Cause:** A gateway's late reply is dropped, and its timeout never grows. Gateways are anonymous, so both rules bound what a false one costs.

**Rejected (reasoned):** Keeping late replies lets 32 false gateways each hold a reply of over 8 MiB in memory. Keeping only the last
lets two honest gateways displace each other's. A timeout that grows lets a false gateway hold the backfill for 40 s instead of 5 s.

**Test:** `replica.TestBackfillFromAGatewayEndsIfAChunkOutlastsTheTimeout` is expected to fail. `TestBackfillFromAGatewayEndsOnASlowLink` is its control.
