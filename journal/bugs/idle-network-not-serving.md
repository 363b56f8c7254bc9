# An idle network with a long block interval failed `/servingz`

**Found by** an independent model tester.

**How it showed.** With `block_interval_ms` at its maximum of 10,000 and no load, consensus nodes, collectors, executors and gateways
answered 503 before each block.

**Cause.** An idle leader waits two block intervals. The consensus role and the follower each had a constant of 20 s for the age of
a current block.

**Fix.** Both use `Parameters.GetMaxTipAge`: 20 s or six block intervals, whichever is longer. That covers an idle leader and a failed one before it.

**Test.** `consensus.TestIdleNodeStaysReadyAtTheLargestBlockInterval`.

**Cost.** None up to an interval of 3.3 s. Above that, a stall is noticed later, at most after 60 s.
