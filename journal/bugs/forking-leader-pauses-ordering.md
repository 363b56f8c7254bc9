# A forking leader pauses ordering

**Found by** a model in 2 of 20,000 simulator seeds on commit a57a93e0. In both runs one consensus node has the behaviour `fork`:
it sends a copy of an earlier proposal in each view that it leads. Ordering resumed by itself, and the checker reported no violation of safety.
The causes come from the replayed messages, a temporary log of each Nullify vote and request for a successor, and the code.

## Seed 9509333: 92 s without a seal

With 4 nodes, the faulty one led terms 0, 4 and 8, and proposed siblings of the block of view 15 in views 16 to 21, ahead of the current view.
They skip view 15, which has no nullification, so no honest node votes for them. Each still stays the `proposal` of its round.

`mayPropose` requires a round without a proposal, so no honest leader proposed in those views. The others replaced each as silent, 18 terms in all,
and `recordLeaderFailure` counts each replacement towards the backoff. Each view ended only at a timeout: view 16 lasted 0.6 s, view 19 lasted 9 s,
view 20 lasted 24 s and view 21 lasted 56 s. The first proposal of an honest leader, in view 22, ended the pause.

## Seed 9512427: 27 s without a seal

With 5 nodes, the faulty one sent an optimistic sibling of the block of view 47 in each view from 48 to 143. `isOrphan` holds for those, and
`nullifyFailingViews` nullifies an orphan without blaming its proposer, because an honest leader's optimistic proposals can become orphans too.
No view timed out. Three nodes requested a successor in view 48, one fewer than a quorum. The fourth honest node nullified all 96 views as orphans.
The same node led the next period, in which no node requested a successor. The pause ended with that period.

`HasPendingWork` was true throughout. Why `checkWork` did not blame the leader as late is not established.

## Fix

A view fails at once if its proposal's `parentView` is below the finalized view, because that block conflicts with the finalized one. The node signs Nullify,
and blames the proposer if that still leads. The longest seal gaps of the two seeds fell to 1.9 s and 0.8 s. Simplex permits Nullify at any time, so safety is unchanged.

**Not covered, reasoned only.** A leader can still send proposals that get no vote and skip no finalized view, such as orphans of an unknown parent.

**Test.** `system.TestRecoveryAfterAForkingLeaderProposedAhead` and `system.TestRecoveryAfterAForkingLeaderKeptItsTerm` run the two seeds.
They need the tags `byzantine` and `fakecrypto`: with real signatures, seed 9512427 passed before the fix.
