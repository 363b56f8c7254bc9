# A gateway without an index was ready if its bucket failed reads during the rebuild

**Found by** an independent model tester.

**How it showed.** A gateway lost `data/index`, and started while its bucket denied the reads of existing objects or throttled half of them. `/readyz` answered 200 with 789 of 790
heights unindexed, and a history failed although every object was intact. An operator who empties each ready gateway in turn could thus leave none with old histories.

**Cause.** A segment whose job had failed no longer counted for readiness, so that [a damaged one](upgraded-gateway-ready-before-its-archive-index.md) could not keep a gateway unready
for ever. That rule also took a failed read for damage, and omitted the segments that waited for their next attempt.

**Fix.** Only a segment that was found missing or altered stops counting. An unreadable one stays pending until an attempt succeeds. The gateway serves meanwhile.

**Test.** `index.TestIndexIsPartialWhileArchivedBlocksAreUnreadable` fails without the fix.

**Cost.** A gateway that has not indexed a segment is not ready while that segment stays unreadable, or while the archive refuses its index objects. `/readyz` names the heights.
