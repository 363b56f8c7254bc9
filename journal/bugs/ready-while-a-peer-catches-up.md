# An executor was ready while its peers lacked the history

**Found by** an independent model tester.

**How it showed.** The gateway and the executors were emptied in turn, each after its own `/readyz` had answered 200. Thousands
of sealed heights were then on no disk. With `prefer_snapshot`, every node reported ready afterwards.

**Cause.** A node learned of absent peers from the consensus nodes. Those counted an executor as present once it copied the
finalized chain, which an empty one does within a second. Collectors and verifiers only had to answer a query, in a rotation
that takes minutes in a large network.

**Fix.** For each `/readyz`, a member asks the other nodes of its role for the result of their own `/servingz`. One that does not
answer, is in another epoch or does not serve is absent. Concurrent requests share a probe only if it began after them, so
the answer covers a node that stopped a moment ago. The rotation of the consensus nodes asks the same question, and includes
the executors, so `remint status` names them too. An executor's old claim no longer denies heights that were sealed after it.

A flag in the executors' notices to the consensus nodes was rejected. It would have left the other roles, and the delay.

**Tests.** `outage.TestPeerThatDoesNotServeIsAbsentAtOnce`, `TestCallerDoesNotShareAnEarlierProbe`, `replica.TestClaimDeniesNoLaterHeight`
and, on real processes, `TestExecutorIsNotReadyWhileAnEmptiedPeerCatchesUp`.

**Cost.** A request costs one query of about 1 ms of CPU time for each node of the role, and takes up to 3 s while a peer is silent.
The nodes of a role must reach each other's peer ports. The metric `remint_ready` sends no query, and so lags. Transactions are not affected.
