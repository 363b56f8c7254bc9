# The file `launch` let a recovery begin any epoch again

**Found by** independent model testers, as leads on [the launch guard](restored-genesis-members-launch-again.md). A model reproduced them in the simulator.

**Symptom.** Every node lost its `data/` in epoch 1, and the consensus directories had the file `launch` of the ceremony. With `--intact-nodes 0` they voted in epoch 1 from its first view again.
An emptied joiner did so without the file.

**Cause.** The file named no epoch, so it also applied to one that a restored node merely passes through. A joiner was exempt from the guard, also after it had voted.

**Fix.** The file holds the number of its epoch, and an empty one means epoch 0. Only the empty file says that a joiner has never voted.
Under `--intact-nodes`, a joiner is exempt only with that file.

**Test.** `system.TestEmptiedJoinersAndAnOldLaunchFileBeginNoEpochAgain` and `nodedir.TestLaunchFileNamesItsEpoch`.

**Cost.** An operator who begins a later epoch by hand writes its number into the file.

**Related leads, refuted.**

- Without the flag, an emptied joiner is still exempt. It votes only after q-1 nodes with a disk have answered. At most f nodes join, and at most f intact ones have missed the epoch, which is no quorum.
  The same test covers that.
- A joiner whose directory is deployed again with its file is not trusted, because any q-1 replies include one of its votes within the fault bound
  (`system.TestPeersRevealTheVotesOfAJoinerWithAnOldLaunchFile`). Beyond that bound it is a restored copy like any other.
- A joiner that ran the `join` of eabed06 has no file. It starts as it did there, once q-1 nodes with a disk hold no vote of it (`system.TestLateJoinerDoesNotCountAgainstF`).
  Only [several late joiners](late-joiners-wait-for-each-other.md) and the procedure need the file, which the upgrade steps say.

**Follow-up.** A model tester saw that every role parsed the file, so a gateway with a start script named `launch` did not start. Only a consensus node reads it now (`nodedir.TestLaunchFileNamesItsEpoch`).
