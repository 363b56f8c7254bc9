# A new index stalled at a repeated record whose proof was lost

**Found by** a model tester, in the unreleased fix of B89.

**Symptoms.** A new index stayed below a block with a repeated log record and never became ready, even with `--skip-pruned`. The archive had lost a later segment.

**Cause.** The proof of the amounts is the next write of the record's key, which was in that segment. Only a missing block could become a gap.

**Fix.** Such a height changes the state, and is a gap in the history, under the same consent as any other gap. The repairer and `--reconcile` pass over it until a gateway proves the amounts.
Storing the event without its sale was rejected by reasoning, because a webhook is not sent again after a correction.

**Test.** `TestHeightWithoutAProofOfItsAmountsIsAGap`.

**Cost.** The history also lacks the other events of that height.
