# Code reading

The code was read, separately from its writing, against I1-I13 and the libraries it relies on. The reading covered
sealing, sampling, the protocol rules, most of Simplex and ordering, the follower, the replica with its snapshots and
proofs, the executor's pipeline, the verifier's queue, key generation, the transport's handshake, and the Go client's
receipts and reads. It did not cover the parallel engine's validation, the gateway's index, routing and admission, the
verifier's leases or the TypeScript SDK. It found no way to a wrong seal, an accepted forgery or lost confirmed data.

## Defects

Each of the first four was reproduced by its test before the fix. Three share a cause: a bound on memory that all peers
of a role shared, so that the faulty ones could use all of it.

| Defect | Effect | Fix and test |
|---|---|---|
| The seal and block servers had 16 slots per role, and a peer that kept asking kept its slot. | 21 faulty consensus nodes could keep every lagging honest one from catching up, and then halt sealing by not voting. Networks below 49 consensus nodes were not affected, so no scenario saw it. | One round-robin `node.RequestQueue`. `TestFaultyThirdDoesNotExcludeSealRequests` |
| A replica kept the latest 3 copies of a seal's evidence, from any sender. | One consensus node could send a genuine seal with false evidence and then displace every valid copy. The executor or gateway never committed that height. | A sender of a false copy is ignored. `TestFloodOfFalseEvidenceDoesNotStopCommits` |
| All executors shared one quota of open snapshot pages. | One faulty executor had the others' requests refused. | A quota per executor. `TestFaultyExecutorDoesNotExcludePageRequests` |
| The last dealer could make its own share zero with a valid deal. | Its share key was infinity, so the Justify round could never close. | That holder gets a key whose private key nobody knows. `TestZeroShareDoesNotAbortGeneration` |
| The gateway's quotas counted encoded bytes. | 1.5 MiB of empty queries decoded to 53 MiB (measured), and one address may have 170 such requests open. | Fields are counted before decoding. `TestRequestWithTooManyFieldsIsNotDecoded` |
| The audit took the voided set from the result. | It accepted a sealed result that skipped a batch without a decision. | The set is compared with the chain's, except at the last heights, whose seal no sealed block records yet. `TestVoidedSetMustMatchTheChain` |
| `/readyz` of consensus nodes and executors ignored catch-up. | A rolling restart could stop more than f nodes. | It waits for catch-up, and launchers use `/startupz`. `TestNodeIsReadyOnlyAfterCatchingUp`, `TestExecutorIsReadyOnlyAfterCatchingUp` |
| HTTP connections had no limit. | Unbounded memory and descriptors. | A total and a limit per address. `TestLimitedListenerClosesExcessConnections` |
| The simulator's clock was not safe for concurrent use. | A data race in tests. | Atomic. `TestClockIsReadableFromOtherGoroutines` |

Disqualifying the dealer would not fix the zero share: any faulty dealer can aim at any faulty holder, and the public
messages do not show which one did.

## Open, from reading only

The third reading, below, fixed all but the third of these and the shared rates.

- **Gateways are anonymous and share fixed limits** at each node: 512 connections (64 per address), 256 subscriptions, 12
  block streams, and the rates of block and page requests. Eight addresses can exclude every gateway that is not connected
  yet. Sealing continues, but clients get no service. The remedy is a list of reserved gateway keys in a node's configuration.
- Four addresses can hold a node's 1,024 handshake slots, and four can hold a gateway's HTTP connections.
- A consensus node's 32 MiB of queued challenges is shared by all senders. Filling it delays convictions, never a seal.
- A node does not check the proofs of possession in its genesis file. The ceremony and the audit do, so this matters only
  for a file from another source.

## Libraries

