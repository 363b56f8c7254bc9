# An announced batch that could not be certified failed a view

**Found by** a model developer, in the trace of an outage on 900 nodes. No result was wrong.

**Symptoms.** The third block of the new leader held an announced batch for which no node got a certificate. That view and three orphans were nullified, which cost 300 ms more
and a second change of the leader. The next block had 86 batches, and that second's p99 was 1,698 ms.

**Cause.** The author was running, but no later batch of it was ordered, so its cluster had probably lost its majority. It kept announcing its batches.

**Fix.** An author announces nothing while an earlier certificate is overdue, or after an abandoned batch until its next certificate. The model's healthy p99 was 454 ms before and 456 after.

**Test.** `TestAuthorAnnouncesNothingWhileItsClusterLacksAMajority`. The trace has no events of authors, so it does not show that this one had an overdue batch, and the fix has not run on 900 nodes.

**What remains.** The batches of the first 100 ms after the failure are still announced. They fail a view if the leader survives.
