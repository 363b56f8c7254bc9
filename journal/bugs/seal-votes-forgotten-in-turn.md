# A gateway was ready below its receipt after consensus nodes were restored in turn

**Found by** a model, as a lead from reading [an earlier fix](gateway-waits-after-consensus-restarts.md). Only the simulator has shown it.

**How it showed.** A gateway sent a receipt, and the verifiers stopped. Each consensus node in turn was restored from between its last vote in ordering and its seal vote,
while lost messages kept the peers from revealing that or supplying the seal. The restored gateway then became ready below its receipt.

**Cause.** A node that joined a running quorum reported no possible seal vote from before its start until the verifiers had answered. In a rolling restore, every node joins a running quorum.

**Fix.** Until all but f verifiers have answered, a node reports every height from before its start as one with a possible vote. That undoes half of the earlier fix.
No rule can keep both: after intact restarts and after these restores, the consensus nodes have the same disks, and only the verifiers can tell them apart.

Rejected, by reasoning: taking over the peers' vote heights at the rejoin. It misses nodes that are each restored before the next one votes.

**Tests.** `gateway.TestGatewayIsNotReadyBelowAReceiptWhoseVotesWereForgottenInTurn` fails without the fix.
`TestGatewayIsReadyInAHaltOfSealingUnlessMoreThanFConsensusNodesHaveRestarted` replaces the test of the earlier fix.

**Cost.** While more than f verifiers are down and a transaction is unsealed, a gateway that restarts after more than f consensus nodes have gives no latest value. Running gateways still do.

**The draw itself is not forgotten.** `system.TestDisksRestoredInTurnWithoutVerifiersKeepADrawnBatch` restores every consensus node in turn from before a draw, with the verifiers down
and nobody serving the batch. Each node learns the chain from the running ones and abstains, so the block stays and the batch is not voided. That needed no change.
A raffle's winners follow from a seal, which has the same protection.