| Library | Checked | Against |
|---|---|---|
| blst | Keys are validated when parsed, and every verification checks the subgroup of the signature or of the sum. The key at infinity never verifies. Proofs of possession have their own domain. Batches use random 64-bit coefficients. | The calls and their flags |
| curve25519-voi | Single and batch verification use the ZIP-215 options. Both multiply by the cofactor, and a failed batch falls back to each signature. | Its batch verifier's source |
| kyber, CIRCL | Decoded points are in G2 or infinity. ECIES binds no dealer, but a copied ciphertext only causes a complaint, which reveals nothing of the original. The Schnorr statement names the dealer and the session. | Their source |
| Pebble | Batches are committed without a sync, and callbacks wait for a later synced log record. | The calls |
| crypto/tls | TLS 1.3 without session tickets. Both sides require a certificate and compare its key with the registry. | The calls |
| Connect | Handlers and clients limit message sizes and disable compression. Its codecs have no limit on elements. | The calls and its codecs' source |

## The scripted void scenario

The quick set once had to void a batch in some seed, among that seed's random faults. Its scripted replacement checked the
same safety and liveness, but with no other fault and in one seed, so it was weaker. The 60 seeds of the quick set now void
nothing. The scenario therefore requires three voiding seeds without other faults and three with random ones.

## Public bugs of other systems

Tests were matched to the reports by name and scope.

| Bug | Test |
|---|---|
| A lying executor with an approving verifier | `TestLyingExecutorWithEveryVerifierApproving` |
| An open challenge blocks finality; a storm of challenges | `TestFalseChallengesConvictChallengers`, `TestChallengeFloodCostsOneExecutionPerChallenger` |
| Recovery feeds an overload | `TestBusyVerifiersAreNotReplaced`, `TestStallCausesFewRetries` |
| Finalize after a timeout; the own vote lost in a restart | `TestNoFinalizeAfterNullifyAndRestart`, `TestQuorumRestartsAtOnce` |
| A restart with a backlog | `TestNodesCatchUpFromFarBehind`, `TestSealingCatchesUpFromFarBehind` |
| Batches removed at start-up | `TestVotedBatchSurvivesPowerLoss`, `TestBatchIsKeptUntilExpiryIsSealed` |
| A missing witness entry; an unhashed proof field | `TestVerifyChunkRequiresExactProof`, `TestModifiedProofIsRejected` |
| A poison transaction | `TestByzantineAuthors`, `FuzzVerifyChunk` |
| Replay of a failed transaction; a wrong "expired" | `TestNonceIsUsedAtMostOnce`, `TestExpiryNeedsProof` |
| A flood of purchases | `TestOverloadKeepsThroughputAndRecovers`, `TestFullWindowRefusesAndRecovers` |
| Split certificates in two views | `TestSplitCertificatesInTwoViews` |
| An approval that arrives between timeouts | `TestEveryOrderOfApprovalsAndTimeoutsSeals` |
| Acknowledgements before the author has stored its batch | `TestVotesBeforeTheAuthorsSyncAreCounted` |
| The largest legal chunk | `TestLargestChunkIsSealed` |

Disk use in a soak run, and equal peak memory at 5,000 and 100,000 blocks behind, have no test: neither fits in seconds.

## Second reading: epochs, the early draw and the remainder

A second reading, also separate from the writing, covered package `epoch`, changes and transitions, the handover in consensus,
executors, replicas and gateways, the resharing, the audit and the early draw. The reading also covered the engine's replay
of runs and its worker jobs, the gateway's screening, routing, limiter and index lookups, the verifier's lease, and the
SDK's proofs, reads and submissions. It did not cover the engine's lookahead and predictions, which only choose runs, the
index's lists, the transport's peer updates or the membership commands' flags. Within the assumptions of
[guarantees.md](../docs/guarantees.md), it found no way to a wrong seal, a replayed signature or an accepted forgery.

Each defect was reproduced by its test before the fix.

| Defect | Effect | Fix and test |
|---|---|---|
| All peers of a role shared 1,024 transition notices per 250 ms, and each peer could take one per past epoch. | From epoch 6, 181 faulty verifiers could use the whole limit, so that a verifier which missed the push got no transition. It is the cause of the first reading's defects again. | A limit per peer. `TestFaultyThirdDoesNotExcludeTransitionRequests` |
| A transition's record was checked against the epoch of its own height, which had no lower bound. | With a genuine decision, an earlier epoch's shares and executor keys could end the current epoch at a forged block. That needs keys beyond the assumption. | The height must exceed the base height. `TestTransitionSignedInEarlierEpochIsInvalid` |
| The one honest signer of an epoch's last result may have pruned or skipped earlier heights, and a snapshot needed f+1 refusals or a long lag. | If the other honest executors were behind its first height, f silent executors halted sealing for good, because consensus had erased the records. The test scripts that state; no random schedule has been seen to reach it. | Below the epoch's base, one refusal starts a snapshot after 10 s without a commit. `TestOneExecutorWithoutOldHeightsSufficesAfterAnEpoch` |

