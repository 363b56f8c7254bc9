# A gateway misses a given-up epoch once the network has made another change

Release 832d8504 has this bug too.

**Found by:** A model tester, with real processes.

**How it showed:** The members gave up epoch 1 while a gateway was offline, and made another change at a lower height. The gateway returned and did not exit. `/servingz` was 503, but `wallet lookup` through it
proved a payment that the ledger did not have. It exited only when the network reached the base height of the given-up epoch. If the real epoch 2 also began below that height, it logged honest members as faulty and did not exit at all.

**Cause:** From reading the code. `checkEarlierStatus` handles only consensus nodes with a lower epoch number, and nothing compares the transitions of a node that kept its data with the members'.
With an equal number, `abandonFork` resets the tip to the gateway's own first block of the epoch, so `checkOwnChain` never sees the network's lower and later tip.
With a higher number, `ApplyTransition` rejects the real transition, whose height is not above the gateway's base height.

**Fix:** One check, `givenUpCheck`, now covers every role and every epoch of the network. A node asks consensus nodes for the transition into its epoch when it starts, and every 10 s while it knows no recent block.
A consensus node *diverges* if that transition, or its tip in an earlier epoch, is later than the end of that epoch in the node's ledger. The node exits once more than f diverge. After a start it compares
each saved transition in turn, until f+1 or 4 nodes have the same, so a [real transition that verifies in the given-up epoch](real-epoch-saved-after-a-given-up-one.md) hides nothing. No peer message has changed.
Consensus nodes now answer each other's `Subscribe` with a status. Those of 832d8504 drop it, so a consensus node learns only of their transitions.

**A first version had three gaps,** which a model tester found with real processes. It compared only the last transition, so a node that had saved a real one before its exit ran on after a restart.
One holder ended the check, even one with the same given-up epoch. And it needed a running role, so a node that the given-up change had removed never exited.
`TestRestartedNodeFailsWithAGivenUpEpochBeforeMatchingOnes` and `TestNodeThatAGivenUpChangeRemovedFails` cover the first and the last.

**Rejected, by reasoning:**

- Exiting if more than f members of any role have *another* transition, as first proposed. Collectors that return with the given-up epoch, or one such consensus node and f liars, would then stop correct nodes. Times give the conflict a direction.
- Asking all consensus nodes. A halt makes all 900 nodes stale, and a transition has up to 512 kB. A round asks 1 node, or 4 from an executor or a gateway, and 3 more after each that diverges.

**Not covered:** A node does not exit if at most f of its epoch's consensus nodes run in the network, or if its epoch is a clone's that began after the network's.
A gateway answers for the round trips that the check takes, with `/servingz` at 503.

**Test:** `TestNodesWithDataOfAGivenUpEpochExit` with real processes, `TestGatewayInAGivenUpEpochFailsAfterAnotherChange`, `TestMemberInAGivenUpEpochFails`,
`TestNodeFailsOnlyIfMoreThanFNodesHaveALaterTransition` and `TestNodeFailsAlthoughALaterTransitionFitsItsGivenUpEpoch`.

**Cost:** After the first change of epoch, a node fetches up to two transitions from 1 or 4 consensus nodes every 10 s: after a start until it has compared all, during a halt, and while it has no role.
