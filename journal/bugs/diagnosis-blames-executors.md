# The diagnosis blamed healthy executors

**Found by** an independent model tester.

**How it showed.** While the consensus nodes abstained from sealing after a loss of their disks, every node reported
`execution is stalled, although all 4 executor nodes answer`. One emptied node could log a stall of a network that was sealing.

**Cause.** A consensus node derived the awaited role from the results above its own sealed height. One that abstains or still fetches seals
has none there, which looks like missing signatures of executors. Its own sealed height also stands still while the others advance.

**Fix.** A node that does not vote reports the stage `sealing`. A stall now also requires that the sealed height in the finalized chain is constant.

**Tests.** `outage.TestAbstainingConsensusNodesDoNotBlameTheExecutors` and `TestNodeThatFetchesSealsReportsNoStall`.

**Cost.** None.
