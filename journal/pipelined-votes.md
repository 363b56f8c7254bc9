# Voting before the parent's notarization

## Problem

A node voted for a block only after it had seen the parent notarized, and a leader proposed only after its own vote for the
parent. So a view took at least one voting round, and a handover between two leaders. That is 50 ms between three regions 80 ms
apart, but between the six regions of network W the real network made 8 blocks a second. A batch waited 153 ms for its proposal.

## Options

| Option | Status |
|---|---|
| Propose several blocks ahead, and keep the voting rule | Reasoned. The votes still take one round per block, so the proposals only queue |
| Vote for any valid proposal, and check the chain of notarizations before Finalize | Reasoned. A notarization then proves nothing about the parent, so a node that catches up needs all of them, and so does the rejoin |
| **Vote if the parent is notarized or has the node's own vote** | Built and chosen |
| One nullification for all views of a leader's term | Reasoned. It saves pairings, but changes what a stored vote excludes |
| Vote for a block's ID after f+1 other votes, without the block | Reasoned. One honest disk would then be the only copy |

## Safety

There are n nodes, t <= f of them faulty, and a quorum is q = n-f. Call a block *endorsed* if q-t honest nodes signed Notarize for it.

1. A notarized block is endorsed.
2. A view has at most one endorsed block, because an honest node signs Notarize once per view and 2(q-t) > n-t.
3. The parent of an endorsed block is endorsed. Either one of those honest voters held the parent's notarization, or each had
   voted for the parent itself. Each also held a nullification of every view between the two.
4. Let q-f honest nodes have signed Finalize for B in view v. A finalization implies that, and so does a draw. Then B is notarized, and
   at most 2f < q nodes can sign Nullify in v. By 3, an endorsed block of a later view has an endorsed parent in a view from v on. By 2 and
   induction on the view, it descends from B.

So two finalized blocks are on one chain. The argument never mentions the leader, which is why [delegation](central-leaders.md) needs no agreement.

- **Validity and availability.** By 3, every ancestor of a notarized block has q-t >= f+1 honest voters, which verified its batch
  certificates and stored it. Votes are synced in the order in which they are cast, so a crash never keeps a child's vote without the parent's.
- **Only a block that cannot be abandoned has a draw (I9).** A share still needs the node's own synced Finalize vote for that very block,
  so 4 applies. What changed is that the block need not be the tip's child, since a finalization now trails by several heights. Its ancestors become
  irrevocable with it. Neither it nor they may have a decision, so the tip's voids and convictions are those of the block. Each ancestor's result must
  pass the checks of a live result. A vote for a descendant still releases no share, because such votes can be in different views.
- **Lost disks.** A signer of Notarize in view v used to hold a certificate of v-1, and now holds one of v-1-L. So a node that lost its disk abstains
  from Nullify through C+L+1 instead of C+1, and from the other votes through C+2L+2. L grew from 8 to 12, to cover the pending views and the
  skipped ones between them. The abstention lasts 26 views instead of 18. Its bound on heights, for shares and seal votes, follows from the same constant.
- **Stored chains.** No stored or signed format changed, and the old bounds lie within the new ones.

## Progress

Votes for the descendants of a failed block cannot be cast again, so those views fail with it. They are nullified in the same message, without blame, and
the second proposal of a view is gone. A faulty leader could so fail the views of its honest successors. After 24 views without a finalization,
leaders therefore extend only notarized blocks, and such a proposal is handled exactly as before.

I first meant to mark an orphaned view as failed. A node that timed out once, alone, would then have nullified every later view, because a child always
arrives before its parent's notarization. The property is instead derived each time from the oldest pending view.

After more than f lost disks, 13 views now had to time out one after another, with backoff. Abstaining nodes therefore say so in their votes, and f+1 of them end a view at once.

## What had to change with it

- A Finalize vote used to share a message with the next Notarize vote by coincidence. It now waits for one, up to a voting round. No seal waits for that.
- An executor kept the first block of each height, so an abandoned branch kept out its replacement for as many heights, and each cost its source's allowance.
  It now keeps the first child of each parent.
- Three rules charged the budget for [announced batches](arrival-to-draw.md), by a fixed 100 ms. On W they switched anticipation off within seconds. One rule
  remains: the view is not notarized within two round trips to a quorum.

## Checks

The simulator has twins, a delay of 80 ms that keeps several views pending, and a new behaviour, `consensus:fork`, which proposes a sibling of its parent.

[central-leaders.md](central-leaders.md) has the latencies of both changes.
