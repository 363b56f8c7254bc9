# A node was ready between the vote for a change and the next epoch

**Found by** an independent model tester.

**How it showed.** A change replaced one of four executors with a node that did not run yet, which is within f. After the votes, and before the last block was sealed,
another executor's `/readyz` answered 200, and it was stopped. The next epoch had two of four executors, and sealed no payment.

**Cause.** The consensus nodes check the next members once, before they vote. Readiness counted only the current members, including the leaving one.

**Fix.** A consensus node reports that the epoch is ending once it has voted for a change or knows the decision. A member of any role is not ready while more than f of them
report that or a later epoch. A quorum of votes includes f+1 honest nodes, and f faulty nodes can neither hide nor invent that.
Counting the next members instead was rejected: every node would need the change, an activation affects roles whose members stay, and the interval lasts only seconds.

A second model tester found two gaps. One leftover approval kept every member unready after the voters had withdrawn, so a node now reports its vote only while its
own operator approves. An activation relied on offers that live for 20 s, so it counted a stopped node. The nodes now also check each role that has a member without the binary.

**Tests.** `outage.TestChangeWaitsForEnoughServingNodes`, `outage.TestNoMemberIsReadyWhileTheEpochEnds` and `membership.TestEpochIsEndingAfterTheVoteOrTheDecision`.

**Cost.** No member is ready for the seconds in which an epoch ends, or while a change has more than f votes and lacks a quorum, until it is completed or its voters withdraw.
The `/readyz` of a collector or consensus node now also queries the consensus nodes, as that of the other roles did.
A node that is stopped long after its answer, or just as the nodes check the change, is still an ordinary fault.
