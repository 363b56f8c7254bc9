# A lagging executor vouched for an unreadable archive

Found by a model tester, with real processes. It was a regression of an [unreleased fix](upgrade-halts-during-an-archive-outage.md).

**How it showed.** Two of four executors shared an archive, and one of them was paused from the time of a backup. All other nodes were restored during an outage of the archive.
The network started at once, and lost a receipt whose seal was in the archive.

**Cause.** An executor that had seen one seal since its start counted as having read its archive for ever, although it could have missed every later seal.

**Fix.** That rule is removed. An executor cannot tell a halt of the network from its own isolation, and a limit on the age of its last seal would only shrink the loss.
All executors together might prove that none was restored, but their reports do not say so, and that needs a new peer protocol (reasoned).

**Test.** `system.TestLaggingExecutorHidesNoUnreadArchive`.

**Cost.** A restart of all consensus nodes again waits while more than f executors cannot read their archive, as in the last release.
`system.TestUnreachableArchiveStopsNoRestartOfOnlyTheConsensusNodes` is expected to fail.
