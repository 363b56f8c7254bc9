# A starved gateway stayed in service, and kept its followers

**Found by** a model tester, on real processes with blocks of 400 ms and a round trip of 150 ms. Busy loops shared the one core of a gateway.
It probably explains the refusals of [an earlier run](players-lost-their-connections.md).

**Symptoms.** The gateway failed nearly all its players, and `/servingz` answered 200 for 49 s (P84). If it was a follower's only upstream, the follower's players
waited up to 5.8 s, again after each ejection (P92).

**Cause.** Both bounds were counted in heights, and chosen for blocks of 50 ms: 64 heights for serving are 25.6 s, and 12 for an upstream are 4.8 s.
The watchdog also compared the ledger only with the seals that the upstream had passed on, although the blocks that it relays prove later ones.

**Fix.** `upstream.ProgressWindow` has one rule. A ledger *falls behind* if all of these hold:

| Condition | What it excludes |
|---|---|
| It lacks a height that it knew to be sealed a period ago | A stall, a halt, and an unproven claim |
| It has advanced by less than that period in block time | A catch-up, as in the burst of seals after a stall |
| The network has sealed in the second half of the period | A stall in which no node serves the last heights |

The period is counted in samples, so no clock and no pause of the process enters it.

- With a period of 4 s, `/servingz` fails until the lag is 2 s, and the gateway tells its followers that it is not current. It refuses no request for that reason.
- With a period of 1.5 s, a follower that waits for data ejects its upstreams.
- A follower with old seals asks a consensus node for a lead of 12 heights or of 2 s, whichever is less.

| Real processes | Before | After |
|---|---|---|
| First 503 of `/servingz`, with 6 busy loops, 8,000 tx/s and 300 players a second | After 49 s | After 9 s |
| Longest wait at a follower whose upstream shares its core with 12 busy loops | 5.8 s | 2.9 s, and 3.6 s in a second run. 3.4 s with 24 loops |
| Consensus nodes paused for 12 s, then executors for 10 s, at 9,000 tx/s | Not run | None of 4 gateways reported a lag or ejected an upstream |

**Tests.** `TestLaggingGatewayIsNotServingButStillAnswers`, `TestLagIsBoundedInTimeWithAnyClock` and `TestFollowerLeavesASlowUpstreamWithSlowBlocks` fail without the fix.
`TestOnlyALedgerSlowerThanTheNetworkFallsBehind` and `TestStall*NoLag` guard the exclusions.

**Cost.** If all gateways are slower than the network, all fail `/servingz`, as they already did with blocks of 50 ms.

**Rejected, by reasoning.** The age of the latest seal would fail all gateways in a stall, and one with a fast clock. A lower `maxReadyLag` would refuse requests,
and fail all gateways in a burst of seals. A longer first ejection would keep followers on the members after each false one.

**Limit.** The rule watches the ledger. A gateway that keeps up with it, but has no time left for handshakes, still answers 200.
