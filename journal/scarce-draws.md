# A draw budget in the chain

## Problem

[The earlier bound](draw-budget.md) was a counter in each node's memory. A restart or an epoch reset it, and it regained an attempt every 256 blocks,
so colluding executors had 12 million draws a year. The target was 1,000 for each grant of the operators, with no way for others to exhaust the honest executors' part.

No node can tell honest executors behind a partition from colluders that withhold their chunks. If a void may supersede a draw, a partition can therefore spend any budget.
What runs out must be something that progress does not need. Within the fault bound, that is the void: two honest executors hold each ordered batch.

## Options

| Option | Verdict |
|---|---|
| Store each node's counters | Reasoned only. A new or emptied node has none, and a partition exhausts the honest executors. |
| A draw share and a void attestation exclude each other | Reasoned only. A split then needs a keep without approvals, which can make a lost batch permanent. |
| Near exhaustion, draw only on sealed parents | Reasoned only. Each void still costs 3 draws, and a partition could leave the network at one height per seal latency. |
| Charge each void its worst case in the chain | Reasoned only. Three lost batches would spend the budget, although nobody had signed above them. |
| The same, and a quorum lowers the charge afterwards | Chosen. A node that has finalized the void shares no superseded result again, so its vote needs no lock. |

## What the proof found

The proof is in the comment of package `safety`. Writing it first showed three gaps that had nothing to do with the counter:

- **Draws that end in a conviction count too.** At 256 heights above the seal, they alone allow 1,250. Nodes now draw 64 heights ahead, which is 3.2 s at 20 blocks a second.
  A void's highest charge falls from 768 to 192 with it.
- **A conviction can be late, or lost after an epoch's last block.** A node now excludes the signers as soon as it has the seal, and keeps that in later epochs.
- **The next epoch never sees the blocks after the last one,** which may decide voids. Each of those now voids one more index of the empty last block, so the last seal counts them.

## A wrong guess

Settlements were expected to keep `TestUnservedBatchIsVoidedAndExecutesOnce` within the budget. There, 3 of 4 executors withhold data and sign above each of 14 to 29 voids.
It stalled in 4 of 9 runs, because each void superseded the draws of all newer heights. After a void, a node now holds the draws at and above a batch that it
searches for or has attested, except at the lowest unsealed height. Six runs then spent 42 to 66 draws and took 58 to 66 s. Four runs without any budget took 100 to 108 s, on the same busy machine.

## Measured

In the simulator, with 10 executors of which 4 sign a wrong result for each of 66 heights, and a restart of all consensus nodes after each void:
130 of 264 wrong results were drawn, and the fourth void was refused at 576 charged draws. The backlog was then sealed, and the 4 were convicted.
With all roles, a restart, a restored disk and two epochs, 3 voids superseded 105 and 110 draws in two seeds. A lost batch was settled to 0.

Until the first void or renewal, a block has no further byte and the nodes send no further message.

20 security bits save a quarter of the verifiers' CPU time, at load averages of 110 to 280:

| | 30 bits | 20 bits |
|---|---|---|
| Probability that all executors seal a wrong result, for each draw budget of the reference network | 9.32e-7 | 9.54e-4, or 1 in 1,048 |
| Approvals of the first stage, of 546 verifiers | 19 | 13 |
| Measured checks of a transaction, by 76 verifiers, spare ones included | 17.2 to 18.1 | 13.9 to 16.1 |
| Measured CPU time of a transaction in the verifiers | 5.2 to 5.7 ms | 4.0 to 4.4 ms |
| The same in all roles | 10.5 to 11.4 ms | 9.7 to 10.8 ms |

The measurements are three alternating runs of `RATE=600 bench/costs.sh REMINT --security-bits N`, on 32 cores with other heavy load.
One run at 30 bits refused 11% of its transactions, which lowers its figures.
Runs at the script's default rate refused up to 82% of their transactions under that load, and were discarded.

## A model tester's check

The three lemmas agree with the code under their assumptions, and every number of the table was recomputed. These attempts to break them failed, all by reading:

- A settlement cannot be replayed at the same height of the next epoch, because its statement has the epoch.
- A power loss cannot undo a block after its settlement vote, because a node signs only once its tip has reached the highest notarized view.
- A restart can replace a result's stored signers, but the stored sets stay disjoint.
- A correct parent has no second encoding, because a verifier rejects a padded proof.

**The target is missed where Lemma 3 stops.** A node that misses a seal, or loses its disk, learns no exclusion. A test shows that for an epoch change, skipped records and an empty disk.
Convictions do not cover it, because the executors can show each node other signers, so that none gets f+1 votes. Reasoned only: the executors get two wrong results and the right one drawn at each of an
epoch's last 64 heights, and the faulty combiners deliver only the transition. That is 128 draws for each epoch, so the third change passes one in a million.
Excluding at the seal vote would not close it, since f honest nodes need not vote, and a draw then needs only one other.
A node would have to compare its stored attempts with the next epoch's accumulator, and a lost disk needs the conviction of every drawn wrong result.

