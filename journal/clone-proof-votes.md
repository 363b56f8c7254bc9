# Safety that rests on live votes

## Problem

A clone has all keys, so a certificate proves nothing about this ledger. [The rule of f+1 supporters](follower-lineage.md#consensus-nodes) proved one honest vote, where the safety proofs need f+1.
Two expected-failure tests showed a clone's nullification and its seal with other voids. A model's reading found more of the kind:

- a finalization or notarization of a block from before the fork;
- a seal in a proposal, whose voids and parent no voter checked;
- a decision in a proposal. Its statement names only a height and an index, so a clone's void applied to any later block of that height;
- the first seal after a skip, whose parent the node lacks;
- a transition, which every node took from any sender, even an anonymous one.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Sign with a key or a nonce of the process | Faulty signers vouch for whatever they like, so a receiver can check only f+1 signers. One vote from before the fork still passes. |
| Each certificate needs f+1 holders | It halts without any clone. One holder of a notarization signs Finalize, and the other 2f honest nodes can neither confirm it nor nullify the view. |
| A protocol without signatures | The ones that I know need a further phase, or another view change. |
| Combiners forward a MAC of each vote for each receiver | It needs no round trip, and a disk has no session keys. Faulty voters can spoil their MACs, and each vote would grow with the number of gateways. |
| **Strict nullifications and finalizations, and a lock** (chosen) | No further message on the normal path. Package `simplex` has the proof. |

A notarization stays weak, so it must not decide anything. I first planned to withhold the Finalize vote after a weak one. A locked node could then still vote for the child of a later weak one.
Checking the branch at the Finalize vote needs no distinction between notarizations, and its proof is one quorum intersection.

**Seals.** Two ledgers with one input have one correct result, so a clone's seal is wrong only by its voids. Once the chain has kept a height, comparing those is exact, and a block with such a seal keeps the height itself.
Before that, a node combines a quorum of votes, or takes one sender's seal while the block is live. Voters send to all nodes from 1 s before a block stops being live.

**Decisions.** A voter needs its own vote for a void, or a quorum, so a notarized void has f+1 honest attesters. For other decisions, f+1 votes suffice. With the stricter rule, faulty nodes could complete a
certificate for f+1 honest leaders, whose views would fail for as long as the other operators withheld an approval. A clone's change of members thus still passes if one honest operator has approved it here.

**Transitions.** Times rise along a chain, so a block of the running epoch refutes each end that is older. A comparison of heights would not: a clone can be ahead, and a recovery can replace higher blocks.
Refusing while the tip is live would also cover a clone whose clock is ahead, but would delay a genuine change by 5 s at each node that has missed the last block (reasoned).

## Cost

A node signs Finalize only once it has the block. A fetched nullification or finalization needs the round trip that f+1 received votes used to save. Neither was timed.

Faulty nodes can now give a nullification to the next leaders alone, whose views then fail. Those leaders fetch the notarization that a peer's Finalize vote reveals, and wait for it once the timeouts grow.
My first version waited in every backoff, and `TestClaimedRestartsDoNotPreventABackoff` failed in 2 of 4 seeds. The wait now also needs a view with both a nullification and a Finalize vote. No test runs that attack to its end.

## What no rule can distinguish

**A live fork.** In one run, an honest node sends a block or seal first, and the messages of all others are slow. In the other, a faulty node sends that of a clone that runs from a copy of the memory, and the others
decide otherwise. The receiver has the same inputs in both. It is safe in the second only if it waits in the first, for f+1 holders or a quorum of voters.
With 64 nodes, that is at least 22 messages for each block and seal at each follower, one of them from another site. It would add that delay to every receipt, so the 5 s stay an assumption.
A wait would be safe, so this remains an open bug and no limit. A gateway that follows other gateways would also need connections to 22 members. Two narrower rules were only reasoned about, and neither stops a copy of the memory.
A start could sign nothing until its tip is no longer live, but ordering must resume within 4 s of a crash. The first block after a start could carry a flag that demands f+1 names, but a clone can also finalize or seal an earlier block.

**A start without a running quorum.** In one run, all nodes but an honest one were restored from a copy, and that one has later certificates. I18 forbids the others to go on without them.
In the other, all have crashed, and a faulty node has the certificates of a clone that started from the same disks. The others have the same inputs in both, so they take the certificates in both, or wait in both.
A clone that forked below their tips differs in its blocks. But an honest node may have deleted those, so a faulty one need not show them. `TestStartWithoutARunningQuorumTakesNoCertificateOfAClone` ran that case, and sealing halted. [unsupported-certificates](unsupported-certificates.md) waits in both runs instead.

**A transition at a node without a later block.** In one run, the network has changed its members while the node was away, and a new member, which it sees as anonymous, sends the transition. The old ones never answer again.
In the other, a clone has made that change, and the old members are slow. Asking those first, with a timeout, would protect most lagging nodes. [confirmed-transitions](confirmed-transitions.md) waits in both runs instead.

**False evidence of an old disk.** A clone's vote, or its finalization at one executor, makes a restarting node abstain as after a lost disk. With f consensus nodes silent, that rejoin waits.

## A seal that only some nodes hold

A model tester crashed nodes in random orders (`TestOrderingResumesAfterAnyOrderOfCrashes`). After a crash of over 5 s with f nodes down, a seal of the last moment was no longer live. Its holders voted no more, so the others had
no quorum, and waited until 24 blocks had omitted it and a holder led. That took 6 s with idle blocks. At the end of an epoch, ordering then resumed 8.8 to 11.2 s after the quorum's return.

| Option | Result |
|---|---|
| Replace the leader after fewer blocks (reasoned) | Each leader still gets 13 blocks, which is 3.25 s. |
| Let a holder vote again (reasoned) | It may have attested a void or be abstaining, and would sign against that. |
| Take the seal from f+1 holders (reasoned) | Fewer may exist. One node that was misled at a live fork would complete the faulty nodes' count. |
| **Count holders with the voters towards the quorum** (chosen) | A holder answers a stalled node's status with the seal. Three of the slow rounds then took 1.2 to 2.6 s in the simulator. |

A second model tester found two gaps in the sealing tests. A holder answered with one seal, so with f or 2f holders among 19 nodes, 10 heights took 5 s. With up to 32 seals they take 0.5 s.
And a node that was misled at a live fork counted here too, although it might have attested a void. With the faulty nodes, it gave the clone's seal to honest voters after the 5 s (`TestMisledNodeSpreadsNoOldSealOfAClone`).
Without the count of holders, the voter refused it. That is [fixed](bugs/attester-spreads-the-seal-of-a-clone.md): an attester takes no seal from one sender, and the test passes.
