# A gateway was ready below its receipt after consensus nodes were restored in turn

**Found by** a model, as a lead from reading [an earlier fix](gateway-waits-after-consensus-restarts.md). Only the simulator has shown it.

**How it showed.** A gateway sent a receipt, and the verifiers stopped. Each consensus node in turn was restored from between its last vote in ordering and its seal vote,
while lost messages kept the peers from revealing that or supplying the seal. The restored gateway then became ready below its receipt.

**Cause.** A node that joined a running quorum reported no possible seal vote from before its start until the verifiers had answered. In a rolling restore, every node joins a running quorum.

**Fix.** A node also reports a `PossibleVoteHeight`, which counts every height from before its start until all but f verifiers have answered. The gateway needs a quorum
without a later vote, as before, and now also that less than a quorum may have forgotten one. The first condition holds against f faulty nodes, and the second against any number of restores.

A first version required the possible height of a whole quorum, and claimed that no rule could keep the earlier fix. An independent model tester showed with real processes that
a gateway then waited after one restart beside one absent node, and proposed the two counts.

Rejected, by reasoning: taking over the peers' vote heights at the rejoin. It misses nodes that are each restored before the next one votes.

**Tests.** `gateway.TestGatewayIsNotReadyBelowAReceiptWhoseVotesWereForgottenInTurn` fails without the fix.
The earlier fix's `TestGatewayIsReadyAfterConsensusNodesRestartInAHaltOfSealing` fails with the first version.

**Cost.** While more than f verifiers are down and a transaction is unsealed, a gateway that restarts gives no latest value if a quorum of consensus nodes has restarted or is absent. Running gateways still do.
`ChainStatus` has one more field in peer protocol 5.

**The draw itself is not forgotten.** `system.TestDisksRestoredInTurnWithoutVerifiersKeepADrawnBatch` restores every consensus node in turn from before a draw, with the verifiers down
and nobody serving the batch. Each node learns the chain from the running ones and abstains, so the block stays and the batch is not voided. That needed no change.
A raffle's winners follow from a seal, which has the same protection.
