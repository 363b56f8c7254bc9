# A follower tells its chain from a clone's

## Problem

A clone of a network has all of its keys. A follower took the first block or seal with a valid signature. A model tester showed that one record of a clone,
from one faulty consensus node, stopped a gateway for the 5 simulated minutes of the test, also if the fork was earlier. A clone's higher tip became the follower's, and so the base of a snapshot.

## Decision

A follower keeps the IDs that it has adopted. It adopts a block or seal that extends them, or the node's committed seal, without a wait. Anything else is deferred until its gap is filled or f+1 consensus nodes name its ID.
If f+1 nodes contradict an adopted seal, the node discards its uncommitted records, and their sender can extend the chain no more in that epoch.

| Option | Fault |
|---|---|
| Wait for f+1 copies of every block and seal (reasoned) | A follower has 4 sources. With 100 consensus nodes it would need 34 copies, and wait for the slowest. |
| Compare only parents (reasoned) | A node that took the clone's child would refuse the original for good, and a node far behind would learn no tip. |
| Count statuses (reasoned) | Nodes send them at different heights. |
| Ask with `BlockRequest` and `SealRequest` (built) | A reply has up to 512 KiB, and waits behind the pushes of a saturated link. `TestLateSealRecordsAreNotRequestedRepeatedly` ended with 41 undelivered records, where it allows 2. |
| **Ask with `IDRequest`** (chosen) | Two small messages more in the protocol. That test passes. |

My first version rewound the window but not the evidence checker, so the gateway still stopped when the clone forked at its next height.
It also verified every repeat of a clone's record, which causes no ban. A test that repeats it each millisecond took 21 s, and 0.7 s once a sender's first deferred claim ended its checks for the tick.
A model tester then showed that a restarted node knew only the IDs of the epoch's start, so one faulty node could lead it along the clone's chain past its own height.
A claim that contradicts the committed seal now needs f+1 nodes too (`TestRestartedFollowerAboveTheForkDeliversNothingOfAClone`).

## Cost

A follower at the tip hashes each header that it receives, and sends nothing more: `TestFollowerAtTheTipSendsNoIDRequest` counts no request in 100 heights. A node that starts or is far behind
learns the tip one round trip later, and needs f+1 consensus nodes for that, where one was enough. It asks all of them at most once a second for blocks, and once for seals. CPU time was not measured.

## Limits

A node exactly at the fork, which includes one that replays through it, has two valid children. It takes the first. A seal is revoked while it is uncommitted, but a block has
already reached execution and the executor's copy of the chain (`TestFollowerAtTheForkDeliversNoBlockOfAClone`). With the clone's seal of an empty block, that executor commits it (from reading).
A long run of a clone's heights from the fork can also raise a gateway's ready height or start a snapshot before it is revoked (from reading).

Two further steps were reasoned and not built. Confirming each run of a replay by f+1 nodes would stop a node for good if fewer honest ones still hold those heights, so
a replay should trace headers back from the confirmed tip instead. At the tip, only a wait for f+1 nodes helps. It could be limited to the first block after a halt, because a clone takes time to start.

Collectors follow only statuses, at heights that do not link, and still take any valid tip.