**The heights outran their draws.** With a block every 3 ms, the scripted chain's lag stayed at 127 heights under rules 5, and grew by 276 in each 500 blocks under rules 6.
A leader whose block could have no draw now waits for a seal, for at most the idle interval. With all roles, an interval of 4 ms and verifiers 700 ms away,
the largest lag in 15 s fell from 143 heights to 64. The idle blocks alone still outrun a seal that takes over 16 s.

**A partition can spend the budget, but that stops no seal.** With an exhausted budget and 60 attested heights, the keeps took 36.6 s, one stall timeout each.
Keeping several heights at once was rejected by reasoning: after a void below them, their batches could never be voided.

## Missed seals

| Option | Verdict |
|---|---|
| Charge each epoch's end to the budget | Reasoned only. A node can be further behind than the heights that the chain has left unsealed, and honest changes would spend the budget. |
| Exclude every executor of an unconfirmed attempt | Reasoned only. An ordinary change of epoch would exclude the honest ones. |
| Compare the attempts with the accumulator | Reasoned only. It omits an epoch's last heights, and colluders could withhold the proofs. |
| Keep the attempts, and count their heights against the 64 | Chosen. The node traces the results from its own seal by parent IDs. Colluders that withhold them keep only the heights that they have not used, so Lemma 3 needs no delivery. |

Joining a conviction now excludes too, so a node with a new disk learns each exclusion that f+1 others have. One that only its old disk had is lost: the other nodes and the empty disk are as in a run
without that wrong result. That allowed 7.3 draws for each disk, until the clearance below. If no node has the headers of 64 missed heights any more, that node shares no draw until its `data/` is emptied.

## Lost disks

The expected-failure test demanded that an emptied node exclude the signers of a wrong result that only it had shared. **No protocol passes that test without a round trip before each share.** Take a second run in which
those two executors are honest and slow, and the other two fail after the seal. The empty disk and all messages to it are the same in both runs, and progress needs its shares for those two in the second.
But a result that one node has shared has no draw, so the test asked for more than the bound needs. A drawn result has at least f other honest witnesses.

| Option | Verdict |
|---|---|
| A quorum stores each attempt before its share leaves | Reasoned only. It adds a round trip to every height. |
| Witnesses publish the signatures, and share nothing until the conviction | Reasoned only. It would convict in every case, but the proofs must stay verifiable through epochs and retention. |
| An emptied node copies the exclusions of its peers | Reasoned only. Without proofs, one faulty peer excludes the honest executors. |
| An emptied node shares nothing until q-1 others have no unconvicted wrong result | Chosen. It adds four fields to a message that only stalled and emptied nodes send. |

A disk's attempts now return only if they led to no draw, or after the conviction of f+1 further executors. Counting by slots also lowers Lemma 3 from 312 to 250 draws, so any number of losses allows 375, and the total is 1,063, or 9.9e-7.
With 3, 6 or 9 executors it is up to 1,455. The proof is Lemma 4. Within the fault bound no wrong result has a share, so every honest node reports at once, and the clearance
takes one round trip after the abstention's last seal. False reports gain nothing while the faulty and the emptied nodes are at most f, because an honest witness is then among any q-1.

Two costs remain. If colluders show each witness other signers, nobody is convicted, and an emptied node stays unready until the operators begin an epoch without them.
A new epoch waives the clearance as it does for a joiner, because asking a quorum there would delay the first draw of every epoch.

A model tester confirmed Lemma 4 for a fixed committee, and **refuted its 9 draws for a joiner.** The joiner reports no wrong result in place of the witness that has left, so an emptied node is cleared without
a conviction, and then clears the next. `TestJoinerClearsNoLostDiskOfAnEarlierWrongResult` shows the first step. The limit of 250 draws is only reasoned, as are the rejected fixes but the last:

| Option | Why not |
|---|---|
| A joiner reports only after its own clearance | More than f joiners that wait for it would never get one, and then no emptied node would. |
| A witness votes to end an epoch only if its unconvicted signers leave | Those are f+1 executors, and a change removes at most f. |
| Only the reports of the earlier epoch's members count | A change may keep as few as f+1 of them, and an honest witness is certain only among 2f reports. |
| An epoch ends with a quorum's reports, which its joiners inherit | Waiting for q clear reports blocks the change that would remove the colluders. If any q reports suffice, one faulty node denies the clearance. |
| A clearance takes q reports instead of q-1 | Run once. It passes that test, but covers only one joiner. Sealing then stalls in `TestLostDiskAbstains`, where another node crashes before it has reported, and a clearance after a conviction fails too. |

By reasoning, no count of reports closes the gap. With 7 nodes and 5 witnesses, let one witness be emptied, two be replaced, one be faulty and one be slow. The emptied node then receives the same 5 reports
as in a run without a wrong result in which the slow node has crashed. That run is within the fault bound, so it must end in a clearance.
A fix needs evidence instead: each witness would store the executors' signatures, which `AttemptRecord` omits, and publish them before it leaves, so that any node can vote for the conviction. That is not built.
By reasoning, it would narrow the gap but not close it. A witness learns that a result is wrong only from the seal, and for an epoch's last 64 heights that can come after the vote that lets it leave.
Colluders can delay their wrong results until then. It also needs a new peer protocol, and a joiner could check the evidence only with result headers that the executors can withhold.
