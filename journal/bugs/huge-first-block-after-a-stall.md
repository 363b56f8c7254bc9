# The first block after a stall was too large

**Found by:** A model developer, in a trace of 900 nodes whose consensus nodes had paused for 15 s.

**How it showed:** The first new height was sealed 3 s after the pause, and those seconds sealed about 5,000 transactions in all.

**Cause:** The leader's budget grew with the age of the parent, so that block had 32,768 transactions. Executors and verifiers worked on it in turn, instead of at once on consecutive blocks.

**Fix:** That budget fills a block only to 96 full batches. [overload-loops](../overload-loops.md#the-first-block-after-a-stall) has the figures. The changes of leader in the first 1.2 s remain.

**Test:** `TestBurstOfFaultyAuthorsDefersNeitherAStepNorANewAuthor`.
