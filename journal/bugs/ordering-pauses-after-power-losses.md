# Ordering paused after staggered crashes

**Found by** a model in simulator seed 7010422, where sealing resumed after 20.6 s. A model tester then showed pauses of 7 to 32 s with real processes.

**Cause.** The tester blamed `adoptBlock`, which rebuilt a proposal without `IsOptimistic`. That was right, but only one of these causes:

1. A restarted node had no proposal for the blocks that it had voted for, and an adopted block was never an orphan. Each such view needed its own timeout, with backoff.
2. With only a quorum running, one Nullify vote prevents a finalization. Nodes still skipped running leaders, which had lagged or failed during the outage, so
   dozens of views were notarized and none was finalized. This was the most common cause in the simulator.
3. A node that had signed Nullify in its own view did not propose there, and the others waited for a timeout.
4. Backoff and penalties outlasted the outage, and a vote from before it counted as a sample of the latency.
5. A restarted node forgot its delegations, while the others waited for the delegate.
6. A block that had waited through the outage was rejected as backdated.

**Fix.** A peer is absent if it is disconnected, or silent for two view timeouts. With a <= f absent peers, only f-a faults remain, and the rules now use that number.
`TestOrderingResumesAfterStaggeredCrashes` measured each step, on top of the earlier ones, with 4, 7 and 16 nodes up to 160 ms apart. It counts the virtual time from the
quorum's return until every running node has finalized a new batch. The crash schedule gained variants between the rows.

| Step | Seeds | Over 4 s | Longest |
|---|---|---|---|
| Before | 1,200 | 13 | 5.5 s |
| An adopted block is optimistic unless its parent is notarized | 1,200 | 10 | 5.0 s |
| Skip f-a lagging and f-a penalized leaders, and none without a quorum | 1,200 | 0 | 3.9 s |
| Join f+1-a Nullify votes in a view without an own Notarize vote | 1,200 | 0 | 4.0 s |
| Reset backoff and penalties when a rejoin ends an outage, and drop that node's delegations | 1,200 | 1 | 5.1 s |
| Adopt the blocks with an own vote, and check no attested block's age | 4,000 | 0 | 2.6 s |
| The final code, with silent nodes whose links stay up | 2,000 | 0 | 2.5 s |

The reset showed no gain by itself in these seeds. It stays because only it bounds a timeout that has grown. The tester's script now waits 1.0 to 1.7 s for a receipt.

Rejected, reasoned only:

- **Nullify the whole lookahead after a second timeout.** If only some nodes do so, they prevent 13 finalizations.
- **No backoff while peers seem absent.** A network that delivers in bursts would then never get a long enough timeout. A rejoin is an explicit signal.

**Wrong guess.** I first counted a rejoining peer as absent. The last node of each ordinary start was then skipped and penalized.

**Safety.** No rule for signing has changed. `castVote` is still the only source of votes, and refuses Nullify and Finalize in one view, a second Notarize, and every
ballot that a lost disk may conflict with. The changes decide only when a node signs Nullify, which Simplex permits at any time, and whose proposal it accepts, on which
safety does not depend. The lookahead bounds each new vote, so the rejoin rule holds. A block with an own vote is adopted only in a view in which the node cannot vote again.
An attested block's age was checked by its first honest voter.

**Liveness.** No node can make another absent. The f faulty nodes therefore cannot cause a reset or a joined Nullify vote while all others are present.

**Cost.** None in messages. With f nodes down, a slow leader now costs a timeout, but every view needs its vote anyway.

**Test.** `consensus.TestOrderingResumesAfterStaggeredCrashes`, whose flag `-crash-seed-count` adds seeds, and `simplex/outage_test.go`.
`system.TestOrderingResumesInTimeAfterPowerLossesBesideASilentNode` runs the first seed, whose schedule has changed since.

**A model tester found** that the end of an outage could restart a view's timer any number of times. A faulty node that claimed restarts needed one absent node to begin that.
The others then waited without sending votes, and so stayed absent for each other: 4 simulated nodes ordered nothing for 10 minutes after a partition of 5 s. The timer now restarts once in a view.

Another found that those claims still reset the backoff without end. If messages came in bursts 2 s apart, the honest nodes were absent for each other in between, and ordered no block in 300 simulated seconds,
against about 490 beside a silent faulty node. A constant delay of up to 4 s did not show it. Each node's return now resets the backoff once between two finalizations.
