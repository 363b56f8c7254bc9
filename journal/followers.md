# Gateways that follow gateways

## Problem

A sale brings ten reads for each purchase, so it needs many gateways. Each took one of the executors' 120 streams, four subscriptions of
consensus nodes, and a connection to each of 354 members, of which a member admits 512. The members' load grew with the readers.

## Options

| Option | Result |
|---|---|
| Follow the public `StreamBlocks` | Reasoned. It sends a block only after its commit, and has no finalized blocks, snapshots or time proofs. A second catch-up would have been needed. |
| An `Env` that presents an upstream as every consensus node and executor | Reasoned. It needs no other change, but one gateway would then count as f+1 nodes, which breaks the checks for clones and old receipts. |
| Discovery through the members | Reasoned. Gateways are anonymous, so any attacker could become everybody's upstream. Operators list theirs. |
| **The members' own messages, from listed gateways** (chosen) | Packages `follower`, `fetch` and `replica` verify them as before. Only the choice of sources is new. |

These parts needed a decision. All were reasoned, and then tested in the simulator.

- **When to return to the members.** The age of the last seal alone would send 600 followers to the members in each overload or halt. A follower asks one
  random consensus node for the ID of a height 12 above its own instead. That takes no subscription, and only a node that has the height replies.
- **Cycles.** With the rule "drop an upstream whose path contains me", all gateways of a cycle leave and return together. Only the lowest ID leaves.
- **Copies (I15, I17).** A gateway asked every executor each second which heights it holds, before it pruned or was ready. An upstream's word would have weakened both
  invariants, and a slower poll the first. Executors now sign the claim, and upstreams pass it on. Its last height dates it without a clock.
- **Seals follow parts.** An upstream sends a seal only once it has the block, on the same connection as the parts. A follower then never asks for a part that its upstream lacks.
- **Time proofs.** A path from a follower's tree into its upstream's is not a path that installed clients accept, so a follower passes on each challenge.
- **Submissions** go to the collectors directly, because credit belongs to a gateway. A follower connects to them only while it has submissions, and for a minute after.

## Measurements

23 members on one busy machine, with 1,000 tx/s through one gateway, for 10 s, **once each**. Counts are sums over the role, per second.

| Gateways | Executors: MB, messages sent | Consensus nodes: MB, messages sent |
|---|---|---|
| 2 | 3.51, 1,763 | 1.20, 2,394 |
| 20 | 10.41, 2,182 | 3.21, 5,306 |
| 2, and 18 followers in two levels | 3.51, 1,764 | 1.21, 2,398 |

The executors used 1.6 to 1.7 cores in all three runs, so at this rate CPU time shows nothing. 600 gateways were not run.

In the simulator, with 20 to 25 ms between any two nodes, each level adds that delay once. With two upstreams, one that is silent, withholds, delays or forges
costs no measurable time. With only that one, the worst height was 0.9 s late after silence and 2.4 to 2.7 s after the others. It is ejected for 4 s, doubling to 256 s.

## What still grows with the followers

- A start, or a gap in the seals, asks every consensus node. No gateway can vouch that a seal is no clone's.
- Each follower sends one query for the outage diagnosis every 5 s, and reports its seal while sealing stands still (I18).
- A client's request for the data of a chunk, or for the seal of a pruned height, goes to the executors.
- After 20 s of a halt no upstream is current, so all followers try the members, whose limits then apply.
