# Restored consensus nodes beside running ones voided the batch of a receipt

**Found by** an independent model tester, on real processes.

**How it showed.** 2 of 4 consensus nodes were restored from copies that had a transfer's block, but not their seal votes. The other two kept running and had
missed the seal. No holder of the batch was reachable, and the restored nodes voided it together with the running one that had not voted.

**Cause.** [The earlier fix](restored-disks-void-a-receipt.md) asked the verifiers only at a start without a running quorum, and stored their answer for later starts.
Here no node asked. A node that stopped again before it had stored the answer did not ask either.

**Fix.** Any start may follow a restore, so each one asks the verifiers. Among running peers the node does not wait for them. Until all but f have answered, it only
attests no batch of a block from before its start, and afterwards none up to their latest draw. It cannot have forgotten a vote for a later block.

That replaced the stored bound, and the rule by which a node with an unsealed draw did not answer as running. Asking only at the first missing batch was rejected
by reasoning: it saves connections, but delays that void by another search.

**Tests.** `system.TestRestoredDisksBesideARunningQuorumVoidNoBatchOfAReceipt`, which also restarts the nodes twice, fails without the fix.
`sealing.TestBatchFromBeforeTheStartIsAttestedOnlyOnceVerifiersHaveAnswered` covers the wait.

**Cost.** Each start of a consensus process opens a connection to each verifier. A drawn, unsealed batch that every holder has lost now needs `--intact-nodes`
once more than f consensus nodes have restarted since its block, also if they did so one at a time.

**A related lead, refuted.** A restored node answers as intact until it learns better, and an emptied one counts that answer. It counts only toward the replies, though.
Without a running quorum the emptied node needs the other roles too, and waits (`system.TestEmptiedNodeDoesNotRelyOnRestoredOnes`).

**A changed test.** `TestRestoredDisksVoidNoBatchOfAReceipt` forbade every void, also that of a resubmitted batch which is ordered after the restore, and could stop the
votes before a quorum had the block. It failed for those reasons in 7 of 40 seeds before this fix. It now forbids voids at the heights from before the restore, and fails in 6 of 6 seeds without the rule.
