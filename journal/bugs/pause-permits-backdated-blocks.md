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
