# The diagnosis freezes after a node discards epochs

**Found by:** Reading the code for what else [the check of retained epochs](given-up-epoch-outlives-the-data.md) affects. It was in no release.

**How it showed:** In a unit test, a node that had discarded the epochs of another ledger published no stall or absence until the network reached the discarded number.

**Cause:** The outage monitor assumed that the epoch never falls, and took each new check for a late one.

**Fix:** It also replaces a report whose epoch is later than the node's.

**Test:** `TestDiagnosisFollowsADiscardOfEpochs`.

**Cost:** None.
