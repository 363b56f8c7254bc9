# A recovery did not resume sealing while an emptied node stayed down

**Found by** an independent model tester. Commit eabed06 has it too.

**Symptom.** Two of four consensus nodes lost `data/`, and one of them stayed down. The other restarted with `--intact-nodes 2`. Ordering resumed, but sealing waited until the absent node started.

**Cause.** An emptied node voted at the heights that it abstains from only once f+1 nodes claimed to abstain there. An absent node claims nothing, so one abstained, one was down, and no quorum was left.
The same happened at the last such heights if the running nodes abstained through different heights.

**Fix.** A count below a quorum states that more than f nodes lost their disks. A node with such a count recovers every height at which it abstains: it shares the draw, votes to keep the height,
and votes for its seal once it is kept. The intact nodes need no flag and no new rule. In a stall, they already join any vote to keep the lowest unsealed height, if they hold its approved result.

**Why that is safe.** [The argument of the recovery](../lost-disks.md#sealing-resumes-by-itself) does not use the number of claims.

- A void and a seal exclude each other because an abstaining node votes only at a kept or sealed height, and attests only after the intact nodes. Neither rule has changed.
- A keep still needs a quorum that holds the approved result. Any one node could already start that vote.
- The claims only limit when a lost disk renews the executors' attempts at that node (I9). That now needs f+1 claims or its own operator's statement of the same fact, and happens once per lost disk either way.
  No peer can cause it, and a wrong count costs only that renewal.

Rejected, by reasoning: letting the intact nodes join the keeps of all heights at once. One faulty node could then start them, and a keep that follows a void
at a lower height bars any further void there.

**Tests.** `system.TestProcedureResumesSealingWhileAnEmptiedNodeStaysDown` and `system.TestProcedureResumesSealingWithFEmptiedNodesDown`.

**Cost.** Nothing outside a recovery. With at most f claims, each recovered height waits 400 ms for the stall and then for a block. In 40 simulated runs the nodes were ready after 1 to 25 s.
