# A change could add more joiners than the role tolerates

**Found by** an independent model tester.

**How it showed.** Six executors joined a role of four, and had not started. The new epoch needed five holders for each batch, so no
payment was sealed. The manual said that joining nodes count against f, and that such a change is refused.

**Cause.** `checkFaultBound` counted the leaving and moving nodes, and required f+1 to stay, but counted no joiner.

**Fix.** Outside consensus, joining and moving nodes together may not exceed the next epoch's f. The successor of a convicted node is
not counted, because it adds no fault. A role that tolerates no fault may grow by one node, which must run before the nodes vote.
Stored transitions are not checked against this rule, so earlier epochs still verify.

**Test.** `protocol.TestJoinersCountAgainstTheFaultBound`.

**Cost.** A role grows by at most a half in one epoch. Growing from 4 to 7 takes two changes.
