# Restored disks, and a seal that only a client holds

## Problem

Two reproductions on real processes reverted a receipt at ccfd265 (I18).

1. `--intact-nodes 1`, followed to the letter. The intact node was one block behind a receipt. The manual's check compared it with
   the replicas, which sync a seal about 200 ms after its receipt has left.
2. Two of 4 consensus nodes and 2 of 4 executors were restored, a third consensus node had been down since the backup, and the fourth
   was offline. The three accepted each other's disks and sealed 14 heights twice.

With all executors intact, or with every `sealing` store rolled back, sealing halted for good instead.

A node cannot see that its whole disk was restored, so any start may follow a rollback. The evidence must come from other nodes. It
must also cost no liveness: after a power loss of every node, f of each role may stay down.

## Options (reasoned, unless a figure is given)

| Option | Verdict |
|---|---|
| After a stop of all nodes, wait for every consensus node | One dead or Byzantine node then turns each power loss into a halt. |
| Recognize a copy by inode numbers or by its age | A snapshot keeps its inodes, and an age would let a clock decide safety (I2). |
| Ask the executors which results they have signed | The first plan, since f+1 have synced a signature of every sealed result. But executors sign a block before its finalization, and even before any consensus node has synced it. Under load every crash leaves such signatures, which nothing tells from those of a sealed block. A check would always wait, and a faulty source can forge such a block. |
| Finalize those signed blocks again | A block names its view, and its batch certificates are gone. Two candidates of one height can both have f+1 signatures. |
| Executors sync the draw before they push chunks | Exact only for blocks with chunks, and a sync on the critical path. |
| Executors sync finalized blocks, and nothing waits for that | Usually enough, but a race. In the simulator, 8 of 20 seeds forked or halted when finalizations reached the executors late. |
| **The same, and a seal is combined only after f+1 executors report the sync** | Chosen. The evidence is a finalization, which nobody can forge or misread, and the blocks come with it. |
| Hold back the seal vote instead of the combination | It also stops a Byzantine combiner. But it has one message delay less slack, and each executor would notify 64 nodes instead of 9. [Chosen later](bugs/restored-disks-seal-an-empty-height-twice.md). |

## The rule

- A node is *current* once its process has finished a rejoin. A rejoin with q-1 current responders needs nothing else. That is every
  ordinary restart and every change of epoch, so these wait for no executor and no dead node.
- Any other rejoin also needs the highest finalization of all but f executors and of f+1 collectors, at most 16. A consensus
  responder must have a certificate of that view or a later one, or the node waits and names the height.
- The node adopts the executors' finalization. If it or a collector's has a signature that the disk lacks, the disk counts as empty.
- With `--intact-nodes`, the executors' finalization needs no responder, and the blocks come from the executors. With a count of at
  most f, every executor must answer. The node still waits if anybody proves a seal above the available blocks.

## Argument

Let S be a seal of block B that an honest node combined. A node that adopts a finalization of B or of a descendant votes in no view up to
B's, and only for descendants of B. The result of B is then unique by I8 or I9, unless a void changes its input (see the limits).

**Current responders.** S had q votes, so one voter is the node itself or among any q-1 responders, and with f >= 1 one is among the responders. It voted in
its present process, and holds a certificate of B's view or a later one, or it voted earlier, and its own rejoin covered S. By
induction the reply covers S.

**Executors.** f+1 synced a finalization of B or a descendant before S existed, and any n-f include one of them. If no executor lies or was
restored, the node adopts it. When all executors answer, f of them may lie or be restored.

**Collectors** are for the case in which the responding executors were restored too. Their finalization is up to a second old and
comes without blocks, so it is never adopted. It only makes nodes wait, if it proves a seal above the executors' blocks.

**No liveness is lost within the fault bounds.** A finalization has q signers, each of which synced the notarization first. Any q
informed nodes include an honest one of them, so the required certificate exists, whatever a faulty executor or collector presents.

**Limits.**

- If every responder of every role was restored, the state equals a crash at the time of the backup. No rule can tell the two apart
  and still resume without f nodes. A snapshot of a process's memory is not detected either.
- Beyond f lost disks, a Byzantine consensus node can claim to be current.
- A restored node may have forgotten a seal vote for a block that it still has. It attests no missing batch up to the highest seal in the
  chain or in a reply. A void above that would also need the batch to be lost by all of its f+2 executors.

**Wrong guess:** that the own signature in a finalization suffices to detect a rollback. Executors hold different certificates of one
block, so each restored node can be missing from the one that it sees. A run of the promise check had such a node. Hence the
comparison of views.

## The halts

| Case | Now |
|---|---|
| Executors intact, more than f consensus nodes restored | They order nothing, and `--intact-nodes` resumes. |
| No intact consensus node, or every `chain` store rolled back | `--intact-nodes 0` resumes. Blocks that f+1 executors lack are skipped, if they are 300 heights below the seal. |
| Every `sealing` store rolled back | The nodes fetch the records from the executors' archives. |
| The chain records a seal whose record is on no disk | After 2 to 4 s, executors sign that height again, and it is verified and sealed again. |

The last row was a surprise, in 1 of the first 20 seeds. Syncing the records with the blocks would only have narrowed that window.
Resuming ordering without the flag was rejected again: it can replace finalized blocks that running nodes hold in memory.

## Cost

The notice needs a finalization, a sync and two message delays. The seal of a block with chunks needs the draw and four more. In the model of
the drop day, which is a hypothesis and not a measurement of machines, with and without the copy and the wait:

| p50 / p99 of the wait in ms, seeds 1 to 3 | Without | With |
|---|---|---|
| R, three sites, 2,000 tx/s | 400 / 513, 388 / 462, 393 / 477 | 398 / 521, 387 / 465, 395 / 476 |
| W, six regions, 2,000 tx/s | 641 / 740, 637 / 757, 636 / 736 | 639 / 740, 640 / 742, 638 / 729 |

With a quarter of network A silent, the mean from approval to seal, which is the only stage that can wait, was 73 and 71 ms without and
72 and 77 ms with it (seeds 1 and 2). The p99 of the whole wait was 1,255 and 1,369 ms without, and 1,131 and 1,619 ms with it. That difference
lay between the draw and the approval, where the verifiers are saturated, and two seeds do not show whether it is noise.

Each executor makes one more sync and sends about 9 small messages per block, and each collector one sync per second.
