# A node with a hung disk was neither working nor lost

**Found by** an independent model tester.

**How it showed.** The file system of one node was frozen.

- With one of four collectors hung and one dead, neither could be replaced until the hung process was killed.
- A hung consensus node counted as present in a change, even when declared absent. With a second node lacking the binary, the next epoch halted.
- An ordering stall did not name a hung consensus node, and it was not reported absent before.

**Cause.** A hung node answered that it does not serve, like one that is catching up, so a change waited for it. A consensus node needs no data for the next epoch,
so any answer counted. Its event loop does not wait for the disk, so its reports, heartbeats and offers of versions continued.

**Fix.** One rule: to its peers, a hung node is down. While a write has taken 10 s or the event loop does not respond, a node of any role answers neither the query of a diagnosis
nor that of readiness. With a hung disk it also sends no offer. The periodic probes now include the consensus nodes, and a member that is declared absent never counts as present.
A third state in the answer was rejected, because every reader would have to handle it. So was `--absent` for collectors, which needs an operator for what the nodes can see.

**Tests.** `launch.TestAnswersToPeersFollowTheEventLoop`, `outage.TestDiagnosisNamesHungConsensusNode` and `outage.TestChangeWaitsForEnoughServingNodes`.

**Cost.** A consensus node's report needs one call on its event loop. One turn of the probes is 7% longer at the reference size.
A hang is noticed only 10 s after the node's next write.
