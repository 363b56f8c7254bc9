# A crash after a rollback leaves unreachable state pages (open)

Suspected by a model that read the code, and reproduced in a package test.

**How it shows.** After 1,990 of 2,000 new entries were rolled back and the process crashed, the store had 66 pages, of which 2 were
reachable. The others are never read and never deleted. Answers are unaffected.

**Cause.** A stored parent may refer to a removed page until a whole sweep has passed, so the page is deleted one sweep later.
The list of those pages is in memory only.

**Why it is open.** The list could be stored with each capture. But a start does not replay rollbacks, so a stored parent may still
refer to a listed page, and a wrong deletion would corrupt the state. That risk outweighs at most a few rolled-back blocks of
garbage per crash. Deleting `data/checkpoint` reclaims the space.

**Test.** `TestCrashAfterARollbackLeavesNoUnreachablePage`, which is expected to fail.
