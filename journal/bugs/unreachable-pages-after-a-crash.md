# A crash after a rollback left unreachable state pages

Suspected by a model that read the code, and reproduced in a package test.

**How it showed.** After 1,990 of 2,000 new entries were rolled back and the process crashed, the store had 66 pages, of which 2 were
reachable. The others were never read and never deleted. Answers were unaffected.

**Cause.** A stored parent may refer to a removed page until a whole sweep has passed, so the page is deleted one sweep later.
The list of those pages was in memory only.

**Fix.** Each capture stores the new entries of that list in the table `o`, atomically with the parents that it changes. A start
cannot just delete the listed pages, because a stored parent may still refer to one. So `Open` follows the stored references towards
each, deletes those that it does not reach, and empties the table. A wrong entry therefore deletes nothing that is in use.

Rejected: deleting a page in the capture that rewrites its parent, which needs no table, but where a wrong judgement corrupts the state.

Pages that an earlier binary has left stay. They only take space, which deleting `data/checkpoint` reclaims.

**Tests.** `TestCrashAfterARollbackLeavesNoUnreachablePage`. Every crash in the seeded tests of `Database` now also requires
that each stored page is reachable.

**Cost.** One write and one deletion of a 20-byte key for each removed page. A start reads the parents of the listed pages once.
