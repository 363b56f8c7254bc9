# A block stream buffered up to 1.1 GB before it verified anything

**Found by** an independent model tester, who read the code. A package test then reproduced it.

**Symptom.** A gateway announced a message of 1 GiB and sent zeros. `StreamBlocks`, and with it `audit` and `export`, buffered all of them.

**Cause.** A block is one message, whose limit must admit the largest valid block, and Connect hands over only whole messages.

**Fix.** A block's encoding starts with its seal, its chunks' commitments and the ordered block. The effects of each chunk follow, and no part
exceeds 7 MB. The client's transport now passes a message above 16 MiB through a scanner, which verifies the next part whenever more than
16 MiB are unverified. So a gateway can make a client hold only what the ledger has really sealed, and 16 MiB more for each message. Smaller
blocks are also decoded part by part, because a forged list of empty transactions takes 24 times the memory of its encoding.

Three other fixes were rejected by reasoning. A lower limit would make valid blocks unreadable. A limit from the totals of the verified head would
let a gateway append 1.1 GB to the head of any full block. One message for each chunk would change the API, and would not protect a client of
a gateway that claims to be older.

**Tests.** `TestBlockStreamRejectsAForgedBlockBeforeItsEnd` forges the framing, the head, a chunk after a true head, and bytes after a
whole block. `TestBlockStreamDeliversALargeBlock` streams a true block of 42 MiB.

**Cost.** All but the last 16 MiB of a block are hashed twice. The API is unchanged.
