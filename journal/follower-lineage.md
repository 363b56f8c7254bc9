# A follower tells its chain from a clone's

## Problem

A clone of a network has all of its keys. A follower took the first block or seal with a valid signature. A model tester showed that one record of a clone,
from one faulty consensus node, stopped a gateway for the 5 simulated minutes of the test, also if the fork was earlier. A clone's higher tip became the follower's, and so the base of a snapshot.

## Above the fork

A follower keeps the IDs that it has adopted. At first it adopted any block or seal that extended them, or the node's committed seal, without a wait. Anything else was deferred until its gap was filled or f+1 consensus nodes named its ID.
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
The rule below covers that case too (`TestRestartedFollowerAboveTheForkDeliversNothingOfAClone`).

## At the fork

A node at the fork, which includes one that replays through it, has two valid children, and took the first. Collectors followed statuses that did not link, and took any valid tip.

A clone is copied after the last common block, and takes time to start. One source therefore suffices only for the descendants of a *live* block or result, whose time is within 5 s plus
a block interval of the node's clock. Everything else needs f+1 names, once for each reply of a replay. That replaced the comparison with the committed seal.

| Option | Result |
|---|---|
| f+1 nodes push each ID (reasoned) | It needs no clock. With 64 nodes in three sites, the 22nd name crosses a site, and each follower gets at least 43 more messages per block and seal. |
| Measure the time since the parent's arrival (reasoned) | Faulty sources could deliver old blocks at a steady pace, so a node far behind would count as live. |
| Trace a replay back from the confirmed tip (reasoned) | Each reply is fetched twice. It helps only if at most f consensus nodes still hold a height, and a replica then already traces headers and takes the blocks from executors. |
| Revoke on a contradiction (kept for seals) | It comes too late for a receipt. It remains as a defence against a live clone. |
| A collector confirms each tip (reasoned) | 280 collectors would exchange 36,000 messages per second with 64 consensus nodes. |
| **A status carries the headers since the previous one** (chosen) | A collector links its tips with one hash per block, and no more messages or pairings. It takes no seal any more, because the tip has the sealed height. |

Queries were limited to one per second, so a clone's height that nobody answered would have delayed each reply of a replay. Each height now has its own query, and each sender a limit.
`TestFollowerOfOldBlocksWaitsOneRoundTrip` then showed that a faulty node could start a query before any honest node had the height, which left the genuine block to wait for a backoff. A new claim now repeats the query.
The query also runs during the signature check, instead of after it.

## Cost

`TestFollowerAtTheTipSendsNoIDRequest` counts no request in 200 heights, with or without blocks. After a start, a halt or a gap, a follower waits one round trip to f+1 consensus nodes.
So does each seal that arrives more than 5 s after its block, and each block at a node whose clock is that wrong. CPU time was not measured.

A model tester showed that this held only while a round trip was shorter than a block interval. A height above a pending one counted as above a gap, and got its query at the next tick.
With a round trip of 80 ms, a follower trailed by up to 25 heights. Such a height now waits for the gap only if it is live itself, and the follower trails by 2.
In [the model](drop-day-model.md) on H at 6,000 tx/s, with no block live at any follower, most transactions were refused before. Now none is, and the median wait is 645 ms, against 347 ms with live blocks. Each is one run.

## Limits

A clone that signs while the last common block is live is indistinguishable from the original without a wait. It is a running copy of a quorum's keys, and remains a known issue.
A follower takes no block or seal that is not live and that at most f running consensus nodes hold.

## Consensus nodes

A model tester showed that the f+1 names were weaker than I had assumed, because consensus nodes took any valid certificate from one peer. In the simulator, one node with a clone's disk and the production code halted
a network of 7 in each of 9 runs in which the clone had the later view. With 4 nodes, it led a lagging one onto the clone's chain, and a gateway then served the clone's seal.

A node now uses a certificate that it has not aggregated only once f+1 nodes *support* its ballot: they have cast it, hold its certificate, or have a finalized chain that implies it.
Only the chosen option was built.

| Option | Fault |
|---|---|
| Take a certificate only near the view that f+1 peers claim | A clone has one for almost every view. |
| A follower waits for a quorum of names | Consensus nodes still stop, and a gateway could not start while more than f nodes are down. |
| f+1 nodes must hold the certificate | Faulty voters can give one to a single honest node. The others need it to leave the view, or to vote for that node's proposal. |
| A rejoin takes the (f+1)th highest certificate | The abstention bound needs the highest, which one honest responder may hold alone. |
| **f+1 nodes must support the ballot** (chosen) | It passes a ballot that both ledgers have cast. |

**Safety.** One of f+1 supporters is honest. By induction on the time of each support, an honest node of this ledger has cast the ballot, or has finalized its block or a later one that skips its view.
A block that only the clone has proposed therefore gets no certificate here, and enters no honest chain. A seal must name the block of the node's own chain, so no honest node names a seal of such a block either.
The rule only delays certificates, which the safety proof of Simplex allows.

**Liveness.** A genuine certificate has f+1 honest signers. Each supports it until a finalization closes its view, and that finalization then replaces it. The highest one has signers that have closed no later view.
The voters of a notarized block hold its ancestors, so f+1 of them support a run of old blocks by its height.

A model tester found two gaps in that argument, both in the simulator:

- **Deleted blocks.** With one of 4 nodes down, one peer had deleted the next blocks of a returning node and the other had not. Neither the skip nor the run had f+1 witnesses, and ordering stopped.
  One claim now suffices for blocks that the highest finalized block proves to be beyond the retention. Deleting after each seal too would only have narrowed the case (reasoned).
- **Long round trips.** A waiting reply was replaced after three later ones, or 1.5 s. Under load, a node with round trips of about 2 to 4 s did not rejoin in 30 s, against 4 to 6 s without the rule.
  The oldest reply is now replaced at doubling intervals, and the node rejoins in 7 to 13 s, or 10 to 18 s with the later rule of live votes. Each case had one run.

**Rejoin.** A reply counts as a whole, once its new certificates are confirmed. The proof still gets complete replies, and a node with a clone's disk is merely silent.
The executors' highest finalization is adopted only if the copies are needed, and needs the same support. Restored nodes have forgotten their votes, so one certificate may be the only proof of a restore (I18).
One sender therefore suffices, until the node is ready, with `--intact-nodes` or when more than f other nodes say that they are starting. Faulty nodes alone cannot reach that count.

**Cost.** The normal path aggregates its own certificates, and sends no more messages. Each seal costs one more hash. A rejoin and each fetched run take one more round trip, with a small request to every peer.
A fetched certificate needs none if f+1 of its votes have arrived. None of that was timed.

That left ballots that both ledgers had cast, and seals of a common block. [clone-proof-votes](clone-proof-votes.md) continues from there.
