# A slow link could never read a large block

**Found by** an independent model tester.

**Symptom.** Over a steady link of 10 Mbit/s, `audit`, `export` and `StreamBlocks` failed at every block above 11 MiB with "no response within the
silence timeout", although bytes arrived all the time. A block is permanent, so no full audit could succeed on that link.

**Cause.** The client gave one whole message 8.8 s. `GetChunkData` had the same limit, and the gateway gave one whole message 60 s.

**Fix.** Once every gateway has failed, each 128 KiB of a block or of a chunk's data restarts the client's timeout. HTTP/2 frames are at most that
large, because only a complete frame shows progress. The gateway renews its write deadline for each MiB. Counting progress from the first attempt was
rejected: one dishonest gateway could then hold a stream at the minimum rate although another is fast.

Two further model testers found three cases that this left:

- One stale gateway ended the call before the round that counts progress. A download's first round with a timeout now gives no verdict.
- The 16 parallel fetches of `audit --recent` each needed the minimum rate. After a failure it now fetches one chunk at a time. Counting progress for
  the whole client was rejected, because another stream's traffic would then keep a hung request alive.
- An event stream repeated a busy height for ever, in Go and the SDK: one message had 5 MiB. The gateway now splits events into messages of 32 KiB, which
  also helps older clients. The Go client delivers a message's events before it judges that message's progress as stale.

**Tests.** `TestDownloadsOverASlowLink`, `TestLargeWriteRenewsItsDeadline`, `TestRecentHeightsPassOverASlowLink`, `TestBusyHeightIsSentInSmallResponses`
and `TestEventsArriveOverASlowLinkAlthoughTheirProgressIsOld`.

**Cost.** A slow link first loses 8.8 s for each gateway, once for each stream or chunk. A client that reads 1 MiB per minute keeps its share of the
gateway's memory until its message ends. The smaller frames were not timed.