### Open, from reading only

- The handover proves the last heights, not the whole epoch. In the third defect's case the state survives, but the earlier
  blocks remain only on faulty executors and on gateways, which do not serve executors.
- Executors sign the result of any voted block from one source. Whoever has an old quorum of shares and one current consensus
  node can therefore get current executor signatures for a forged block. Only the seal key's assumption excludes that.
- Nodes do not check that a change's `share_keys` interpolate to the seal key. `approve` derives them from the verified
  rounds, so this matters only for a change that a quorum of operators wrote by other means.
- Gateways share the limit of 1,024 recipients of notices, and any sender can help fill the 32 MiB of messages that wait
  for their epoch. The latter costs only retries.

### Checked without a finding

| Part | Reason |
|---|---|
| Early draw | A share needs the synced Finalize vote for that very block, a child of the tip without decisions. Attempts include the block ID. Blocks from an epoch's last on have no chunks, and so no draw. |
| Seals across epochs | A seal vote needs the finalized block, whose `Standing` shows the end, so no old member votes above it. |
| Erasure | `Persist` applies its batch before it returns, and a new role waits for the old one's jobs, so no old write follows the erasure. |
| Speculative runs | A run is used only if every recorded answer replays, the time included. The transaction ID covers the signature. Job IDs start at random in each epoch, so a worker's late result matches nothing. |
| SDK | A read at a given height ignores the gateway's height. A latest read needs the seal of that same height. `ExpiredError` needs an unused nonce under a seal after the expiry. |

## Third reading: libraries, the launch vote and anonymous limits

A third reading, also separate from the writing, compared the calls into blst, curve25519-voi, Pebble, crypto/tls, Connect
and renameio with those libraries' source, and covered key generation, file modes, e13319d and b9912c0. It did not read the
key generation's rounds again. It found no way to a wrong seal or an accepted forgery.

| Defect | Effect | Fix and test |
|---|---|---|
| `renameio.WriteFile` ignores its mode argument if the file exists. | A `keys.json` restored with mode 0644 kept it when the next share was written. | `NewPendingFile`. `TestWriteJSONReplacesContentAndMode` |
| It does not sync the directory either, and the wallet did not. | A power loss could leave the empty placeholder of a key that an account already used. | `WriteAtomically` syncs it. No test: that needs a real power loss. |
| Only the accounts table refused keys of small order. | The zero signature is valid for the zero key under ZIP-215. `rotate-key --public-key 00...` gave the account to anybody, and such a node could register. | `TestWalletRefusesKeysOfSmallOrder`, `TestNodeKeyOfSmallOrderIsRejected` |
| crypto/tls buffers a certificate of 256 KiB before any authentication. | By calculation, 256 MiB in 1,024 handshakes, twice a verifier's budget. | 8 KiB per handshake. `TestOversizedHandshakeIsRefused` |
| The peer port counted each IPv6 address by itself. | One /64 had no limit per address. | `TestAddressLimiterAdmission` |
| Neither a node nor `membership join` verified the proofs of possession of a genesis. | A file from another source could hold a rogue key. | A node without `genesis_hash` does, and so does `join`. `TestGenesisWithoutPinnedHashNeedsProofsOfPossession` covers the former. |

### Anonymous limits

The known defect was that 8 addresses could take all gateway connections, and 4 all handshakes or API connections. Five
listener tests, which use loopback addresses, failed on the old code. Reading on showed that fixing only that would gain
nothing: 2 addresses could take the API's quotas, and 1 an executor's 12 streams. One could also take all 256
subscriptions, because a lease outlives its connection and each new key is a new gateway.

