# With one gateway down, the repair checked nothing after a pruned height

**Found by** a model tester, in the unreleased repairer.

**Symptoms.** `unchecked_heights` kept heights that the running gateway served, and `--reconcile` compared no history.

**Cause.** Both passed over a height only if every gateway had denied it.

**Fix.** Neither gives a height up, so both continue at the next height that a denying gateway names. The writer, which records gaps, still needs the denial of all.

**Test.** `TestRepairCoversSeveralSegmentsWhileOneGatewayIsDown`.

**Cost.** During an outage, `--reconcile` may compare fewer heights. It prints which.
