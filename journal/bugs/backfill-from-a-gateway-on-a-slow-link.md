# A backfill from gateways alone did not end on a very slow link

**Found by:** A model, by reading the fix of [backfills on slow links](backfill-on-a-slow-link.md). It was reproduced in the simulator only.

**How it showed:** An executor lacked heights that only gateways held, and the smallest reply, which had 64 KiB and at least one chunk, took over 5 s.
With chunks of 450 kB the backfill ended at 2 Mbit/s and not at 0.5. Nothing was lost.

**Cause:** A gateway's late reply was dropped, and its timeout never grew. Gateways are anonymous, so both rules bounded what a false one costs.

**Fix:** [One fetcher](../one-fetcher.md), in which no transfer times out. After 5 s a further holder is asked too, so a false gateway still costs 5 s.
A job keeps at most 16 transfers from gateways, and drops the one that delivered least recently.

**Test:** `replica.TestBackfillFromAGatewayEndsIfAChunkOutlastsTheTimeout`, and `fetch.TestLargeObjectIsLoadedAndSentOnceOnAnyLink` down to 8 kbit/s.

**Cost:** False gateways that trickle can make an executor hold 16 partial replies. Each that is delivering doubles the wait for the next holder, up to 40 s.