| Option (all reasoned) | Consequence |
|---|---|
| Reserved gateway keys in the configuration | Protects nobody by default, and no player. |
| Lower limits per address | Raises the attacker's cost only linearly, and breaks proxies and machines with many nodes. |
| An address may hold as much as remains free | Addresses that arrive in turn take 1/2, 1/4 and so on: 9 exhaust 512. |
| Evict from the address that holds the most | Chosen for connections and leases. It needs a difference of 2, or full nodes would evict in a loop. |
| A reserve for small holders | Chosen for API quotas, where an eviction would have to cancel a request and would free its memory late. |

The limiter scans its slots, instead of keeping a heap: 30 to 33 µs per connection with 16,384 slots in use (measured, three
runs), and only while it is full. It evicts the oldest connection. Preferring an idle one would cost a clock reading per
read, to choose better among the connections of the address that is already above its share.

Still shared by all gateways: an executor's rates for pulled blocks and pages. [security.md](../docs/security.md) lists the rest.

### Checked without a finding

| Part | Reason |
|---|---|
| blst | `PairingRawAggregate` checks nothing, so `verifyPoint` rejects the key at infinity and validates the signature first. The batch call skips a signature at infinity, but rejects that key, so the product is not 1. `P1AffinesAdd` panics on an empty list, which every caller excludes. |
| curve25519-voi | Batch and single verification decode through the same two functions and both test for small order. Coefficients come from `crypto/rand`. |
| Pebble | A log record without data is not an empty batch, so it is synced. A rotation closes the old log before it creates the next. `Open` flushes what it replays, so a vote that is resent after a crash is durable. |
| crypto/tls | `InsecureSkipVerify` skips only the chain. The key is compared before any frame is sent or read. |
| Connect | This version also bounds the body of an error. The client disables the transport's own decompression. |
| e13319d | The record is synced before the first launch vote, a responder syncs before it replies, and the new nonce discards earlier replies. A certificate made of launch votes has view 0, which is never new. |
| b9912c0 | It changes only whom an aggregator asks and when, so I9's thresholds are untouched. Each suspect still gets a request, becomes overdue, and then widens through all stages. |

The launch vote is weaker than its description was: its q-1 holders and the next q-1 responders share only f nodes, so f
faulty ones can hide it. That is f+1 faults with the lost disk, and the package documentation now says so. A node that joins
after the first certificate sends no launch vote until its next start, and counts against f meanwhile.

Open, from reading only: a peer that `UpdatePeers` registers between the lookup of its key and its admission as a gateway
stays a gateway until either side dials again.

### Measured in the simulator

- The largest chunk that the test can build has 2,798,008 of the 8,388,608 bytes: 128 resales, each with 6 keys that have a
  sibling at every bit. The earlier estimate of 5 MiB assumed 8 keys with separate paths. The first attempt gave 2.1 MB,
  probably because the gateway's admission split the batch, so the test sends it to a collector.
- With the disks of all executors erased, a lost batch's height was voided and sealed 2.6 to 3.4 s after its ordering, in 12 seeds.

## Fourth reading: the changes for speed

It covered what changed after beb5572 in consensus, the protocol, the signature packages, collectors, verifiers, workers, the
transport and the executor's relay, draw and supply. It found no way to a wrong seal, a forgery, an unsynced signature or a
crash. The race detector reported nothing in these packages' tests. Each of the four defects
affects only speed, and was reproduced by its test before the fix. Their cost under load was not measured.

| Defect | Fix | Test |
|---|---|---|
| A consensus node that alternated request and release evaded `maxSenderPulls`: 40 pairs caused 40 pulls, which spend the verifier's rate at the executors. | A node may cancel 8 pulls, and then one per second. | `TestRepeatedReleasesCauseBoundedPulls` |
| After a partial result, a notice without chunks counted as complete and valid. Each faulty node could keep 32 ahead of the honest notice. | `MergeApprovals` compares the counts. | `TestNoticeWithoutChunksIsInvalidAfterPartialResult` |
| A chunk that passed with an invalid approval released its honest verifiers, and needed them again during their backoff. | The aggregator repeats their requests at once. | `TestReleaseAfterInvalidApprovalIsWithdrawn` |
| The inbox no longer removed duplicates, so one valid certificate could fill a verification group of 64. | A group takes one notice per sender and batch. | `TestCopiesOfANoticeAreVerifiedOncePerSender` |

