# A gateway on a slow link said that no executor has a chunk

**Found by:** An independent model tester.

**How it showed:** `audit --recent 1` through a gateway with an inbound link of 3 Mbit/s failed with `not_found: no executor serves chunk 11`. Every executor had the chunk.

**Cause:** The gateway asked the next executor each second, and reported the chunk as absent 1 s after the last request, whether or not any had refused.
Each request added a copy to the saturated link. Fetches of old seals share the code.

**Fix:** Absence needs a reply without valid data from all but f executors, which is as many as can be awaited. Otherwise the error is `unavailable`, which clients retry.
Fetches share a timeout, which doubles up to 4 s until a reply takes under 1 s, and requests for the same data share a fetch.
Rejected (measured): a separate timeout and fetch for each request, with which an audit of 8,261 transactions took 93 s (89 per second).
With the fix, one of 2,304 took 8 s (290 per second).
Rejected (reasoned): requiring every executor's refusal, with which one that is down makes every old chunk `unavailable`.

**Test:** `gateway.TestAbsenceOfAChunkNeedsRefusals`, `TestSlowRepliesAreNotRequestedAgain`.

**Cost:** If the first executors asked are all down, the second and later ones delay the fetch by 2 and 4 s instead of 1 s.
With more than f down, an old chunk is `unavailable` instead of `not_found`.
