# Promise checks

## After the changes for speed

A driver, written separately from the code, ran 12 scenarios on real processes and checked the clients' records against 17
promises of the README, the guarantees and the API, with `check`, `audit`, each gateway's export and a client that reads
after each receipt. The faults were kills and pauses of each role, all nodes at once, old and empty disks, a gateway or all
nodes killed at a receipt, failed forwarding workers, overload, Byzantine nodes of each role, and a ledger of beb5572. Two
scenarios had the medium size, and most had workers and an emulated round trip of 80 ms. Partitions, the loss of unsynced
writes and changes of members were not part of it.

| Defect | Fix | Test |
|---|---|---|
| A gateway that was killed at a receipt became ready at the first seal that a source reported. After a restart of all nodes with one lagging consensus node, it answered from 1 or 2 heights below its receipt in 2 of 4 trials. The Go client compares heights, and was not affected. | It waits for a sealed block from after its start, so it stays unready if it restarts while sealing is halted. | `TestRestartedGatewayIsNotReadyBelowItsReceipt` |
| `TestPlantedBugIsCaught` failed, because two mutations named a file from which their code had moved. | The new file name. | The same |

Syncing the height before each receipt was only reasoned about: it adds a sync to every wait, and does not cover an old disk.

Two full runs after the fix had 343,536 receipts, 67,631 refusals and 52 kills at a receipt, and no lost receipt, wrong read,
double execution or halt. In the second, one refused transaction executed. Its code was `cannot_pay_fee`, which the lying
gateway puts in place of a receipt, and the client accepts one gateway's refusal while the others are unavailable. The
guarantee assumes honest refusals, so the check was too strict, and now exempts that code where a gateway lies.

That exemption hid a defect of the client: `TestMediumByzantineNodesInEveryRole` then failed once, with 6 executed transactions
refused as `cannot_pay_fee`. Unreadiness, the first guess, was not the cause: reads were answered within 6 ms, during 5 s without a
seal. The history has only final answers, so it is inferred that the honest gateway said `overloaded` before the liar ordered them.
The client counted any two refusals as unanimous. Now only a permanent refusal confirms another, with a timeout of 10 s if the other
gateways are unavailable. A false `overloaded` remains possible: a proven read cannot show that a transaction is not pending.

## Before the release

A second driver, again written separately from the code, adds partitions and changes of members. It uses only the binary and
the HTTP API. Each scenario has 25 to 42 processes under `remint load`, mostly at 200 tx/s with skewed keys and up to 3 copies.
Direct clients sign their own transactions, valid and invalid, look up each receipt at once, resubmit to another gateway, read
past heights, and resume the event stream on a random gateway. The driver replays the export through its own model of the
marketplace, and then runs `check`, `audit` and `wallet verify`.

| Source | Promises checked |
|---|---|
| Brief | Receipts are final. All gateways have one order, and no height has two results. A transaction executes at most once. A read at a sealed height gives that height's state. |
| Guarantees | Outcomes equal sequential execution, and funds are conserved. Only signed, valid transactions execute. Resubmission returns the first outcome. Reads reflect the client's receipts. A refusal ordered nothing. The window holds, and overload is refused during a halt. Nothing seals without a quorum. Liars are convicted and honest nodes are not. Sealing continues with f faults per role. Nodes return from crashes and old or empty disks. Malformed bytes crash no node. |
| API | No lookup is below its gateway's receipts, also after a restart. A dependent transaction is not refused permanently. Events have no gap or repeat. List rows hold at their height. Oversized requests are rejected. |
| Membership, operations | Only a quorum ends an epoch. Late nodes catch up. Old receipts verify from the genesis file. Different protocol versions refuse each other. |

| Scenarios | Faults |
|---|---|
| 5 | Kills and pauses of f nodes, of whole roles and of all workers; all nodes at once; old and empty disks; 12 kills at a receipt |
| 3 | Partitions, with a network namespace per node: minorities, one-way cuts, whole roles, two halves for 35 s, 12 random cuts, and a gateway that restarts in a minority |
| 3 | Changes of members: replacing, shrinking and growing each role, a crash of all nodes or a partition at the boundary, and nodes two epochs late |
| 4 | Byzantine nodes in each role, f+1 colluding executors, and voided batches |
| 2 | A ledger of beb5572, resumed at once and upgraded node by node |
| 3 | 3,000 tx/s with up to 4 copies against a window of 600; invalid input; random kills, pauses, partitions, disks and epochs together |