Checked without a finding:

- A hinted point is used only if it compresses to the signature, and the subgroup check follows as before.
- A vote signed in advance leaves memory only through `castVote` and the sync. A held Finalize vote is already synced.
- A voter that skips a proposal's certificate holds a valid one for the same header, and no evidence is stored or forwarded.
- A collector's late refusal never reaches a client, so an assembler's certificate does not contradict a refusal.
- A worker's directory lists only its own executor, so no other can push in that executor's name.

Open, from reading only:

- `approvedNotice.Late` is unproven. A faulty node whose notice arrives first can clear absences, which delays the demotion
  of silent verifiers that hold up no chunk.
- Any consensus node can make a pushed chunk yield, by a request and a release, until an honest aggregator's reminder.
- Worker keys that were bound in an earlier epoch stay admitted at a verifier until that executor index offers again. Their
  messages are dropped.
- The pool keeps the first valid certificate of a batch. If a conviction removes it, the author's own, if still valid, returns
  only with its repeats, and otherwise the gateway resubmits.

## Fifth reading: state, execution, gateways and clients after the changes for speed

It covered what changed after beb5572 in the trie, execution, the replica, gateways, the audit, the load generator, the Go
client, the SDK's hedging and the commands. Each defect was reproduced by its test before the fix.

| Defect | Fix | Test |
|---|---|---|
| Workers keep their first committee, so after a change of members they rejected valid seal evidence. With one worker per executor, the sealed height stayed at 33 while the ordered one reached 392. No membership test had workers. | After epoch 0 the executor checks evidence itself. | `TestEvidenceIsDelegatedOnlyInTheEpochThatWorkersKnow`, `TestReplaceNodeOfEachRoleUnderLoad` |
| If a commit took over 500 ms after an early receipt, lookups answered from the older state. | They fail as `unavailable`. `GetStatus` still answers. | `TestReadFailsWhileTheCommitOfAnEarlyReceiptIsOverdue` |
| `ProveLatest` without `min_height` did not wait at all, so a new client process could miss the receipt of the previous one. | It waits like `Read`. | `TestReadAfterAnEarlyReceiptWaitsForTheCommit` |
| Without conditional budget, a transaction sent right after the receipt that created its account was refused as `unknown_account`. | The refusal is `overloaded` while the address holds a receipt above the screened state. | `TestDependentTransactionIsNotRefusedFromAStateBelowItsReceipt` |

Checked without a finding:

- Results, effects, chunk data and work digests equal those of beb5572 in 4,036 blocks: 1,000 seeded scenarios of 4 blocks,
  and 4 blocks of 3,000 transactions for each of 9 workloads. Each version's audit passed on the other's ledger of 6,016 transactions.
- One minute each of `FuzzOpenProof` (991,450 inputs) and `FuzzVerifyChunk` (342,401), and the race detector on these packages.
- From reading: the client derives the keys of `ProveLatest` itself, so an omitted key is an invalid proof and answers cannot
  be swapped. The follower checks a record's chunks against the seal, so unchecked evidence cannot alter an early receipt.

Open, from reading only:

- Executors lose the gain of delegated evidence after the first epoch, until workers follow transitions.
- A gateway that crashes between a receipt and its commit relies on catching up before it is ready. The [promise check](promise-check.md) found a defect there.

## Sixth reading: the last changes before the release

It covered 3ed1162 to 6d31eaf, and found no way to a wrong seal, a forgery or an unsynced signature. Each defect was
reproduced by its test before the fix, and neither fix touches the path of a transaction.

| Defect | Fix | Test |
|---|---|---|
| Pebble creates a manifest, creates its marker and removes the old marker before it syncs the directory. On its crashable file system, a power loss there left a marker without a manifest, and the store did not open. From its source, the loss of both markers would open as an empty store. This affected every store, in beb5572 too. A file system that persists directory changes in order, as a journal does, should not be affected (reasoned). | A directory sync before and after the creation of a marker. | `TestStoreOpensAfterPowerLossDuringMarkerMove`. The file system does not model an unsynced removal, so no test needs the second sync. |
| Since 39b25ab, a gateway that started with its clock ahead stayed unready for that whole offset after the clock was corrected. | The start time is never later than the present. | `TestGatewayIsReadyAfterItsClockIsSetBack` |

