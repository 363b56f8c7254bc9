# A failing listing or an unreadable test object stopped the archive's upkeep

Suspected by a model that read the archiver, and reproduced in package tests.

**How it showed.** While listings failed but reads and writes worked, as with one unreadable subdirectory, a node uploaded and
deleted nothing, so its disk would fill. Separately, if the object `read-test` was unreadable like the segments of its age, the
node concluded that every read fails, and repaired no segment.

**Cause.** A listing stayed due until it succeeded, and came before every other job. `read-test` was written only if it was absent.

**Fix.** After a failed listing, one other job has its turn. Deletions still need one successful listing since the node's start or
the epoch's, because an executor that has pruned is not ready without it. An unreadable `read-test` is written again, once for each
failure, so that a bucket that denies reads does not collect its versions.

Rejected: postponing the listing until no other job is left. After an outage, that would delay readiness by the verification of
every retained segment.

**Tests.** `TestFailingListingsStopNoOtherJob` and `TestUnreadableReadTestIsWrittenAgainOnce`.

**Cost.** None.
