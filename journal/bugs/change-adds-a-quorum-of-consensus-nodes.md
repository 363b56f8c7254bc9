# A change may add a quorum of consensus nodes

**Found by:** A model tester, with real processes. No loss was shown.

**How it showed:** A change after which 5 of 7 consensus nodes were new took effect, although `propose --help` permits f joiners in each role.

**Cause:** `checkFaultBound` exempted consensus joiners, because that role begins each epoch without data. But a joiner may begin its epoch without the file `launch`,
also after it has lost its disk, and the argument for that assumes at most f of them.

**Fix:** The exemption is gone. Only the approval of a change has the bound, so transitions that an earlier release sealed stay valid, and no rules version is needed.
In such an epoch, an emptied joiner needs the file `launch`.

**Test:** `TestConsensusJoinersCountAgainstTheFaultBound`, which replaces a test of the exemption, `TestSealedChangeWithTooManyConsensusJoinersStaysValid` and `TestEmptiedJoinerBeginsItsEpochOnlyAmongAtMostFJoiners`.

**Cost:** Growing from 4 to 13 consensus nodes takes 4 changes (5, 7, 10, 13) instead of one, and replacing 2 of 4 takes two.
