# An unproven retraction stopped an executor with a false conflict

Found by an independent model tester, with one faulty consensus node.

**How it showed.** A cut-off executor exited and reported that the sealed result differed from its own, although both were equal.

**Cause.** A second `VotedBlock` of one source retracts its first, and named the block that the executor expects at that height. That
unproven ID was checked before the height's seal record. It rolled back a result that was already sealed but not committed, and a
rollback at a height with a record counts as a conflict.

**Fix.** A seal record alone decides whether a result is valid. A retraction also changes the expected ID only if the retracted block
was executed, so two blocks on an unknown parent roll back nothing.

The other messages that executors and replicas receive were read for a height or ID outside their signature. The `Height` of a draw share,
an approval or a supply offer only selects a bounded slot of its sender, and the content is matched by its result ID.

**Test.** `TestRetractionDoesNotOverrideASealRecord`.

**Cost.** None.
