# f faulty consensus nodes and a lagging one kept a restored gateway below its receipt

**Found by** a model, by reasoning, while it fixed the start of a gateway in a halt. The gateway's simulated network reproduced it.

**How it showed.** A restored gateway reached only f+1 consensus nodes. One lagged behind the block of a receipt, and the others repeated its status.
The gateway took that for a halt of ordering after empty blocks, and answered from below the receipt until that block was 20 s old.

**Cause.** Only a quorum is certain to include an honest node that has a given sealed block, but a halt of ordering leaves no quorum to ask.

**Fix.** f+1 executors sync each block before its seal. Without a quorum of consensus nodes, the gateway therefore also asks the executors for their finalized tip,
and needs all but f to answer with no further transaction. That is certain while at most f executors are down, faulty or restored.

**Test.** `gateway.TestRestoredGatewayIsNotReadyWhileFPlusOneNodesDenyTheBlockOfItsReceipt` fails without the fix.

**Cost.** A gateway that was down when ordering halted waits if more than f executors are down too. It would have answered for at most 20 s.

**Later.** A faulty executor and f unreachable ones defeated this rule, and a disk that was copied during a halt of sealing bypassed it.
[The next fix](restored-gateway-in-a-halt.md) asks every executor.
