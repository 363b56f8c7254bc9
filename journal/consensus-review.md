# An independent reading of pipelined consensus and recovery

## Problem

Only their authors had read [pipelined votes](pipelined-votes.md), [delegation](central-leaders.md), the check of
[restored disks](restored-disks.md), the split of `Sealer`, and the bounds on blocks, archives and staged binaries. A second reader
checked them against I1-I20, and asked what f faulty nodes of a role can do. It found no violation of safety, two defects of
progress, and gaps in the simulator. Figures are virtual times of one seed, with 40 ms between nodes.

## f leaders could censor every batch

A faulty leader withheld its proposal from the next f honest leaders. The other nodes notarized it, found those votes overdue, and
skipped every view up to the next faulty leader. The limit of f skipped nodes did not help, because the set moved with the schedule.
With 21 faulty nodes of 64, a batch expired after 150 blocks and 43 s.

| Option | Status |
|---|---|
| Count a Finalize vote as timely too | Reasoned. The faulty nodes can also withhold their votes, and so the notarization. |
| Never skip a node twice in a row | Reasoned. Slow nodes would lead half of their turns without any attack. |
| A message that says "I lack the block" | Reasoned. A node with a congested link would send it too, and then lead. |
| **While a batch has waited two view timeouts, an overdue vote counts only against a node that has been silent as long** | Chosen. No other node can cause silence, and nothing changes while batches are ordered in time. |

Under the same attack, eight successive batches now waited 0.2 to 3.7 s.

## A late delegation evaded the leader's penalty

A failed delegated view suspends only delegations. A leader could delegate after the others had judged it, even to itself, and so fail every
turn without being skipped, or get an honest delegate suspended each time. With 5 such nodes of 16, 15 s had 97 blocks instead of 269.

A delegation that arrives within the lookahead is still followed, but the scheduled leader stays responsible. The same run has 270 blocks.
Ignoring it was only reasoned about: after a run of skipped views honest delegations are late too, and each would cost a timeout.

## The simulator

- No behaviour proposed a batch without a certificate, so nothing tested the threshold of f+1 attestations or the own vote for the parent.
  `consensus:uncertified`, a check of each finalized batch, and two planted bugs now do.
- A node never reports a finalized block that conflicts with its tip. With other draws of the behaviours, 1,000 seeds therefore showed the planted
  vote without nullifications only as stalls. The checker now counts Finalize votes, and reports the fork at seed 45.

## Judged sound, by reading

- The argument about endorsed blocks, derived again, and the bounds C+L+1 and C+2L+2 after a lost disk.
- I9: a share leaves only after the synced Finalize vote for that block, or its finalization. A prepared share stays in memory.
- Attesting votes are unverified, but the connection authenticates them, and the voter checks every rule except the certificates.
- A joiner's launch vote, the poll of the chain's copies, and at most f absent holders in a resharing.
- `Sealer` writes an attestation or a refutation before it votes, as before the split.
- Backfill replies, archive repair, uploads and the trial of a binary.

## Limits that remain (reasoned)

- A faulty leader can delay its view almost to the timeout, or make its successor's block an orphan, without a penalty from most nodes. Blocks that
  it gets abandoned spend the allowance of honest sources, whose executors then wait for finalizations.
- One faulty collector can keep a batch overdue. That suspends delegation, and now also the skipping of slow leaders that still send votes.
- A seal waits for the copies of its own block, and not of a later block that voided one of its batches. This matters only beyond f lost disks.
