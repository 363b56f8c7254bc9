# A gateway that was restored in a halt answered below its receipts

**Found by** a model, by reasoning, while it fixed the start of a gateway. Another found two more triggers the same way. The simulator reproduced all three.

**How it showed.** A gateway sent a receipt, was restored from an older copy, and became ready below the receipt's height.

| Trigger | The rule that accepted it |
|---|---|
| The copy was from a halt of sealing, whose end the reachable consensus nodes had missed. | Their seal was that of the disk's *ceiling*, a stored bound on the receipts' block times. |
| One node combined the seal and stopped, and the others continued to order without it. | A quorum that orders was assumed to know every seal. |
| Ordering was halted, one executor lied, and f others were unreachable. | All but f executors denied the block. Of the f+1 that had synced it, only the faulty one answered. |

**Cause.** Each rule took a likely halt for a certain one, and left the rest to the ceiling, which is as old as the disk.

**Fix.** The gateway resumes only on answers that exclude a later receipt, whatever its disk holds. A consensus node's status now states the highest height for
which it may have voted to seal. Two quorums share an honest node, so no seal is above the votes of a quorum. When verifiers or executors halt sealing, nobody votes, and
the gateway resumes. Without a quorum, every later block must be empty, and every executor must confirm that. The ceiling then decided nothing, and is deleted with its store.

Rejected, by reasoning: recognizing a copy by its inodes misses snapshots. The votes of f+1 nodes prove nothing if one of them lies.

**Tests.** `gateway.TestGatewayRestoredFromAHaltIsNotReadyBelowItsReceipt`, `TestGatewayIsNotReadyBelowAReceiptWhoseSealAnOrderingQuorumLacks` and
`TestRestoredGatewayIsNotReadyWhileAllButFExecutorsDenyTheBlockOfItsReceipt` fail without the fix.

**Cost.** One integer in a status per second. The ceiling's two syncs per second are gone, as is the one before the first receipt after a pause.
A gateway that restarts while ordering is halted gives no latest value if a transaction is unsealed or an executor is down. The others give them for 20 s.
In a halt of sealing with unsealed transactions, it waits if more than f consensus nodes are down, abstain, have voted above the seal or [have restarted after a draw](gateway-waits-after-consensus-restarts.md).
