# A gateway misses a given-up epoch once the network has made another change

**Status:** Open. No fix was tried, for lack of time. Release 832d8504 has it too.

**Found by:** A model tester, with real processes.

**How it showed:** The members gave up epoch 1 while a gateway was offline, and made another change at a lower height. The gateway returned and did not exit. `/servingz` was 503, but `wallet lookup` through it
proved a payment that the ledger did not have. It exited only when the network reached the base height of the given-up epoch. If the real epoch 2 also began below that height, it logged honest members as faulty and did not exit at all.

**Cause:** From reading the code. `checkEarlierStatus` handles only consensus nodes with a lower epoch number, and nothing compares the transitions of a node that kept its data with the members'.
With an equal number, `abandonFork` resets the tip to the gateway's own first block of the epoch, so `checkOwnChain` never sees the network's lower and later tip.
With a higher number, `ApplyTransition` rejects the real transition, whose height is not above the gateway's base height.

**Proposed fix:** In `queryConsensusEpochs`, a stale gateway also requests each transition that it has saved, and compares the answers with `IsSameAs`, as `compareRetained` does.
It exits with `another ledger with this genesis` once more than f members of one role have another one. The existing messages suffice.

**Test:** `TestGatewayInAGivenUpEpochFailsAfterAnotherChange`, an expected failure, with both variants. It runs the supervisor with an empty role, so a fix in the follower would need its own test.
