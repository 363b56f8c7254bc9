# A transition needs an honest holder

## Problem

A clone's transition is valid. A node refused it only if it had a later block of the epoch, so any sender, even an anonymous one, could move a lagging or starting node, or a whole halted network,
into the clone's epoch. [clone-proof-votes](clone-proof-votes.md) had called that indistinguishable from a genuine change whose old members have all left. It is, but a node may wait in both runs.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Ask the old members, and take the transition after a timeout | Whoever delays those answers still misleads the node, against I2. One faulty member's denial would block a genuine one. |
| f+1 members of the next epoch | A clone can appoint the attacker's keys. |
| f+1 consensus nodes | 546 verifiers would each dial 22 of them. Restored consensus nodes could no longer learn from the executors that their epoch has ended. |
| f+1 holders, and nothing else | Faulty voters can complete the last seal for one honest node. It leaves the epoch, and the rest have no quorum (`TestNodesFollowTheOnlyHolderOfATransition`). |
| **The node's own seal or seal vote, or f+1 holders of any one role** (chosen) | A seal has f+1 honest voters, which follow one holder and then confirm it to all others. |

Nodes count the last result's ID, because honest ones may hold different evidence for it. Consensus nodes now also push the transition to all executors, and executors to the collectors, so each member hears f+1 nodes
without a request (`TestEpochChangeNeedsNoRequest`). A gateway has the last block already. A node that lags asks the executors first, and adds a role with each repeat.

A restored network used to leave an ended epoch on the word of one node. An unconfirmed transition now counts as an [outside seal](outside-seals.md), so such a start waits.

## Cost

In `TestTransactionsSealThroughEpochChange`, with a round trip of 80 to 120 ms, the longest gap between answers was 0.8 to 1.3 s before and after. It was equal in 18 of 20 seeds, and 0.1 s shorter in two.

A node that returns after so many replacements that no role has f+1 of the members that it knows needs `membership join`. One such member, or an anonymous node, used to suffice.
`TestRestoredNodeLearnsTheEpochFromAMemberThatItDoesNotKnow` asserted that, which is the bug. It now requires that the node stays, and follows once it can ask one known member.

## Limits (reasoned)

More than f faulty members of one role, with a clone's transition, still mislead a node without a later block. A consensus node trusts its own seal vote until it sees a void against it,
so a clone that was copied after the epoch's last block can give it a seal that this ledger then voids.
