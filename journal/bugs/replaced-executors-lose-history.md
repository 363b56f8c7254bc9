# Replacing the executors destroyed the history

**Found by** an independent model tester.

**How it showed.** One executor was replaced in each epoch, and destroyed once the epoch had risen, as the manual says. The joiners were still
backfilling when the last old executor left. 18,781 of 24,016 heights were lost, and every node reported ready.

**Cause.** The consensus nodes checked only the size of a change. Nothing checked who was down or still catching up.

**Fix.** Just before its vote, a consensus node asks the members of each changed role whether they serve. It waits while more than f of
the next members would count against f: those that join, move, do not serve, are convicted, or lack the binary for the epoch. Two cases
would then wait for ever, and have an exit:

- A role that has lost more than f nodes may replace lost ones, if the excess does not grow, the joiners run, and f+1 executors serve.
  Only an unreachable or convicted node counts as lost. Otherwise the moment after a change, when nobody serves yet, would pass.
- If only a leaving executor may have some heights, the others never serve. The operators then give those up with `--absent`.
  A timeout was rejected, because a slow last holder looks the same.

Delaying the destruction instead was rejected: that is a sentence in the manual, and a leaving node serves no blocks after its epoch.

A consensus joiner sends no offer of versions, so it could join an epoch that its binary lacks. It now confirms its share only with that binary.

**Tests.** `outage.TestChangeWaitsForEnoughServingNodes`, `membership.TestVoteWaitsForTheRemainingMembers`, `TestChangeWaitsUntilTheJoinerHasTheBinary`
and, on real processes, `TestReplacementWaitsForTheRemainingExecutors`.

**Cost.** With 4 executors, a replacement waits for the previous joiner's backfill. A faulty node that claims not to serve counts against f until it is
replaced. The check precedes the vote, so a node that fails in the second between them is an ordinary fault.
