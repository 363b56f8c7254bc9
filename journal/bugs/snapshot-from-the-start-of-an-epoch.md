# A snapshot was followed by a replay of the whole current epoch

**Found by:** An independent model tester, with real processes.

**How it showed:** After an epoch change at height 82, an emptied gateway on 4 Mbit/s took a snapshot with `base_height=82`, although height 439 was sealed.
It answered its first read after 61 s and 29 MB. The delay grows with the age of the epoch. Executors share the code.

**Cause:** A snapshot's base is the follower's latest seal, and a follower begins with the last seal of the previous epoch.
The snapshot started before the first status arrived. Its state is complete only after a replay from the base to the latest page.

**Fix:** A snapshot that is due waits for a seal of the current epoch, and the node commits nothing meanwhile, which would cancel `prefer_snapshot`.
The wait ends after 5 s, because the epoch's first seal may need this node. The same gateway now answers after 9 s and 4 MB, in 6 of 6 starts.
Rejected (reasoned): taking the first page's seal as the base, which one faulty executor then chooses.

**Test:** `replica.TestSnapshotStartsFromASealOfTheCurrentEpoch`. `TestSnapshotEndsWithoutASealOfTheCurrentEpoch` guards the bound of the wait.

**Cost:** In an epoch without a seal, a snapshot starts 5 s later. A node that reaches no consensus node in those 5 s, or whose first seal
is an old one from a lagging or faulty node, still replays from that base. Transactions are not affected otherwise.
