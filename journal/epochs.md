# Epochs: changing the members of a running network

## Problem

Every role was written for one immutable `Committee`: indexes are array offsets, bitmaps and shares of the
threshold key. A change had to leave the path of a transaction alone, keep the gap in sealing below 2 s, and
survive crashes, late nodes and empty disks. Only the chosen design was built. The alternatives below were
reasoned about, not measured.

## Where an epoch ends

| Option | Why not |
|---|---|
| Roles hold two committees and switch by height, without a pause | Every index in about 10,000 lines would need a height, on the path of every transaction |
| End at a finalized block, and let the new members seal the rest | Voids, attempts and seal votes of unsealed heights would have to pass between two quorums |
| Restart the processes | A replica reloads its state, all connections are dialled again, and gateways drop their clients |
| **End at a sealed, empty block, and restart the role in the process** | Chosen |

A restart is a crash to a role, and crash recovery was already the best-tested code. The seal of the last
block is a proof that anyone can check, and nothing above it matters, so the next epoch starts like a genesis.

Ordering cannot simply stop at that block. Simplex may finalize it only through a descendant, and a void for a
lower height needs a later block. Those closing blocks are discarded and their heights are used again.

The first plan made the last block the parent of the first proposal. Its `Standing` has the old indexes, and
its ID covers them, so every reader of the tip would have needed a translation. A derived empty block in view
0 does that once.

## Who keeps the history

If consensus nodes kept old blocks and seal records, each joining one would have to fetch them all, and
followers would have to verify old finalizations. There is also a trap: a faulty node can combine the seal of
H while no honest node has combined that of H-1, and an immediate switch would lose H-1 for good.

Executors archive everything anyway. So they sign the last result only after they have synced its parent,
which costs one seal round and one sync per change. Consensus nodes and holders can then erase the old epoch.
Measured: without that wait, 40 of 400 simulated seeds ended with heights that nobody could serve. With it,
none of the same 400 did. `TestMissingHandoverIsCaught` keeps that check.

## The seal key

A key per epoch would make a receipt depend on a chain of transitions, in both clients and in saved files. The
key is reshared instead, and the seal statement keeps epoch 0. The price is that n-f keys of any past consensus
set can forge seals. While documenting that, it turned out that deleting old shares is not enough: the
encryption key of the ceremony derives from the node key, so the public deals give a share back to whoever
has that key. Encryption keys that are used once would close this gap, and are not built.

`Standing.EndHeight` is encoded as a marked last element of `Voids`, and the decision's hash only for its kind.
The genesis block keeps its ID that way, so the SDK's verification, the test vectors and stored ledgers did
not change.

## Telling epochs apart

A vote of the old epoch fails verification in the new one, and roles ignore the sender of an invalid signature
until they restart. So messages must not cross. An epoch in the TLS handshake would redial tens of thousands
of connections and hide transitions from late nodes. Each message has the epoch as a suffix instead, omitted in
epoch 0. The supervisor adds an allocation and a map lookup per received message, and a closure per timer,
sync and job. `BenchmarkReceive` measures 325, 234 and 236 ns for one approval, against 169, 151 and 172 ns
without the supervisor.

Nodes switch a few message delays apart, and a lost first `Subscribe` or rejoin request waits 0.2 to 1 s for
its retry. Messages of the next epoch are therefore buffered. For the same reason a consensus node carries
over the fact that its disk is intact. Without that it would wait 3 s for a launch, or abstain for 18 views.

## Measurements

| Run | Result |
|---|---|
| Simulator, 80 to 120 ms round trip, no faults, 30 seeds | Longest gap between answers 0.7 to 1.2 s |
| `medium`, emulated 80 ms, 1,000 tx/s, `--work 100`, load average about 60, one run with two changes of one node per role | Longest gap 1.08 s, longest wait 2.3 s, median 0.65 s, 50,000 of 50,000 sealed, clean audit |
| Simulator with faults and Byzantine nodes, 2,000 seeds, about 11,000 changes | 3 failures, all of one cause |
| The same after the fix, 800 seeds, and 1,200 more in which a lag of 8 heights starts a snapshot | No failure |

The cause was a wrong guess: that a store of a later epoch than the node knows means corruption. It also
happens when `epochs/` is lost and `data/` is restored. The node now waits for the transitions.

The audit's comparison of voided sets with the chain needed an exception. Voids of the closing blocks are in the
sealed results but not in the ledger's blocks, so at the end of an epoch a result may void more than they show.

## A test that exceeded the fault bound

`TestReplaceNodeOfEachRoleAfterCeremony` once stopped sealing for good. It killed a second of four consensus nodes 0.6 s after
the epoch began. The joining node had entered the epoch 20 ms after the others, had not yet completed its rejoin, and so still
counted against f. The test now waits until that node is ready and 30 heights have passed, and then kills the same node.
