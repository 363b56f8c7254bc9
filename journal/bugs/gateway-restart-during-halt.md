# A gateway that restarted during a halt answered no read

**Found by** an independent model tester.

**Symptom.** While sealing was halted, a restarted gateway stayed `unavailable` although it held the last seal. With a slow clock, it
instead became ready below receipts that it had sent.

**Cause.** A receipt leaves before its block is on the gateway's disk. To stay above those receipts, a new process waited for a sealed
block whose time was after its own start. A halt produces none, and a slow clock accepts an older one.

**Fix.** The gateway stores a ceiling: a block time that no receipt exceeds. A new process is ready once its seal reaches that time and the latest
seal that its sources report. While blocks are sealed, the ceiling runs up to 1 s ahead, so a receipt does not wait for a sync. After 1 s
without a seal it becomes exact. An empty disk has no ceiling, and keeps the old rule.

A second model tester broke the first version twice. Its ceiling was a height, 1 s of the shortest block interval ahead, so a restart on an idle
network took 5 s. It also trusted the old ceiling of a restored disk, whose gateway then followed a minority that was cut off, and denied its own
receipt. The sources must now have a finalized block from after the start, or exactly the seal of the ceiling. A third tester restored a copy from the
same partition, and a fourth showed that counting links is not enough. So more than f sources must report that seal. The first test had stopped 3 of 4, and now stops 2.

Two designs were reasoned about and rejected. Syncing the exact height before each receipt adds a sync to every transaction's latency.
Asking the consensus nodes needs a quorum of answers to exclude a later seal, which a halt may not have.

**Tests.** `TestGatewayThatRestartsDuringAHaltIsReady`, `TestRestartedGatewayIsNotReadyBelowItsReceipt` with a slow clock and a restored disk,
`TestGatewayThatIsRestoredFromAPartitionIsNotReadyBelowItsReceipt` and `TestGatewayThatRestartsOnAnIdleNetworkIsReadyAfterTheLeadOfItsCeiling`.

**Cost.** Two small syncs per second, and one before the first receipt after a pause of 1 s. A restart takes up to 1 s longer. A gateway that stops within
1 s of the start of a halt still waits for its end. So does one that was down when ordering halted, because it cannot tell that from a restored disk
behind a partition. So does every gateway of a network with 13 or more consensus nodes, because it has only 4 sources. The other gateways answer for only 20 s of such a halt.
