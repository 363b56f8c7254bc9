# A proposal removed the nodes that one faulty node called convicted

**Found by:** An independent model tester.

**How it showed:** With the proposer's own node down and one patched consensus node, 3 of 8 proposals listed an honest verifier as leaving.

**Cause:** `propose` took the convictions from the first node that answered.

**Fix:** If that is not the operator's own node, only convictions that f+1 nodes report count.

**Test:** `ceremony.TestOneNodeCannotMakeAProposalRemoveAnHonestOne`.

**Cost:** None measured. It is not on the path of a transaction.
