# A member was ready while the voters of a change started

**Found by** an independent model tester, once, with real processes.

**How it showed.** All consensus nodes restarted after their votes for a change. About 60 ms later, a collector answered `/readyz` with 200.

**Cause.** A consensus node answered queries as soon as its role ran, but read [its stored vote](ready-after-a-voter-restarts.md) only
in the first tick of its membership agent. Its report denied the vote meanwhile.

**Fix.** It sends no report until that tick has ended. Silence [is no denial](ready-after-the-voters-stop.md).

**Test.** `launch.TestConsensusNodeSendsNoReportBeforeItHasLoadedItsVote`.

**Cost.** A starting consensus node counts as silent for one more tick. Transactions are not affected.
