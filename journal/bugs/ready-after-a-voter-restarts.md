# A restart hid a consensus node's vote for a change from the readiness check

Suspected by a model while fixing readiness, and reproduced in a package test.

**How it showed.** No member is ready while more than f consensus nodes report that they have voted to end the epoch. A voter that
restarted kept voting from `changes/`, but stopped reporting that until it had passed the check of the members again. If that check
now failed, it never did.

**Cause.** The report followed a flag in memory, which a new outcome of a resharing also cleared.

**Fix.** When a node opens the session of a proposal, it looks in `changes/` for a vote for any outcome of that proposal. A withdrawal
still ends the report, because the node that completes the quorum checks the members again.

**Limit.** A voter that is down reports nothing. [A later fix](ready-after-the-voters-stop.md) covers that.

**Test.** `TestEpochIsStillEndingAfterAVoterRestarts`.

**Cost.** One listing of `changes/` for each proposal.