Measured without a finding:

- **Power loss.** `TestSyncedBatchesSurvivePowerLoss -seed-count 150` made 1,350 power losses at random file operations, with
  none, half or all of the unsynced data kept, and changes between `Small`, `Spool` and `Bulk`. Each of the 1,200 reopened
  stores held exactly a prefix of its batches, with every synced one.
- **Upgrade.** beb5572 ran 37 nodes in 4 clusters, with workers, and all were killed under load. Both versions read the same
  21,029 entries from the 53 stores. The present code resumed the network and was killed too. `audit` and `check` then passed
  on 80,813 transactions. The way back fails for `devnet`: beb5572 rejects the `version` field of `cluster.json`.
- **Disk use.** Over 1.4 GB of expiring batches, `Spool` stayed at 55 MiB, and `Small` reached 754 MiB.
- **The SDK** lacks the refusal defect of the Go client, because it answers every permanent refusal with proven reads. A test
  now has a lying gateway beside an overloaded one.
- The race detector reported nothing in the changed packages of nodes and in the Go client.

| Read without a finding | Reason |
|---|---|
| Blob files | A flush syncs the directory before the manifest names its files. `Open` flushes the replayed log before it raises the format version. A failed read of a blob surfaces in the `Close` that `Get` checks. |
| Raw socket calls | `unix.RawSyscall` is assembly without a stack split, and the pointer is converted in its argument list. `RawConn` holds the descriptor and applies deadlines. |
| Routing windows | Every request leaves its window by a reply or by the next check after its transactions are gone. If all windows are full, the retry per timeout frees one. |
| Relay | A round ends after 10 checks, whatever verifiers acknowledge. A negative index does not decode. |
| On-demand pings | An unanswered ping marks the link down and closes it, whether or not it is watched. |
| `SpeculateNext` | It gets only checked batches of one finalized block, and its runs are validated like any other. |
| 512 streams | The Go client sets no strict limit and dials another connection. The SDK opens at most 80 submissions and reads. |
| blst, curve25519-voi, crypto/tls, Connect, keys | The calls still have the subgroup checks, ZIP-215 options, key comparison and size limits of the earlier readings. Seeds come from `crypto/rand`. |

Open, from reading only:

- Empty blocks now come every two block intervals. From an interval of 10 s, instead of 20 s, an idle network's tip exceeds the
  age of 20 s that readiness allows. The genesis accepts such an interval.
- After one gateway's permanent refusal, the Go client no longer reports `overloaded`. A lying gateway can so keep its
  submissions retrying through an overload, until their context ends.

## Seventh reading: the fixes of the release check

It covered the changes after 6d31eaf, and found one defect. The audit from the state runs every check of the audit from proofs, on the same sample (read only).

- **A resubmission between an early receipt and its commit earned another credit:** 16 fees ordered 23 unfunded transactions. Each height now gives credits once (`TestResubmissionBeforeTheCommitEarnsNoCredit`).
- **Prefilter** (read only). Copies of a pending transaction and forgeries pass it without spending a credit, as they did without spending a token. Forgeries have their own budget.
- **The outage rule of 6b724cf amplifies an uneven overload, but did not collapse.** Scripted verifiers with queues got 0.9 to 3 times their capacity for 8 s, at 2 or 4 chunks per block. All 24 cases sealed, with one seed each.
  Under an even overload, the rule added at most 6% of executions. With 35% of 546 verifiers fast, the rest at 3 times their capacity and acknowledgements up to 1.2 s late, executions per chunk rose from 55 to 111, and the last seal came after 45 s instead of 32 s. With 76 verifiers it came after 9 s instead of 24 s. The rule is unchanged.
- `TestDependentTransactionIsNotRefusedFromAStateBelowItsReceipt` still fails without the temporary refusal, and without the update of `receiptHeight`.
