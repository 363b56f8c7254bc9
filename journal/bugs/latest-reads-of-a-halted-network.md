# `wallet winners` hung on a halted network, whose latest state the manual promised

**Found by** an independent model tester.

**How it showed.** 30 s after all consensus nodes had stopped, latest reads and lists with `--trust-clock --max-staleness 1h` failed as `unavailable`, although the
manual said that these options read a halted network. `wallet winners` printed nothing and never ended.

**Cause.** A gateway gives no latest answer once its last block is 20 s old. `winners` has no overall timeout, because a raffle can be large, and its reads had none either.

**Fix.** Each page of `winners` has the 30 s of the other lists. The manual now gives the way that works at any age: a read at the height that `remint status` reports.

The gateway keeps its limit. Without the consensus nodes, it cannot tell a halt from being cut off, and its last state may then be far behind. The limit is
the only protection of `curl`, and of a client with a slow clock. A header with which a client waives it was not built, so lists stay unavailable in a long halt.

**Test.** `TestWinnersFailsIfNoGatewayServesLatestReads`.

**Cost.** `winners` fails if 4,096 entries take over 30 s.
