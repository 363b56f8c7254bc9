# A start adopts no certificate of one node

## Problem

While more than f consensus nodes were starting, a node took any certificate from one peer, because restored nodes cannot support what they have forgotten. One node with a clone's disk
thus halted the start, or led the others onto the clone's chain.

## The waiver bought no progress

A genuine certificate has a quorum of signers. If at most f have forgotten it or are down, f+1 support it. Otherwise no quorum can vote before the operators' recovery anyway.
A plain start therefore needs such a certificate only as evidence of a restore. It now waits for it, marks a disk as old that lacks one of its signatures, and adopts nothing.
One sender suffices only if `--intact-nodes` states that more than f disks are lost.

| Option | Result |
|---|---|
| Ignore an unsupported reply (reasoned) | A restored quorum would resume although it has heard the one intact node. |
| Demand the blocks from the own tip to the certificate (reasoned) | An honest node may have deleted them, and a faulty one can still send a clone's vote, which has no block. |
| Compare only the times of the tips (reasoned) | It passes the old test, whose clone stopped first, and misses a clone that ran later. |
| **Wait, and ignore a node whose sealed blocks differ** (chosen) | Requests and replies name the sender's latest sealed block. The node with the higher seal compares. |

That name has no proof, and a faulty node can copy the network's. It then halts the start, as it already could with a clone's vote or, as a gateway, with its seal.
The comparison serves the likely case, a node that was started from the disk of a rehearsal. It uses sealed blocks, because a recovery can replace later ones.

A waiting reply now blocks the rejoin, so its query repeats with the rejoin requests. Otherwise a sender that stops after one reply would leave it waiting (`TestStartWaitsForTheSupportersOfAStoppedHolder`).

## Cost

A start of the whole network takes the round trip for supporters that a single restart already took. It runs during the 1.5 s in which a start listens for gateways, and was not timed.
A certificate with few holders is then fetched again.

`TestRejoinBelievesOneHolderOnlyIfMoreThanFPeersAreStarting` asserted the waiver, and became `TestRejoinAdoptsNoCertificateOfOneHolder`. Two tests of abstention had relied on it to enter view 2, and now get that view's votes.

## What remains

`TestStartAtTheForkWaitsAndAdoptsNoBlockOfAClone` and `TestRecoveryBelievesOneNodeEvenWithTheDiskOfAClone` run the two limits that [the guarantees](../docs/guarantees.md#clones) state.
