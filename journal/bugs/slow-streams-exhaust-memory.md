# Slow readers of event streams exhausted a gateway's memory (B104)

**Found by** a model tester.

**Symptom.** 16 addresses opened 64 streams each, with receipts, at a height with shopping carts, and read 8 KiB a second. The gateway passed 6 GiB within 45 s.

**Cause.** `readEvents` built up to 512 events with their proofs, about 8 MB, and the quota counted only the 32 KiB that were being sent.

**Fix.** A stream reserves 64 KiB of the quota before each read, builds one response, and continues within the chunk. What it has built stays charged until it is sent.
It copies each transaction, which would otherwise keep its whole block in memory.

**Test.** `TestEventStreamBuildsOnlyWhatItHasReserved`, `TestReservationStaysChargedBetweenMessages`.

**Cost.** One turn for each 32 KiB instead of each 512 events. A slow reader may make the gateway decode a chunk again.
