# A false view kept a node from releasing its lock

**Found by** a model tester, on real processes.

**How it showed.** A faulty node claimed a very high view, and later stopped. After a partition, three honest nodes of four notarized blocks and finalized none.

**Cause.** A node kept each peer's highest claimed view for ever, and requested certificates only for the first of its reasons. "A peer is ahead"
came before "my lock needs a nullification", and the reply to the former omits earlier views.

**Fix.** Each of the five reasons has its own requests, so a false one hides no other. Every second request ignores the claims when it chooses
its recipients, because two faulty nodes could otherwise get all of them. A peer's view is its latest claim, and counts only while it is connected.

`recordClaims` had the same mistake: after one false view it ignored that peer's requests for terms until it saw its restart. A message now excludes
earlier ones for only a second.

**Tests.** `simplex.TestFalseViewDoesNotKeepALock` and `TestFalseViewHidesNoLaterClaims`.

**Cost.** A node that is behind for several reasons sends up to five requests at once instead of one.
