# A gateway stays in a given-up epoch

**Found by:** A model tester, with real processes.

**How it showed:** All nodes but a gateway were restored from before a change of epoch, and the operators gave up the later heights. The gateway did not exit, and proved a payment that the ledger no longer had.

**Cause:** A role compares its chain only with statuses of its own epoch, and the network was in an earlier one.

**Fix:** Every 10 s, a gateway that has verified no recent block asks the consensus nodes for their epochs, and those of an earlier one for their tips. It exits with `another ledger with this genesis`
once more than f have a tip that leaves that epoch open at a later time than its end in the gateway's ledger. Late and restored nodes have no such tip, so the gateway remains a witness for a start that waits. No peer message has changed.

**Not covered:** Members, and a network that has made another change. [A later fix](gateway-misses-a-given-up-epoch-after-another-change.md) covers both, and asks fewer nodes.

**Test:** `TestGatewayFailsOnlyIfMoreThanFNodesContinueAnEndedEpoch`.

**Cost:** While it is cut off from the chain after a change of epoch, a gateway sends a request to up to 64 consensus nodes every 10 s.
