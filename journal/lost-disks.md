# Readiness, and more than f lost consensus disks

## Problem

A review emptied one consensus node's `data/` while heights were unsealed, waited for `/readyz`, and repeated that on a second of
four. Both were ready after 1 s while they still abstained, and sealing never resumed. There were three separate halts:

1. More than f nodes abstain at an unsealed height, so it gets neither a draw nor a seal.
2. More than f disks are empty at once, so no node gets a quorum of informed replies to its rejoin.
3. More than f nodes have rejoined at the same view C, so view C+1 is neither notarized nor nullified.

## Readiness

A consensus node is now ready when its tip is past the views in which it abstains, its sealed height is past the heights at which
it abstains, and it has the seal records that existed at its return. Empty blocks are finalized and sealed too, so on an idle
network an emptied node is ready after 3.2 to 5.6 s (simulated time, 10 seeds, 4 and 7 nodes).

## Sealing resumes by itself

Two seals of one height need either two approved results of one input, which I8 and I9 exclude whatever consensus nodes remember,
or a void that is finalized although the result that it supersedes is sealed. So the one thing that a lost disk endangers is the
exclusion between attestations and seal votes. The chain already has a decision that ends this conflict: after `KeepHeight`, no
void at or below that height is valid.

Nodes therefore report their abstention in `sealStatus`. Where more than f abstain, all share the draw and vote to keep each
approved height, and the abstaining nodes vote for its seal once it is kept. They still attest nothing there.

**Argument.** Assume one finalized chain, at most f Byzantine consensus nodes, and I8 or I9. Any number of disks may be lost.
Suppose that result R is sealed and V is the first finalized void that supersedes it. The two quorums share an honest node.

- It did not attest after its vote. If it remembered the vote, the existing rule forbids that. If not, the height of V is at most that
  of R, and it abstains there.
- It did not vote after its attestation. If it remembered that, the existing rule forbids it. If not, it abstained at the height of V, and
  voted for R only when the ancestor at that height was kept or sealed. After a keep, V is invalid or already known. For a sealed
  ancestor, the same argument applies to that ancestor.

The price is that a lost disk renews the executors' attempts at that node once. f Byzantine nodes and one lost disk can trigger
the rule, which costs the same and nothing else. Triggering it by a stall instead was rejected, since colluding executors can
cause a stall. The operator's count [stands for the claims of nodes that are down](bugs/recovery-waits-for-an-emptied-node.md).

## Ordering needs the operators

No rule is safe here under the usual bound. With 4 nodes, let A and B lose their disks after finalizing a block with X. If X is
Byzantine and denies it, the fourth node cannot tell that from a run in which the block never existed. Resuming needs a stronger
assumption, and only operators can make one. `--intact-nodes m` states it: a node with an empty disk waits for m informed replies,
votes Nullify in a view where it may have voted Finalize once m others have, and attests a void once m others have, and at least f+1.

**Assumption:** at most m-f-1 of the intact nodes are Byzantine. That is none for 2 of 4, and 20 for 42 of 64.

**Argument.** A quorum omits only f nodes, so it includes m-f of any m, and by the assumption an honest one with its disk.

- Every certificate thus has a signer among the m responders, which is all that the bounds on abstention need. No finalized block is
  lost, and its voters store it.
- If m nodes voted Nullify in a view, its Finalize votes reach no quorum, even if a Byzantine node kept the forgotten ones or they
  are still in flight. The node may contradict a forgotten vote, but only one that can never count. No restart of the others is needed.
- Likewise, m attestations show that no seal of that height exists or can form.

With m at most f, a finalized and sealed block may be on no remaining disk. The manual then requires a check that replaces the
argument: an intact node has every seal that an executor or gateway has, and every process restarts, so that none keeps a lost
block or vote in memory. That assumes no Byzantine consensus node, and no seal held only by somebody who was not asked.

| Other option, reasoned only | Why not |
|---|---|
| A flag that ends the abstention | It can nullify a finalized view, or void a sealed height. |
| Copy an intact node's directory | It holds the votes of another node, and the source may lag. |
| Wait for all nodes automatically | It makes the stronger assumption silently, and one dead node blocks it. |
| Start a new epoch from the executors' last seal | It would also cover the loss of every consensus disk, but needs a transition without a finalized end block, which every client must accept. Not built. |

## Measurements

Simulated time from the last restart with the flag until all nodes are ready, 10 seeds with 4 and 7 nodes:

| | Median | Maximum |
|---|---|---|
| The 10 views without a possible notarization time out | 7.3 s | 17.5 s |
| A node that cannot vote Notarize votes Nullify at once (chosen) | 3.4 s | 7.8 s |

600 seeds of the procedure passed, under partitions, loss and votes that reach only the nodes that then lose their disks. Without the
wait for the keep, `TestRecoveredHeightIsSealedOnlyAfterItIsKept` seals a height that has a void certificate.

The tests found two further faults. A node fetched blocks only from the signers of the last notarization, and stalled for good
when those had all lost their disks (2 of 30 seeds with one intact node). And a quorum of empty nodes that hear each other first
takes the network to be new. The flag now excludes that. Without the flag it remains possible, so the manual warns of it.

With one intact node, 4 of 750 seeds later failed the check that no view with a quorum of Finalize votes is nullified. In each, the emptied
nodes alone were that quorum, and nothing was sealed there. No remaining disk records such a view, so the check demanded more than any
procedure can give. One seed of 300 failed with an abandoned draw for the same reason.

A block whose notarization an intact node has is kept already. For a later block, that node cannot tell the run from one in which the block never
existed. Executors could supply some such blocks, but they can lag too, and they keep no unsealed block on disk (reasoned). The limit costs no
receipt, and the replacing block has its own draw. So if the emptied nodes are a quorum, the checker forgets the votes, draws and unsealed blocks above
the intact nodes' last Finalize vote, and checks everything else. `TestBlocksThatNoIntactNodeHasAreReplaced` loses five finalized blocks on purpose,
and 500 seeds resumed. A first draft restarted the nodes while messages of the lost blocks were in flight, and 8 of 20 seeds halted. The manual's step
of stopping every node is therefore necessary.
