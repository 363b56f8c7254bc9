# A gateway that restarted during a halt answered no read

**Found by** an independent model tester. Four more broke earlier versions of the fix.

**Symptom.** While sealing was halted, a restarted gateway stayed `unavailable` although it held the last seal. With a slow clock, it
instead became ready below receipts that it had sent.

**Cause.** A receipt leaves before its block is on the gateway's disk. To stay above those receipts, a new process waited for a sealed
block whose time was after its own start. A halt produces none, and a slow clock accepts an older one.

**Fix**, of which [a later one](restored-gateway-in-a-halt.md) kept only the poll. The gateway stores a ceiling: a block time that no receipt exceeds. While blocks are sealed, it runs up to 1 s ahead, so a receipt does not
wait for a sync. After 1 s without a seal it becomes exact. A restored or empty disk lacks the right ceiling, so a new process also polls all consensus
nodes. A quorum has finalized each sealed block, so the highest tip of any quorum bounds every receipt. `internal/README.md` lists what suffices in a halt.

| Earlier version | How it failed |
|---|---|
| A ceiling in heights, 1 s of the shortest block interval ahead | A restart on an idle network took 5 s. |
| Any stored ceiling is trusted | A restored gateway followed a minority that was cut off, and denied its own receipt. |
| The sources report the seal of the ceiling, and more than f links are up | The same, with a copy from that partition. |
| More than f of the 4 sources report it, or a block is newer than the start | No restart in a halt with 13 consensus nodes, or after being down. A slow clock still misled a restored or empty disk. |

Syncing the exact height before each receipt was rejected by reasoning: it adds a sync to every transaction's latency.

**Tests.** `TestRestartedGatewayIsNotReadyBelowItsReceipt` with a slow clock and each kind of disk, `TestGatewayThatRestartsDuringAHaltIsReady`,
`TestGatewayThatRestartsDuringAHaltOfALargeCommitteeIsReady` and `TestGatewayThatIsRestoredFromAPartitionIsNotReadyBelowItsReceipt`.

**Cost.** Two small syncs per second, and one before the first receipt after a pause of 1 s. A restart takes up to 1 s longer, or 2 s in a halt, and needs links to more
than f consensus nodes, or to a quorum with an empty disk. A gateway that stops within 1 s of the start of a halt waits for its end. So does one that was down when
ordering halted with unsealed transactions: `TestRestoredGatewayIsNotReadyWhileOnlyAbsentNodesKnowTheSealOfItsReceipt` gives a restored gateway the same disk and
answers, and readiness there would deny a receipt. The other gateways answer for only 20 s of such a halt.
