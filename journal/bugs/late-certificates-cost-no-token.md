# A certificate that had to be requested cost no token

**Found by** following up two tests that failed for some seeds, in commit d3b75baa too.

**Symptoms.** An author that sent its announcements and certificates only to a leader delayed each of that leader's blocks by 100 ms, and anticipation never paused.
That needs consensus nodes that are near each other. No result was wrong.

**Cause.** The budget was charged if a view was not notarized within twice the late delay. Voters request a certificate after one late delay, and between near
nodes the reply comes long before the second has passed.

The tests hid that. Their other leaders had no work and waited 250 ms each, so the one leader's backlog exceeded its burst budget, which deferred the announced batches.
It proposed a placeholder in 1 to 3 of 13 views, and for 10 of 24 seeds in none. Those seeds failed, and the others passed without any pause.

**Fix.** The budget is charged after the late delay and one round trip to a quorum.

**Tests.** `TestCertificatesForAMinorityAreFetchedAndPauseAnticipation` now keeps all leaders busy and requires a placeholder. It fails for 100 of 100 seeds
in d3b75baa and passes for all of them with the fix. `TestCertificatesForAtMostFNodesFailOneViewIfRequestsAreLost` passes for all of them in both commits.

**Cost.** With round trips of 80 ms the limit is 180 ms instead of 200. In the trace of 900 nodes at 25,000 tx/s, 117 of 63,858 notarizations took longer than the
new limit, and 79 longer than the old.
