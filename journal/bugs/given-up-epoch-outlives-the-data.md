# A given-up epoch outlives the node's data

**Found by:** A model tester, with real processes.

**How it showed:** Members were restored from before an epoch change, a quorum ran `reject-seal --all`, and the other nodes got an empty `data/`, as the manual said.
An emptied verifier checked the resumed ledger's epoch 1 with the fee of the given-up one, and was convicted. An emptied gateway never served, and `membership join` did not repair it.
If more than f members of a role were emptied, the restored nodes entered the given-up epoch, and nothing was sealed. A clone's epoch survives in the same way.

**Cause:** Transitions are in `epochs/`, outside `data/`, and only their numbers were compared. The manual did not mention that directory.

**Fix:** Epochs that are older than `data/` are *retained*, and no role starts in them until more than f members of one role have sent the same transition.
If as many send another one, the node deletes its own and follows. A gateway also deletes an epoch that more than f consensus nodes lack, once their tips are later than its start.
At first their epoch numbers sufficed, so one lagging node and f liars could make it delete real epochs (found by a model, by reading). A member keeps that, and its `/readyz` names the cause.
`membership join` compares transitions by their results. It replaces those of an emptied node, and refuses a node that has data of other or later epochs. No peer message has changed.

**What remains the operators' task:** An emptied member still shows its transition to the consensus nodes, because it proves a later seal (I18). More than f of one role therefore take restored
nodes into the epoch, exactly as intact members do. To give an epoch up, the operators delete its files on every node, which the manual now says. The same holds if only `data/` is restored from a copy.

**Rejected, by reasoning:**

- Deleting `epochs/` with the data. An ordinary lost disk could then not catch up once the early members have left, and restored consensus nodes would lose a witness.
- Letting `seal-rejection.bin` refuse transitions. `--all` also covers the earlier changes that a restored node must pass, and nodes enter the epoch before an operator has signed.
- Undoing epochs on a quorum's rejection. That is a new protocol for a fault beyond the bound.

**Test:** `TestEmptiedNodesReplaceAGivenUpEpoch` with real processes, `TestEmptiedNodeRunsOnlyInTheEpochsOfItsPeers`, `TestEmptiedGatewayDiscardsEpochsThatConsensusNodesLack`, `TestEmptiedMembersInformOnlyConsensusNodes`,
`TestEpochsThatOutliveTheDataStayUnconfirmedAcrossRestarts` and `TestJoinComparesEpochsByIdentity`.

**Cost:** After the first epoch change, an emptied node waits for one round trip to more than f members of a role. The files `joined` and `data/retained-epoch` exist until then.
