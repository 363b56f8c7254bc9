# Restored members of the genesis launched the network again

**Found by** an independent model tester.

**Symptom.** A network grew from 1 to 4 nodes of each role, or from 4 to 13. Its first nodes, f of each role, were then restored from the manual's backup, taken at the launch.
They sealed heights 1, 2, ... again with the genuine seal key, and were ready. A payment got a receipt that verified, but that the real ledger lacks. Nothing was partitioned.
With current keys they did not fork, but stayed in epoch 0.

**Cause.** The backup equalled a directory before its launch. A launch asks only the members of the genesis, who had all been restored. The later members
dialled them, but were admitted as gateways, whose transitions were refused.

**Fix.** The first `genesis join` writes the file `launch`, which no backup has, and the node deletes it once it may vote. Without it, a node with an empty disk in epoch 0 waits until
a certificate or a copy shows the chain. That holds in a partition too, which a wait for the later members would not.

The next model tester showed that this guarded only epoch 0. With empty disks, an executor's archive and `epochs/`, nodes began a later epoch again, also on an upgraded ledger without any backup.
No file is needed there: an intact member carries its rejoin record into the next epoch, so an empty disk is a lost one unless the node has just joined.
A third tester showed the same fork through `--intact-nodes 0`, which waited only for the executors of the genesis. That flag alone now begins no epoch.
The second tester also restored the first members with copies of `data/`. That equals a crash of their epoch, and [remains open](restored-disks-seal-an-empty-height-twice.md).

Consensus nodes and executors also reveal their epoch to each other every 2 s, and they take a transition from anybody, because it proves itself.
Anonymous senders share one verification at a time. A flood can therefore delay this path, but not that of members or `membership join`.

**Tests.** `TestEmptiedNodesDoNotBeginALaterEpochAgain`, `TestProcedureBeginsAnEpochAfterEveryDiskWasLost`, `TestNodesRestoredFromBackupsLaunchNoSecondChain`, `TestOnlyTheFirstJoinPermitsALaunch`, `TestRestoredNodeLearnsTheEpochFromAMemberThatItDoesNotKnow` and
`TestAnonymousSendersShareOneVerification`.

**Cost.** Deleting every node's `data/` no longer resets a network. A ceremony that an older binary has joined, but not launched, needs the file made by hand.
If more than f consensus nodes lose their disks just before an epoch, it now needs the manual's procedure and the file.
