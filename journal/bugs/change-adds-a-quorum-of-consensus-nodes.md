# A change may add a quorum of consensus nodes

**Found by:** A model tester, with real processes. No loss was shown.

**How it showed:** A change after which 5 of 7 consensus nodes were new took effect, although `propose --help` permits f joiners in each role.

**Cause:** `checkFaultBound` exempted consensus joiners, because that role begins each epoch without data. But a joiner may begin its epoch without the file `launch`,
also after it has lost its disk, and the argument for that assumes at most f of them.

**Fix:** In an epoch with more than f joiners, an emptied joiner needs the file `launch`, so the argument holds again. The help now says plainly that only moves count among consensus nodes.

**What was undone:** A first fix also refused such changes. That broke the growth from 4 to 7 nodes in one change, which 832d8504 allows on purpose and an earlier bug's script uses, and it weakened
`TestUnreachableArchiveStopsNoGrowthOfARunningNetwork`. The rule above already covers the loss of a disk, so the limit was removed and the older tests are back. The tester's script asserts the refusal, and so still fails.

**Test:** `TestEmptiedJoinerBeginsItsEpochOnlyAmongAtMostFJoiners`.

**Cost:** Such a joiner waits for the other members instead of beginning the epoch.
