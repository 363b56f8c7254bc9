# Promise checks

## The committed driver

Both earlier drivers were lost, so this one is in the repository: `test/promise_check.sh`. Its author wrote none of the code under
test, except the two fixes below. [Guarantees](../test/README.md#the-promise-check) maps the promises to its scenarios.

| Need | Choice | Rejected, by reasoning only |
|---|---|---|
| Partitions | A namespace per node, and `blackhole` rules in a router | A TCP proxy acknowledges data, so it cannot cut one direction or cause retransmissions. |
| Power loss | All data on one ext4 image, shut down without a flush of its journal. A cut discarded up to 2.8 MB. | Truncating logs cannot tell synced bytes from unsynced ones, and loses no directory entry. |
| The record | Every client writes a history for `remint check` | A second model of the marketplace |
| Constants of an hour or thousands of heights | A build overlay of two constants | Settings that only tests use |

### Results

The machine had 32 cores and a load average of 30 to 280. "Receipts" includes resubmissions.

| Commit | Run | Receipts | Refusals | Reads | Result |
|---|---|---|---|---|---|
| adf2575 | The 5 scenarios with a large state, seed 1 | 163,792 | 3,543 | 130,825 | 3 failed, by the two defects below |
| 5411b98 | All, seed 2, 147 s | 121,134 | 1,436 | 79,219 | `PowerLoss` failed, by the second defect |
| 66934c7 | 5 scenarios, seeds 3 to 5 | 161,476 | 3,292 | 147,562 | Passed |
| 0611126 | `Upgrade` from the unchanged 198a0f1, with its own checkpoint on every replica, 393 s | 353,599 | 0 | 76,719 | Passed |
| 00863e8 with the second fix | All, seed 1, on 8 shared cores, 380 s | 224,364 | 10,479 | 164,918 | Passed |
| d384436 | All, seed 2, 236 s | 201,095 | 5,835 | 141,891 | Passed |
| 216374f | All, seed 5, 267 s | 158,617 | 1,235 | 100,243 | Passed |
| 6601e2c | All, seed 5, 310 s | 202,572 | 10,595 | 147,587 | Passed |

The simulator passed seeds 200,000 to 203,999 at de1cd74 and at 6601e2c. Between them, a review found and fixed a way for
[a faulty home to hold transactions](copies.md#what-failed), which neither check had detected.

Two further runs failed by errors of the driver: an invalid cache size, unrecorded setup transactions, and scenarios that deleted each
other's routing rules.

No run had a lost receipt, a wrong read, a second execution, an executed refusal, a gap in the events or a halt. The released load tool
and SDK worked through the upgrade and the activation. The eight scripts that reproduce faults of 198a0f1 all passed at 6a08dcf.

`drop` ran at 200 tx/s for 10 s around each of 11 steps. In the run at 00863e8, ten sealed 2,000 of 2,000. With all verifiers paused
and two of four consensus disks emptied, 1,095 sealed and 905 were refused. The continuous load was refused only in that step. Filling five
disks took longer than its drop, so only the continuous load covered the rest.

### Defects

| Defect | Fix | Test |
|---|---|---|
| While gateways caught up after a restart, the Go client's lists ended with `ErrNotFound` after three answers of `unavailable`. Receipt lookups did the same, in 0.1 s. Stale rounds also used up the retries of a failed connection. | That answer counts as stale, and is retried for `MaxStaleness`. | `client.TestLookupWaitsForGatewayThatCatchesUp` |
| The gateway's index was never synced. Repeated power losses lost three stored segments, so all gateways skipped those heights, failed past reads and account histories for a moment, and rebuilt their lists from the whole state. With the real segment length it needs 12,288 heights that never reach the disk, so it is rare. | One sync per segment. | `index.TestCrashKeepsFullSegmentsAndCompleteLists` |

The second was first blamed only on the scenario, which kept 24 heights against an index segment of 4,096. That was one cause. It appeared
again once the constants had their real ratios. With 24 heights, a rebuilt gateway also had to repeat its snapshot, because the executors
had pruned its next height meanwhile. The manual now states that limit. A snapshot of a billion entries against the least retention of
10,000 heights was not tried.

Two behaviours remain, from reading. A Go lookup returns `ErrNotFound` when no gateway accepts a connection in three rounds, which proves
nothing, so the driver repeats it. Behind a balancer without a health check, one `failed_precondition` of a gateway that still backfills ends
a call. The driver would report that, but saw it only with a planted bug.

### Does the driver detect violations?

| Planted bug | Detected by |
|---|---|
| A store's `Sync` does not sync | `PowerLoss`: the sealed height fell below the clients' verified one |
| No backfill, and ready without it | `EmptyDisks`: past reads and resubmissions failed |
| An evicted nonce is reported as expired | `ExpiringNonces` |
| The released SDK in place of the current one | `Partitions`: timeouts with a fast clock |

Not covered: a wrong clock in the Go client, which has no setting for it, or on nodes; random packet loss; S3; replaced members; the
renewal of draws by voids; more than 4 consensus nodes; and rates above 1,300 tx/s. The unread responses are 1,200, too few to test the
gateway's bound on memory.

## Rules version 3, resharing and staged binaries

A second author, who had written none of these features, added two scenarios. The nine earlier ones passed unchanged, with 183,325
receipts and 121,976 reads.

| Need | Choice | Rejected, by reasoning only |
|---|---|---|
| Unsynced keys, approvals, epochs and binaries | The ext4 image holds each node's whole directory, not only `data/` | A second image for those files |
| Faults at an epoch boundary | A fault follows the proposal, each approval, the first vote and the first saved transition | Random times alone rarely hit a boundary of about a second |
| Retries that are signed anew | Two servers repeat each call, with timeouts that start at 50 ms | Resubmitting the same bytes tests only the nonce |
| A check besides the model | Each player computes its balance from its receipts and redeems it, so all end at 0. Proven balances must sum to the supply around each payout and at each height of a raffle | Histories, because `Settler` and `FindOrOpenAccount` do not return their transactions |

### The defect

At a load average above 400, `Storefront` with seed 6 got `wrong_key` twice, for a key whose `add_key` receipt the client held. The cause
was inferred from the code. A client ignores a refusal if the progress in its message is below the client's receipts. But the gateway
screened the transaction at one height, and attached its progress at a later one. It guarded only against receipts that it had itself sent
to that address, and a balancer had given the receipt from another gateway. The SDK proves each refusal, so it was not affected.

| Option, all only reasoned | Why not |
|---|---|
| Make every such refusal temporary | During a flood, a player without funds would get a timeout and not the reason |
| Add the height to `Refusal` | Every client would need a second comparison |
| **Send `overloaded` if the progress has passed the screened height** | Chosen. It costs a retry, and replaces the height kept for each address |

`gateway.TestConditionalRefusalIsNotSentWithLaterProgress` covers it.

Three later runs failed by an error of the driver. One server looked up a transaction whose receipt only the other held, and its gateway
was one height behind. The server now verifies the receipt first, and `not_found` remains a failure.

| Planted bug | Result |
|---|---|
| An eighth of the accounts can reuse a reference | Detected by `Storefront`: 6 second payments |
| Files outside `data/` are renamed without a sync | Detected by `ReplacementsAndStagedBinary`: the joining node could not start |
| The directory of a staged binary is not synced | **Missed.** On ext4, probably any node's sync commits that name too |

### Review of replaced tests

`TestEmptiedQuorumDoesNotOrderASecondChain` had been changed to stop proposals before its crash. With its first schedule, sealing stalled in
1 of 300 seeds, but the test omitted the manual's stop of all nodes. With the first schedule and that step, all 300 pass, so it has both now.

Not covered: passkeys and the SDK's new calls under faults, a canceled raffle, a payout to a convicted node, and a Byzantine dealer among
real processes.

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

## All scenarios on one commit

All eleven scenarios passed together on ac883aa, in 241 s. So did the simulator's seeds 20,000 to 39,199, and 1,920 seeds each
with an epoch change and with an activation.

## Recovery procedures, limited keys and swaps

A checker who had written none of this code ran ten scenarios once on 37ee36f, with seed 31, in 229 s on 16 cores. All passed.
At first the driver did not compile, because a test without its build tag had declared a function of the same name.

| Scenario | Promise | Receipts | Refusals | Reads |
|---|---|---|---|---|
| `RestoredBackups` | Restored consensus nodes and executors revert no receipt | 1,593 | 0 | 975 |
| `LostConsensusDisks` | Neither does `--intact-nodes` with 0, 1 or 2 | 2,126 | 0 | 1,288 |
| `AbsentNodes` | `/readyz` fails at the fault bound, and a crashed node blocks no replacement | 5,221 | 0 | 3,288 |
| `CrashingBinary` | Staging refuses or repairs it | 1,406 | 0 | 895 |
| `ArchiveRepair` | Lost segments are reported and restored | 14,300 | 0 | 12,708 |
| `MutatedFields` | No message stops an honest node | 2,972 | 0 | 2,322 |
| `RandomFaults` | Kills, pauses and Byzantine nodes cause no wrong answer | 7,114 | 0 | 6,397 |
| `PowerLoss` | All nodes may crash at once | 27,153 | 500 | 25,092 |
| `Storefront` | Retries pay once, and funds are conserved | 8,387 | 174 | 4,734 |
| `ReplacementsAndStagedBinary` | Resharing and upgrades complete through faults | 8,364 | 0 | 4,905 |

The new `LimitedKeysAndSwaps` has power losses, kills, pauses and emptied disks. Eight senders share one limited key, which must
spend exactly its daily limit. Eight pairs submit each swap twice, and compare proven balances and owners with their receipts.
Every third swap fails after its payment, which must have no effect. The first run failed by an error of the scenario: its
expected balance omitted the fee of `add_limited_key`.
With that fee, seeds 31 to 33 passed, with 1,338 swaps. No bug was planted to test this scenario.

The driver departs from the manual's `--intact-nodes` procedure twice: it stops every node even if more than f are intact, and it omits
step 4, the restarts in turn without the flag. A joiner that has not started and one crashed node of 4 still halt ordering until
the joiner starts, and `AbsentNodes` requires `status` to name both.

Not run: the seven other scenarios and the upgrade from ccfd265. Not covered: thresholds, limited sponsors and key expiry under faults,
blocks of the maximum size, and a raffle whose close was pruned.

## All scenarios, and the manual step by step

A further checker ran every scenario, and made the driver follow each numbered step of the `--intact-nodes` procedure. Two new
scenarios replace whole machines from the files that the manual says to keep. The checker wrote the fixes below, and none of the other code.

| Finding | Cause | Result |
|---|---|---|
| An unstarted joiner and one crash halted 4 nodes | `join` confirmed the share and exited | [Fixed](joiner-start.md) |
| Restoring each machine in turn lost a key share | Ready nodes lacked the others' encrypted shares | [Fixed](share-copies.md) |
| With all consensus machines replaced after an epoch, none started | They asked only each other for the epoch | [Fixed](share-copies.md#a-second-defect) |
| `RestoredBackups` sealed height 19 twice | The limit below | The manual states it, and the scenario waits for its premise |
| `Storefront` reported invalid atomic transactions | The probe signed 16 steps for chunks of 5 | The driver is corrected |
| In `DropSealsThroughFaults`, two executors exited when they were restarted as liars | Each had signed the correct result of an unsealed height, and rightly refused a second one | The driver deletes that store, so that they do lie |
| `Storefront` had 744 timeouts, once | At a load average of 150 to 300, with a fault every 7 s, about 45 of 60 tx/s sealed for 4 minutes. A transaction that may be ordered is retried and never refused. | Not changed. 435 of them were ordered, and the audit and the history check passed. |

### A rollback that nobody can reveal

3 of 4 consensus nodes and 3 of 4 executors were restored while the intact ones were down, which leaves only the collectors as evidence. The
scenario took three seconds of load to mean three seconds, but a backlog sealed them in 1.4 s. A collector gets a status once a second and
verifies it at its own next tick, so its copy can be 2 s old, where [restored-disks](restored-disks.md) assumed 1 s. The restored nodes resumed, and a gateway
exited when it saw the conflict. The collectors' heights were inferred from the logs and the code, because their stores had been overwritten.

| Time from the backup to the crash, in the simulator | 0.5 s | 1 s | 1.5 s | 2 s | 2.5 s | 3 s |
|---|---|---|---|---|---|---|
| Seeds of 20 in which restored nodes voted | 20 | 1 | 1 | 0 | 0 | 0 |

The tests' README had that assumption, but the manual did not. Closing the interval needs either a sync of collectors before each seal, or a
start that waits for every executor, and so for a dead one. Both were rejected by reasoning. An empty consensus disk has no such interval.
The scenario now waits until `remint_chain_copy_sealed_height` of each collector has passed the backup.

### The reproductions of ccfd265

| Fault | Its script at 218929a | Tests that keep the fix |
|---|---|---|
| `--intact-nodes` reverts a receipt | Passed | `TestProcedureKeepsReceiptsThatNoIntactNodeHas`, `system.TestProcedureKeepsTheSealThatOnlyAClientHolds`, `TestPromiseLostConsensusDisks` |
| Restored backups seal a height twice, or halt | 5 variants passed, one of them with `/servingz` for `/readyz` | `TestRestoredBackupsRevertNoReceipt`, `TestSealingResumesAfterEverySealingStoreIsRolledBack`, `system.TestRestoredDisksSignNothingUntilTheProcedure` |
| A message field panics a node | A Go test | `executor.TestVotedBlockWithExcessDemotedBitsIsIgnored`, `system.TestFieldMutationSeeds`, `TestPromiseMutatedFields` |
| Unbounded certificate requests, a shared message type, backdated blocks | None | `consensus.TestRepeatedCertificateRequestIsAnsweredOnce`, `mutator.TestMessageTypeNumbersAreUnique`, `consensus.TestBackdatedBlockIsNotFinalized` |
| The largest block exceeds limits | A Go test | `executor.TestLargestBlockCanBeArchived` |
| A staged binary crashes | Passed | `upgrade.TestOnlyABinaryThatRunsIsStaged`, `TestPromiseCrashingBinary` |
| A joiner or a down node stops a replacement | The halt's passed. The other needs the old `join`. | `TestReplacementsWhileOneConsensusNodeIsDown`, `membership.TestChangeWaitsUntilTheJoinerRuns` |
| `/readyz` allows a halt | Both passed | `TestReadinessFailsWhileFNodesAreDown`, `system.TestNodeWithSlowClockIsNotReady`, `TestPromiseAbsentNodes` |
| Lost segments go unseen, and new nodes lack pruned history | Its audit and lookups passed. It exits with 1, because it reads other metrics than the fix added. | `replica.TestLostSegmentsAreReportedAndRepairedFromTheArchivesOfPeers`, `replica.TestNewGatewayFetchesPrunedHistory`, `TestPromiseArchiveRepair` |
| A raffle's close is pruned | Passed | `TestRaffleSettlesThroughAGatewayWithoutItsClose`, which is new. It fails without the fix. |

### Runs

| Commit | Scenarios | Receipts | Refusals | Reads | Result |
|---|---|---|---|---|---|
| 218929a | All 20, seed 1, and the upgrade from ccfd265 | 169,740 | 746 | 106,467 | `RestoredBackups` failed as above, and the others passed |
| ce3d4e7 | 6 scenarios of recovery and replacement, seeds 2 to 5 | 83,417 | 0 | 51,067 | Passed |
| 2c56e86 | All 20, seed 6 | 137,854 | 965 | 99,382 | `DropSealsThroughFaults` failed as above. With the corrected driver, it passed with seeds 6 to 11. |
| 6668e00, frozen | All 20, seed 1, and the upgrade from ccfd265 | 274,252 | 12,393 | 180,789 | 17 passed and 3 failed, as below |
| a19b5b4, with the driver's two fixes | The same | 198,644 | 1,695 | 123,436 | Passed |

### The frozen commit

Neither of the last two runs had a wrong result or a lost receipt. Both ran five scenarios at once, at load averages above 100 on 32 cores.
a19b5b4 only reformats the code of 6668e00. The first run's totals omit the two scenarios that ended before their check.

| Failed at 6668e00 | Cause | Result |
|---|---|---|
| `ReplacementsAndStagedBinary` | After a power loss, 27 nodes got I/O errors from the volume. By inference, another scenario's mount namespace had kept the stopped file system, and `mount` reused it. | The driver waits until the loop device is detached. |
| `CrashingBinary` | The node crashed 92 ms after the repair was staged. The driver waited for its metrics instead of restarting it. | The driver polls without waiting. |
| `Storefront` | 120 of 12,654 transactions had no answer within 90 s, and 72 of them executed. With a fault every 4 s, about 35 of 60 tx/s sealed for 110 s. The audit, the history check and the check of funds passed. | Nothing was changed for the second run. It was [fixed later](starved-retries.md). |

`Storefront` has thus had timeouts in 2 of 5 runs, both on an overloaded machine. The likely cause was only read from the code: an overloaded gateway
serves the newest first, and a client retries a transaction that may be ordered without ever reporting a refusal. So some old ones starve
while the overload lasts. The guarantees allow a timeout, but the check does not.

Not covered: more than 4 consensus nodes on real processes, S3, random packet loss, and a block of the maximum size between processes.

## A second reading of the driver's changes

The reader had written none of them.

| Change | Verdict |
|---|---|
| 2efa286, the wait for the loop device | As strict. It follows the loss of the unsynced writes, and removes no check. |
| 2efa286, `isInEpoch` | As strict. It requires the epoch of each node instead of their sum. |
| d503d5f, the liars' deleted `signatures` | As strict. Only faulty nodes lose a store, and both must still lie and be convicted. |
| ce3d4e7, the wait in `restoreAndRecover` | **Weaker.** It excludes the schedule that sealed a height twice, so that limit has no fix. It needs more than f restored consensus nodes, and more than f restored executors. |

That wait also applied where an intact executor answers, so the collectors could hide a defect in the poll of the executors. A third
restoration now restores every collector as well, and waits for none. It passes.

## The release checks at 22a1795

The node code changed after 6668e00, and was frozen again. The checker wrote none of it, and left the driver unchanged.

| Check | Result |
|---|---|
| All 20 scenarios, seed 1, one run of 449 s on 24 cores at load averages of 126 to 177 | Passed, with 240,848 receipts, 6,766 refusals, 153,884 reads and no timeout |
| `TestUpgradeFromThePreviousRelease` | Passed |
| `bench/upgrade.sh` from ccfd265 at 600 tx/s, on 6 cores beside the promise check | All 24,000 sealed, longest seal gap 1.5 s, longest wait 4.8 s, audit passed |
| The same on 24 cores, shared with a simulator sweep | All 24,000 sealed, longest seal gap 1.1 s, longest wait 1.9 s, audit passed |
| [The README's commands](long-tests.md#from-a-fresh-clone) | The demo passed, and **two tests failed** |

The refusals were in `RandomFaults` (2,478), `Upgrade` (2,012), `Storefront` (1,422) and `DropSealsThroughFaults` (854).
Both upgrades had a longer wait than the 764 ms [at 6668e00](release-reading.md). The commits were not run alternately, so the cause is unknown.

| Failed test | Cause | Result |
|---|---|---|
| `TestMarkdownLinksResolve` | A link preceded its journal entry. | It passes at b2fa296. |
| `sealing.TestEachRepeatedMissQuadruplesTheDemotion` | It has failed since f7fa324, whose jitter changed the demotions of verifier 3 of 13 from 4.5, 16.5 and 64.5 s to 4.5, 20.4 and 79.5 s. The manual states that jitter. | It now uses verifier 0, which has none, with the same durations and tolerance. The roster's tests cover the jitter. |

Adding the jitter to the expected durations was tried first. That exceeded the tolerance of 0.7 s by 8 ms, because a demotion outlasts its
ejection by about 0.5 s, and the test reads it every 0.3 s.

No scenario checks the following promises of the README and the guarantees. [Other tests](../test/README.md#guarantees) cover many of them.

| Area | Not covered |
|---|---|
| Speed | Every figure, and sealing faster than one machine verifies |
| Wrong results | The bound of 2^-30 and the limit on draws; a collusion of all executors, or of all verifiers; the conviction of verifiers |
| Progress | A leader that equivocates or censors (`RandomFaults` can draw one, but seed 1 drew a silent one); a forced void; the window's bound; a whole Byzantine cluster; each party's share of every resource |
| Marketplace | That a raffle is unpredictable; a canceled raffle |
| Disks | Truncated logs, except by a power loss |
| Epochs | That less than a quorum, or old keys, cannot change the members or pass an audit |
| Anonymous clients and unpaid work | The numeric limits. One scenario has a single abusive address and two flooding collectors. |

## A season under faults

A model tester followed the manual with a Go program of its own, which is not kept. 24 players traded on a `small` network with TLS. Meanwhile one node of each role
at a time was killed, paused or emptied. A third of the submissions got a deadline below 0.6 s and were then repeated with their idempotency key, and wallets were killed at random.
The checker derived every amount from the operations and the manual. No bug was planted to test it.

| Promise | Compared with |
|---|---|
| No receipt is lost, and no transaction or nonce executes twice. | The event stream, and a lookup on each gateway |
| Funds are conserved, with offers, bids and holds. | The fee pool, the final balances, and each balance that was read during the faults |
| A `sale_only` item moves only by a sale or by its authority, and each sale pays the payees and the marketplace. | Each event's `sale`, and the balances |
| A presale admits only its list. A failed craft has no effect. A frozen item does not sell, and its auction is refunded. | The model's owners and escrows |
| Each opened pack is delivered once, with the contents that its `Opener` returned. | The deliveries |
| An airdrop reaches each player once. An order for the floor buys at most once, for two fees. | The events |
| Histories and inventories are complete, and a stream resumes without a gap or a repeat. | The model's rows |

| Run | Faults | Receipts | Reads | Resales | Buyers of the floor who got an item |
|---|---|---|---|---|---|
| da1254de | 35 | 2,663 | 1,937 | 180 | 15 of 16 |
| The same, with three epoch changes and a resharing | 41 | 3,548 | 2,601 | 233 | 13 of 16 |
| An upgrade from d3b75baa, and then a joining consensus node, executor and verifier | 36 | 11,285 | 7,129 | 608 | 16 of 16 |

No run violated a promise, and each passed `remint audit` and `remint check` of its export. Some buyers of the floor lost twice, probably to
[later arrivals](floor.md). An airdrop to 20,000 players, killed four times without node faults, minted 20,000 items for as many fees.

**A retry could fail permanently.** The search for a nonce's transaction began at the last write of any nonce record, which a busy account keeps writing.
It read the history from there, under one timeout for each gateway. Nothing executed twice.

| After 120,000 further transactions of the account | Before | Now |
|---|---|---|
| A payment with a used idempotency key | `ErrNonceUsed` after 30 s | Its receipt in 0.2 s |
| A repeated airdrop | `ErrNonceUsed` after 53 s | Complete in 0.5 s |

Both clients now begin at the last write of the nonce's own word. After a page without a use, a past read of that word gives the next height.
Restarting the timeout on each page was rejected by reasoning: the search stays linear, and a gateway can prolong it.

Not covered: Byzantine nodes, partitions, power loss, leaving members, raffles, limited keys, recovery, the packs' odds, and the SDK under faults.

## Rules version 6 and its release

A model tester that wrote none of the product listed the promises of the README and the manual, and found what checks each.
Apart from the promise check, it read the names of the tests and ran none. [The tests' README](../test/README.md#guarantees) names the tests of the guarantees.

| Promise | Checked by |
|---|---|
| A seal is final, all nodes have one order, reads at a height agree, and a transaction executes at most once. | Every scenario |
| Crashes, partitions, power losses, and old or empty disks cost only time. | The scenarios of disks, partitions and recovery |
| Idempotency keys, mints, burns, complete lists, presales, royalty payees, sale-only items, freezes, and uncontested offers and auctions | The probes of every scenario that starts with version 6 |
| Packs, raffles, holds, issuance, payouts, recovery, limited keys and swaps | `Packs`, `Storefront`, `LimitedKeysAndSwaps` |
| Airdrops, the floor, contested offers and auctions, and orders that end with their key | `Trading`, **new** |
| The previous release upgrades and migrates under faults. | `Migration`, **new**. `Upgrade` ends at rules version 2. |
| Collectors, executors and verifiers join and leave under faults. | `ReplacementsOfOtherRoles`, **new** |
| Followers, and TLS under faults | `Followers`, **new** |
| The index and its webhooks, while nodes fail | `Index`, **new** |
| Withheld batches, an executor that is 5,000 heights behind, the window, a collusion of all executors or verifiers, and an exhausted draw budget | Other tests with real processes |
| The bound of 2^-30, clones, forks, and a restore of the whole network | The simulator and package tests. Only the restore also runs on real processes. |
| Sets, listings that expire, thresholds, passkeys, a key's next UTC day, an undrawn raffle, and forged lists | Package tests and the SDK's tests, without node faults |
| The launch, the manual's examples, caching, the API's limits, the explorer and the alerts | Other tests |
| Every figure of speed, and 900 nodes | Only the benchmarks |
| The systemd unit, browsers other than Chromium, chains beyond 100,000 heights, a UTC midnight on running nodes, a snapshot of 6,000,000 accounts under faults, and a gateway that lies only about winners | **No test was found** |

No scenario combines Byzantine nodes with a change of members or an upgrade, and under faults the SDK only pays, creates drops, mints and burns.

### The new scenarios

| Planted bug | Result |
|---|---|
| The second attempt of `BuyFloor` has a random idempotency key. | `Trading` fails: the servers disagree, and buyers pay for an item after a failed receipt. |
| Until the migration ends, a change of owner is not counted, even behind its cursor. | `Migration` fails: inventories contradict their counts. |

No bug was planted for the other three. The first drafts had these errors, none of them in the product:

| Failure | Cause | Change |
|---|---|---|
| The second replacement removed another collector. | A name such as `collector-5` is an index in the current epoch, and new clusters had changed it. | Proposals name node keys, also in `ReplacementsAndStagedBinary`. |
| Nothing sealed without two of four executors. | That exceeds f, and a batch needs f+2 executors. | One is stopped, which still needs both joiners. |
| 100,000 accounts had not migrated after 23 faults, and the run was stopped. | Under load, a block migrates as few as 128 keys or items. | 10,000 accounts, which took 8 faults |

### Runs of the release

No run showed a wrong answer, a lost receipt, a second execution or the execution of a refused transaction. **No seed passed every scenario in one run.**
Other test suites shared the 32 cores throughout. 834660c1 changes five lines of the release commit a57a93e0.

| Product | Seed | Load average | Passed | Receipts | Refusals | Reads |
|---|---|---|---|---|---|---|
| a57a93e0 | 101 | 150 to 350 | 23 of 26 | 432,038 | 18,846 | 313,002 |
| a57a93e0 | 101, both `LostMachines` with the corrected driver | About 250 | 2 of 2 | 10,781 | 0 | 6,010 |
| a57a93e0 | 202 | 150 to 740 | 20 of 26 | 508,730 | 107,168 | 405,134 |
| 834660c1 | 202, `Archive` and `EmptyDisks` with the corrected driver | 160 to 620 | 2 of 2 | 37,621 | 384 | 30,275 |
| 834660c1 | 303, only `Partitions`, `RandomFaults`, `Trading`, `PowerLoss` and `Packs` | 160 to 620 | 5 of 5 | 60,241 | 9,769 | 53,554 |

The totals omit the scenarios that ended before their check. Five failures were errors of the driver. No second reader has checked these changes.

| Failed | Cause | Change |
|---|---|---|
| Both `LostMachines`, seed 101 | With too high a count, the nodes rightly waited. Since dafab253, their reason does not count an answer whose certificates only its sender remembers. | The driver accepts that reason if it names such an answer. |
| `Index`, seed 101, and `Archive`, seed 202 | Every gateway was killed before a load's first request, so that load exited. | The faults begin after the load has connected. |
| `EmptyDisks`, seed 202 | The SDK's first page of an item's history lacked the mint, 3 s after a gateway's snapshot above that height. By the SDK's code, such a page has a cursor, which the driver ignored. | It follows the cursor, and requires that each page is complete. |

**Four failures with seed 202 are timeouts, and nothing was changed for them.** All began at load averages above 400. One sample gave five networks 4.8 cores together.
A lack of CPU time is thus the likely cause, but that is an inference.

| Failed | Observation |
|---|---|
| `PowerLoss` | An emptied gateway was not ready after 90 s. Its snapshot had taken 55 s, and its index was at account 101,929 of 500,000. The record was not checked. |
| `ReplacementsAndStagedBinary` | After a power loss, an executor took 32 s to start, and four trials of the staged binary were killed. The change got no vote within 90 s. The record was not checked. |
| `Packs` | 7,786 of 34,139 transactions timed out, and 17,260 were refused. The audit and the history check passed. |
| `Upgrade` | 1,093 of a drop's 2,000 purchases were refused, 24,595 transactions timed out, and so did the released SDK. The audit and the history check passed. |

As a control, `PowerLoss` and `Packs` ran once more with seed 202, at 834660c1, while the load average fell from 160 to 38. Both passed in under 90 s,
without a refusal. The other two had no control.