### Results

| Run, on 10 cores of a busy machine | Receipts | Refusals | Reads | Violations |
|---|---|---|---|---|
| All 20 scenarios at 002fc0b, 409 s | 270,433 | 128,113 | 101,808 | 0 |
| 24 more random schedules at 002fc0b, on tmpfs | 411,641 | 17,421 | 125,768 | 0 |
| All 20 scenarios at 61c9e73, 536 s | 333,657 | 80,781 | 104,364 | 0 |

In these runs, the longest wait of a test payment was 12.2 s, on a gateway that had missed an epoch in a partition. It was not
investigated. One status showed a backlog of 647 against the window of 600. A gateway can see a block before the seal that the block
records, so the check takes the sealed count from two heights later, and that held.

The first run found one defect: upgrading beb5572 one node at a time halted the network, although the manual allowed it. The
messages had changed under the same protocol version. It was [found and fixed separately](upgrade.md) in 002fc0b, and the scenario
now requires the logged refusal, no loss, and sealing once every node is upgraded.

One later run reported no refusal during a halt. The cause was the driver: on a busy machine its trace generator fell behind the
clock and wrote nothing for 154 s. It now prepares the overload's lines in advance, with the same rate and check.

### The repeat after the last fixes

The repeat at 6dae263 failed: in the long partition, 764 transactions timed out. Sealing resumed 2 s after a quorum returned, but one
gateway ordered nothing for 35 s more. Ten more runs of that scenario, with a log of the router, showed it twice.

| Defect | Fix | Test |
|---|---|---|
| Requests that the partition had lost counted in their authors' windows, and a refusal during reconnection shrank those to 1. No new request could overtake the lost ones, so only one was retried per timeout. The authors answered probes, and were never replaced. | A request leaves the window at its timeout. The other scripted routing figures are unchanged. | `TestLostRequestsDoNotHoldTheWindowsOfWorkingAuthors` |
| With that fixed, 7 of 40 runs on an overloaded machine still had timeouts. The Go client hedged 2, 4, 8, 16 and 32 s after a submission, all during the halt, and next at 64 s. Meanwhile it waited on a gateway that was still cut off. | The interval is at most 10 s. | `TestRefusedHedgeIsRepeatedAfterALongOutage` |

The first guesses were the clusters' penalties, which reach 64 s, and the new search for near authors. The log ruled out both. The
simulator missed the first defect: its liveness timeout is 3 minutes, and its bound on gaps counts the seals of empty blocks.

At d65547e all 20 scenarios passed, and so did 20 more runs of the long partition, whose longest wait was 7.2 s.
The 40 runs on an overloaded machine were repeated too, and all passed.

### Does the driver detect violations?

Each run alters a passing record in 27 ways, such as a lost receipt, a second execution or a stale read, and requires a report
of the matching promise. Binaries with a planted bug showed more than that did: two passed at first.

| Planted bug | Result |
|---|---|
| One nonce in 64 is never marked as used | Detected: 31 second executions |
| Lookups do not wait for an early receipt's commit | Detected: 138 lookups |
| One receipt in 50 is replaced by `overloaded` | Detected: 12 executed refusals |
| The peer protocol keeps version 1 | Detected |
| The seller also receives the royalty | **Missed**, because random operations rarely resell an item that has a royalty. Detected after adding a client that does. |
| A restarted gateway does not wait for a new block | **Missed** in two schedules that restart all nodes. Detected, in 244 lookups, once the gateway restarts inside a lagging minority. |

Not covered: the loss of unsynced writes, random packet loss (the kernel had no `netem`), clock skew, snapshots, pruning, chunks
forwarded by workers, the SDK, the launch ceremony, and more than 7 consensus nodes. Samples include most verifiers at this size,
so the bound of 2^-30 and the README's performance figures are not tested either.
