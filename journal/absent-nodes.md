# Joiners, down nodes and readiness

## Problem

Four reproductions at ccfd265, each with 4 consensus nodes:

1. A joiner that started a second after its epoch could not tell that from a lost disk, and abstained. One crash then halted sealing,
   and `status` blamed the verifiers, because the nodes had shared the draw.
2. One down node blocked the resharing, and a proposal that replaced it too was refused.
3. `/readyz` answered 200 while a peer was down, and nothing named that peer.
4. It also answered 200 on a node whose clock was 30 s slow, which votes for no block.

All options below were reasoned. The chosen ones are tested on real processes.

## A joiner's first start

| Option | Verdict |
|---|---|
| `join` marks the disk as intact | An operator who runs `join` again after a lost disk would forge the mark. |
| Delay the epoch until joiners run | One joiner could stop the network. |
| **The launch vote decides** | Chosen. q-1 nodes store that vote before the node signs any other. If q-1 nodes that have kept their disks in this epoch hold no vote of it, it has signed nothing. |

The two sets share at least f nodes, so this is exact if a joiner's lost disk is one of at most f faults. An older member with an empty disk
is safe even beside f Byzantine nodes, because it always abstains. The rule is therefore limited to the joiners of the current epoch.
Consensus nodes begin an epoch without data, so a change may now replace all but f+1 of them.

## A holder that is down

[resharing.md](resharing.md) rejected a flag, because an operator cannot know whether a dealer is faulty. But that is not what the
operator must know. A holder that is really down counts against f like any other, and then at most f holders are absent or lie,
which leaves the threshold. The danger was a timeout that takes a slow, honest holder for a dead one.

| Option | Verdict |
|---|---|
| Give the joiner the leaving node's share | Only the joiner would confirm, but the leaving node would keep a valid share. |
| Name the absent nodes in the change | Released clients reject an unknown field, and a blocked proposal would need a new one. |
| **`approve --absent NAME`** | Chosen. Each operator states it for its own vote, so a quorum has stated it. |

## Who is absent

| Role | Signal at a consensus node | Why not another |
|---|---|---|
| consensus | The link, and a heartbeat that says whether the peer votes | A distant node skips votes that are no longer needed. A probe is answered by a node that abstains. |
| executor | The link, and its sync notices | |
| collector, verifier | 16 queries per check, in turn: 160 per second in the reference network | Permanent links would number 53,000. Demotion also covers slow verifiers, and changes within a second. |

Other members take the majority of three consensus nodes, and ask again for each `/readyz`. Gateways ask all.

Readiness fails at f absent nodes, and not where sealing would really stop, which for verifiers is much later: beyond f the guarantees end.
A node does not count itself, so it is ready before the others have noticed its return. `/servingz` keeps the earlier meaning, less
the stalls. A gateway has no fault bound, so its `/readyz` still suits a load balancer.

**Wrong guess:** that a stall should name every node that does not vote. After a restore all nodes wait for one that is down, and the
diagnosis named 4 of 4. Only a node that votes itself now adds those that do not.
