# A gateway with a fast clock said only that it was catching up

**Found by** a model, while it fixed the time proof of a gateway with a wrong clock.

**How it showed.** With a clock that was 60 s fast, a gateway held the latest seal but never served. `/servingz`, latest reads and lists gave
"the gateway is catching up", and the log had nothing. An executor said the same, and a collector blamed the consensus nodes.

**Cause.** A node serves only while its last block is under 20 s old by its own clock. The roles got that as a boolean, without the reason.

**Fix.** The follower gives one of three reasons, and all three roles repeat it: no consensus node answers, the last block is old, or the clock is ahead.
It blames the clock only after new blocks have been too old on arrival for 3 s, because a node that starts in a halt receives an old block too. It then logs one warning.
A tip that is over 1 s older on arrival than the first restarts the 3 s. An independent model tester had found the warning on correct clocks, when a halt ended with a block
that was proposed before it (`follower.TestClockIsBlamedOnlyIfOldTipsAdvanceInTime`).
A gateway also puts the reason into its `unavailable` errors, and says when it waits for nodes to rule out a later seal.

The limit stays. It is the only protection of `curl` against a gateway that is cut off, and [the manual](../../docs/api.md#progress) states it.

**Tests.** `gateway.TestGatewayWithAFastClockNamesIt` and `TestLatestAnswersEndAfter20SecondsWithoutOrdering` fail without the fix. The second also asserts the limit.

**Cost.** One reading of the clock for each new tip.
