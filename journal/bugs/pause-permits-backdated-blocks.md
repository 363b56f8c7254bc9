# A pause let a faulty leader backdate its blocks

**Found by** a model tester, by reading, and confirmed with one engine in the simulator.

**How it showed.** An honest proposal waited through a node's pause of a minute. That node then voted for the next leader's block, whose time was
a minute old. If a quorum was paused, a faulty leader could so execute new bids or expired transactions at the time before the pause.

**Cause.** `checkAge` allows the age of the (f+1)th oldest leader's latest proposal, so that a wrong clock of the voter rejects few leaders.
It took the one delayed proposal for such a lasting error.

**Fix.** A much higher age counts only once two proposals of that leader, over 0.5 s apart, have had it.

**Cost.** If half of four clocks are an hour fast, which is beyond the fault bound, each leader must now be rejected twice. With that change alone, ordering
resumed after 37 s to over 3 minutes in 8 seeds, against 1 to 71 s before. The cause was the backoff, which leaders that failed within milliseconds
raised to a minute. Faulty leaders could do the same. The backoff now adds at most a quarter of the time since the last finalization, and the 8 seeds take 3 to 7 s.

**Failed attempt.** With 5 s between the two proposals and the old backoff, `TestProgressWhenHalfOfTheClocksAreFast` failed.

**Tests.** `simplex.TestProposalThatWaitsThroughAPausePermitsNoBackdating` and `TestQuickFailuresCauseNoLongTimeout`.

## A regression: long delays

**Found by** a model tester, in the simulator. No release has it. After the onset of a delay above 6 s between all consensus nodes, ordering paused for twice as long as in 832d8504.

**Causes.** Each of f+1 leaders needed two verified proposals, but the children of a rejected one are never verified, so each had to lead twice. And the age included the round trip for which
a node holds the proposal of a contested leader, so proposals were rejected even after the bound had risen. 832d8504 has that second cause too.

**Fix.** Every arriving proposal counts at once if its sender's `Votes` have arrived at most 5 s apart ever since its time. Nodes repeat those four times a second in a stall. A pause of either node or a
partition interrupts them, and a lasting delay does so only at its onset. Other proposals need a second one, as before. The age of a held proposal is that at its arrival.

Median and longest time in seconds from the onset of a one-way delay of 10 s to the next finalization, in the simulator:

| Design | 4 nodes | 10 nodes, 8 seeds |
|---|---|---|
| 832d8504 | 124, 782 (60 seeds) | 149, 224 |
| Before | 287, 339 (8 seeds) | 404, 486 |
| Every arriving proposal counts, but two are needed | 120, 176 (8 seeds) | 253, 318 |
| One counts if its sender was heard throughout | 120, 287 (60 seeds) | 132, 173 |
| **That, and the hold does not count** | **120, 174** (100 seeds) | **135, 230** |
| No rule against backdating | 120, 159 (60 seeds) | Not run |

**Rejected.** A bound from the links' round trips would pass in the simulator only, because the transport measures none above 3 s (read, not run).

**What remains.** The bound rises only after f+1 leaders, so the pause should grow with f (reasoned). An honest proposal that alone is delayed, while its sender's votes arrive, now raises that leader's age until its
next proposal. With f faulty nodes, it then permits a block that is as old, but none before its parent.

**Tests.** `consensus.TestOrderingAdaptsToADelayAboveTheBackdatingLimit`, `simplex.TestAgeCountsAtOnceOnlyIfItsLeaderWasHeardThroughout` and `TestHoldingAProposalDoesNotMakeItBackdated`.
