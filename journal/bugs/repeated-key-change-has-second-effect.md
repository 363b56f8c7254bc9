# A repeated change of keys had a second effect

**Found by** a model tester, for `add_limited_key`. Reading the other definitions showed the same for the recovery key.

**How it showed.** The wallet's retry of `add-limited-key` voided the auctions, offers and listings of that key.
A repeated `set_recovery`, or `remove_key` of the recovery key, started the delay of the pending change again.

**Cause.** These operations are marked `SetsValue`, so the wallet sends them again. But each run gave the key a new grant, or the change a new time.

**Fix.** Under rules version 7, limits that the key has already change nothing, and a repetition of the pending change keeps its time.
Under any rules, the wallet reports the earlier `add-limited-key` if the key still has those limits.

**Test.** `market.TestSecondExecutionMatchesTheRepetition` runs each successful operation of random traffic again on the reference ledger. One with `SucceedsOnce` must not succeed,
and one with `SetsValue` must change nothing or get its `UnchangedCode`. The test requires that it has seen every such kind.
`TestRepeatedLimitsAreSentOnlyIfTheyWereUndone` covers the wallet.

**Cost.** To end a limited key's orders, its owner must now change a limit or remove the key.
