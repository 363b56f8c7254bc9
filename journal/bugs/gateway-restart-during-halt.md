# A gateway that restarted during a halt answered no read

**Found by** an independent model tester.

**Symptom.** While sealing was halted, a restarted gateway stayed `unavailable` although it held the last seal. With a slow clock, it
instead became ready below receipts that it had sent.

**Cause.** A receipt leaves before its block is on the gateway's disk. To stay above those receipts, a new process waited for a sealed
block whose time was after its own start. A halt produces none, and a slow clock accepts an older one.

**Fix.** The gateway stores a ceiling: a height that no receipt exceeds. A new process is ready once it holds that height and the latest
seal that its sources report. While blocks are sealed, the ceiling runs up to 1 s ahead, so a receipt does not wait for a sync. After 1 s
without a seal it becomes exact. An empty disk has no ceiling, and keeps the old rule.

Two designs were reasoned about and rejected. Syncing the exact height before each receipt adds a sync to every transaction's latency.
Asking the consensus nodes needs a quorum of answers to exclude a later seal, which a halt may not have.

**Tests.** `TestGatewayThatRestartsDuringAHaltIsReady`, and `TestRestartedGatewayIsNotReadyBelowItsReceipt` with a slow clock.

**Cost.** Two small syncs per second, and one before the first receipt after a pause of 1 s. A gateway that is killed within 1 s of the
start of a halt still waits for its end. A restored disk has an old ceiling, so that gateway relies on its sources, like one that lags.
