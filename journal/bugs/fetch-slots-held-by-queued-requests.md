# One address held every fetch slot without fetching

**Found by** an independent model tester, while checking the turns in `GetChunkData`.

**Symptom.** An address kept 4,000 history pages and 64 `GetChunkData` calls open. Another address then waited up to 29 s for a chunk, and its audit failed.

**Cause.** A request took one of the 32 shared slots, and then waited in its own address's work queue to load the block's head. The
address decides how long that queue is.

**Fix.** The head is loaded during the address's turn, before the request takes a shared slot. Loading it before the turn was rejected,
because every waiting request would then hold a block.

**Test.** `TestChunkRequestsThatWaitForTheirOwnWorkHoldNoFetchSlot`.

**Cost.** An address loads the heads of its chunk requests one at a time, which can slow an audit of heights in a distant archive.
