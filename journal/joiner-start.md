# A change waits for its joiners

## Problem

After [absent-nodes](absent-nodes.md), a late joiner voted at once. But until it started, it was one of the next epoch's f faults, and with 4
consensus nodes one crash halted ordering. The procedure itself caused that state: `membership join` ran the node up to the start of its role,
confirmed the new share, and exited just as the epoch began.

## Options (reasoned; the last was built)

| Option | Verdict |
|---|---|
| Hold the new epoch until joiners run | The old epoch has ended by then, so one joiner could stop the network. |
| Let the leaving node vote until the joiner does | Quorums of two sets in one epoch, and a leaving node with a valid share. |
| A flag in the confirmation that says which command sent it | A message change, after which the wait in `join` has no purpose. |
| `join` continues as the node | It would lack the node's flags and its service manager, so operators would restart it anyway. |
| **`join` only installs files, as for the other roles** | Chosen. It deletes code. The confirmation then comes from `remint node`. |

## Safety

No rule of ordering, sealing or resharing changes, and no message. An honest node votes for a change only if every holder that its operator
has not declared absent has confirmed, and `--absent` accepts only current members. The change removes one source of confirmations, so every
execution after it was possible before: it equals one in which the operator interrupts `join` and starts the node, which the manual allowed.

A joiner that never starts withholds the votes for the change and nothing else. The current epoch continues with the leaving node, `show`
lists the joiner's address, and the operators can approve another proposal. No timeout decides anything (I2).

A quorum of votes includes an honest node that heard the joiner's running process within the 10 s before its vote. So a joiner that is
missing in its epoch has crashed or is faulty, and counts against f like any other node. One that is merely slow is covered by the launch vote.

## Tests

| Test | Shows |
|---|---|
| `TestReplacementsWhileOneConsensusNodeIsDown`, `TestPromiseAbsentNodes` | On real processes, `join` returns, a quorum approves, one node crashes, and sealing continues before and after the joiner starts. They replace a check that required the halt. |
| `membership.TestChangeWaitsUntilTheJoinerRuns` | In the simulator, nobody votes for a joiner that has not started, or that has confirmed and stopped. |
| `system.TestReplacementToleratesFCrashesAtAnyTime` | In the simulator, f of 4 or 7 nodes crash at random times around the switch. 40 seeds passed. |

The two simulator tests keep the premises of the argument. They do not involve the command, so only the first row detects a return of the defect.

Joiners of the other roles still count against f. So does a consensus joiner whose binary lacks a version that the same change activates, because joiners do not report theirs.

## A second reading

A reader who had not written 09bcae1 found no defect in it. A confirmation arrives on the joiner's authenticated connection, so f faulty members
can neither forge it nor supply a quorum of votes.

The replaced assertion required a halt, and that `status` names two missing nodes. The new one requires sealing at the same point and no vote,
which is stricter. `TestOutageNamesItsStageAndOperators` still checks the names. That a joiner votes at once if it starts after its epoch has begun
is now checked only in the simulator, by `system.TestLateJoinerDoesNotCountAgainstF`.
