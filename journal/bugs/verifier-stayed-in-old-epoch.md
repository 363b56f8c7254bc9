# A restored verifier stayed in its old epoch

**Found by:** An independent model tester.

**How it showed:** After all executors of the genesis had been replaced, a verifier from its backup never left epoch 0.

**Cause:** A running role learned of epochs only from its own traffic, and a verifier contacts only executors.

**Fix:** A node that has had no message of a consensus node or an executor for 10 s, and has links to at most f executors, polls random members of every role.
The first version ignored links. A further model tester saw the verifiers of an idle network connect to all members. A node without a role polls the same members.
The second trusted any one link. A third model tester stranded a verifier with one removed executor that waited for a binary, and so answered only pings.
That tester also saw a pause of 10 s after every fourth transition, because the limit on sends dropped the fifth request. A node now repeats the request after 250 ms.
Polling at all times was rejected, because every node would in time connect to every other.

**Test:** `epoch.TestRunningNodeLearnsTheEpochFromAnyMember`, `TestIdleNodeWithALinkDoesNotPoll`, `TestNodeLinkedToOneOfFourExecutorsPolls`,
`TestNodeFetchesMoreTransitionsThanTheSendLimit`.

**Cost:** Two requests per second from a node that is cut off, and one more request from each node for each epoch.
