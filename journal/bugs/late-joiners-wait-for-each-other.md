# Two late consensus joiners halted a restart with f nodes down

**Found by** an independent model tester. Commit eabed06 has it too.

**Symptom.** At a change from 5 to 7 consensus nodes, both joiners crashed before their epoch began. All nodes then restarted, and two old ones stayed down.
No disk was lost, but nothing was ordered until one of those returned.

**Cause.** A joiner took its empty disk for a first start only if q-1 nodes with a disk held no vote of it. The other joiner had no disk either.

**Fix.** `membership join` gives a new consensus node [the file `launch`](restored-genesis-members-launch-again.md), which says that it has never voted. Any q-1 replies then suffice,
unless one of them shows a vote. A repeated `join`, or one of a node that has ever been a member, writes no file. Counting other empty nodes without the file was rejected,
because two lost disks would then hide each other's votes.

The next model tester found that the file did not count for a joiner that had missed its whole first epoch, or under `--intact-nodes`. It now does, for any node that is not of the genesis.
Under the flag that applies only to the count n-1: a further tester showed that a recovery from lost disks needs the joiner to abstain with the others.
Those of the genesis are left out, because their directories are often deployed again from the ceremony's output.

**Tests.** `TestLateJoinersCountEachOther`, `TestFirstStartCountsInALaterEpochAndInTheProcedure` and `TestOnlyANewConsensusNodeJoinsWithALaunchFile`.

**Cost.** A copy of a joiner's whole directory from before its first vote is a rollback that only its peers can reveal.
