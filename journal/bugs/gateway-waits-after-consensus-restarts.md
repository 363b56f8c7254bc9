# A gateway that restarted in a halt of sealing waited if consensus nodes had restarted too

**Found by** an independent model tester, in [the fix for restored gateways](restored-gateway-in-a-halt.md).

**How it showed.** The verifiers were down with one unsealed transaction. Two of 4 consensus nodes restarted in turn with intact disks, and then a gateway.
It gave no latest value until the halt ended, while another gateway answered at the same height.

**Cause.** Any start may follow a restore, so a consensus node reported every height up to its start as one with a possible seal vote.

**Fix.** It counts only the heights up to the latest draw, and only once all but f verifiers have reported that. A start without a running quorum waits for them, so
a restore of many disks stays covered. A node that joins a running quorum is checked by its peers, and a rollback that they cannot reveal counts against f.

Rejected: reporting only the stored votes. After a restore of every consensus disk, a gateway then became ready below its receipt in the simulator.

**Tests.** `gateway.TestGatewayIsReadyAfterConsensusNodesRestartInAHaltOfSealing` fails without the fix, and
`TestGatewayIsNotReadyBelowAReceiptWhoseVotesAllNodesHaveForgotten` with the rejected rule.

**Cost.** A gateway still waits if the verifiers run, a drawn block stays unsealed, and more than f consensus nodes have restarted since or are down. They may have voted for it.

**Later.** A rolling restore [gave a wrong answer](seal-votes-forgotten-in-turn.md) under this rule, so the gateway also waits while the verifiers are down and a quorum of consensus nodes has restarted or is absent.
