# Seals that no restored disk holds

## Problem

If every member is restored from a copy of one moment, no member can tell that from a crash, and the network sealed heights twice (I18). Two expected-failure
tests showed it, one for a plain start and one for `--intact-nodes` on volume snapshots of an ended epoch. The journal had called it undetectable. That is true only
of the members: gateways and archives have later seals, and a seal verifies in every epoch.

## Options (all reasoned)

| Question | Chosen | Rejected |
|---|---|---|
| Who reads the archive? | Executors and gateways, which have it already | Consensus nodes: new settings and credentials, and the default would protect nothing |
| How recent is it? | An object `head`, replaced each second. Without one, the last segment | Segments alone are up to 1,024 heights old. A write before each seal makes the bucket part of every receipt's wait |
| Who may replace `head`? | A node whose seal has a later time or descends from one in it. It keeps the seals of other ledgers | Any writer: a restored executor would erase the evidence. A greater height: a stopped clone's seal would stay for long. One object per node: a reader needs a listing |
| An unreadable archive | Its executor counts as silent, so the start waits beyond f | Ignoring it is unsafe. Waiting for each lets one faulty executor halt every start |
| How are gateways heard? | They send their seals while sealing stands still, and a start listens for 1.5 s | They are anonymous, so no list of them can be awaited: a listed one could halt a start by silence |
| A gateway in a later epoch | Its report has no epoch | An ordinary message would be buffered until the restored node reaches that epoch, which is never |
| When is a network running? | More than f peers have seen a block finalized since their rejoins | "A quorum has finished its rejoin": nodes that missed a gateway would pull in those that heard it, and a clone's seal would block the restart of two nodes beside running ones |
| Who overrules a seal? | A quorum of signatures by node keys | A local flag: the last node of a quorum follows the others, so 2 of 4 operators would decide |
| What does a rejection cover? | Named results, or with `--all` everything up to its time and during this start | Only results: a running clone always has another. Only everything: a clone's seal would mask a lost one of this network |

## The comparison

A starting node has not fetched the blocks that it lacks. It compares a seal with its own block and result at that height, with the executors' verified tip, and with the heights
that its peers claim. Times rise along a chain, which also exposes a clone's seal below the lowest or between two known blocks. After an ordinary crash f+1 executors have every sealed
block, so a gateway's seal is never beyond the chain for longer than they take to answer. A seal that passes forbids voids up to its height.

## A void below the seal

A model tester found this case. The copies have the sealed block, a later block that they lack voided a batch of an earlier height, and every witness stopped before a seal above the copies' tip.
The seal's header shows only its own voids. In 2 of 2 seeds the network resumed, found the batch, and sealed another result at the witness's height.

A witness now adds the seal of the highest result with a void between its block's `SealedHeight` and its own height. It also adds that result's ancestors, down to the lowest void within 256 heights.
The existing comparison checks each of them. Lower voids need no report: a node attests a void only within 256 heights above its own seal, so they were decided in earlier blocks.

| Rejected (all reasoned) | Why |
|---|---|
| Only the highest void | Voids need not be decided in order of height |
| A seal for each void, the first proposal | An anonymous report could cost hundreds of pairings. Parent IDs cost hashes. I also took `MaxVoids` for their bound, but seals free its entries in between |
| A second request with the node's voids | An archive cannot answer, and no start can wait for an anonymous gateway's reply |
| Waiting until executors have reproduced the result | Each start after a crash would depend on every unsealed batch |

The first version failed in 1 of 30 seeds. A node that was one block behind a peer accepted every seal up to that peer's height, without a look at its voids, as it always had.
A rejoin reply now has the voids and the `SealedHeight` of its tip, and the comparison uses them. They are unproven, like the height, so a faulty consensus node can still hide a restore.

A witness reads the blocks from its own disk, so one that has just taken a snapshot reports fewer voids.

## A clone's `head`

A model tester found that a clone that shares the archive replaced `head`, because its seals are later. The restored nodes resumed once the operators had rejected only the clone's seal.

`head` now lists up to 4 seals, the latest first. A writer removes only those that its `ancestry` store proves to be its ancestors, and the earliest if the list is full. It adds its own if it has removed one, or if its own is the latest.
A review reads the list up to the first seal that is on its chain and not rejected. The rest are earlier than that one, so none can be a lost descendant.

The first proposal copied a foreign `head` to `head-1` to `head-8`, and reported all of them. That takes 8 more reads, and a stopped clone's seal would have blocked every later start after an ordinary crash (reasoned).

Three limits remain (reasoned):

- A clone whose chain contains the original's last archived seal replaces it. Nothing in the seals tells that clone from the original.
- After that, the original enters the list again only with a seal that is later than the clone's entry. Adding lagging seals too would let the nodes of one ledger fill the list.
- Two writers can overwrite each other's update. The next update repairs that, a second later.

## Mistakes

The first inbox replaced a gateway's verified report by its next, unverified one. A node that checked in between saw no seal and resumed.
The test with a running clone passed with the 2 default seeds, and failed in at least 7 of 20. The verified report now counts until its successor has passed.

A model tester found four more:

- **The 1.5 s counted from the start of the process.** If the network came up later, or the process stalled, a gateway's next dial raced with those of the members. With packets dropped for the first 3 to 4 s,
  restored processes resumed beside a running gateway in 2 of 8 starts. The wait now begins once all but f executors have answered, and is 15 timers in a row, so a stall uses up one.
  Beginning it when everything else is complete would add it to the retries of the rejoin (reasoned).
- **An epoch change stopped a running network** if at most f of the next members had stayed, as in a growth from 4 to 13, and the archive was unreadable. The joiners took it for a start.
  A joiner whose process is older than the last block of the previous epoch now skips the review, because it can have forgotten no vote of the new one.
  Trusting more than f of the previous members was rejected: a quorum of joiners can seal without them.
- **A stale `head` hid later segments**, as in a store that refuses to replace an object. A process now reads the segment above the head once, and if that exists, the last one.
- **Gateways at 256 addresses filled the inbox for good**, each with one old seal, and an honest gateway's report was dropped. A full inbox now drops the earliest seal of the addresses with the most reports.
  My first fix ranked unverified reports in the same way, so forged later times would have displaced an honest one. Those now have a queue of their own, with one for each connected gateway, at most 512.
  A clone's later seals at 256 addresses can still displace it, but the start then waits for those.

## Cost

Measured on a shared machine, with 4 consensus nodes as processes that were all killed with every other node: ordering resumed after 1.78 to 1.81 s, against 0.34 to 0.84 s at d3b75baa
(8 restarts each, in alternating groups of 4, when the wait still began with the process). The difference is the wait for gateways, which a node beside more than f ordering peers skips.

Nothing is added to a transaction, and a gateway that sees seals sends nothing. A node with an archive reads and writes one object of about 200 bytes for each ledger per second, and verifies one seal if another node has
written it: 3.5 ms with a directory's syncs (`BenchmarkUpdateHead`). A consensus node looks for its operator's rejection twice per second.

The voids add a read of the block heads above the seal's `SealedHeight` to each write, after which the benchmark took 3.8 ms in one run. A gateway's report can now take 10 pairings instead of 2, and 256 KiB instead of 4 KiB.

## Clients

Both clients keep the seals of their most recently verified heights, 2,048 to 4,096 in Go and 4,096 in the SDK, and compare each new seal with that of its height. A fork fails every later call too.
Treating the second seal as one gateway's forgery would be wrong half of the time, because neither seal shows which ledger is the original.
