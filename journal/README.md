# Journal

Each entry records one design decision when it was made: the problem, the options with their figures, and what failed. The last column names
what a later entry replaced, and [the manual](../docs/architecture.md) describes the present design. [`runs/`](runs) holds raw results.
[`bugs/`](bugs) has one file for each bug that was found in commit eabed06 or later: who found it, its cause, the fix, the test and the cost.

## Submission and admission

| Entry | Decision | Replaced |
|---|---|---|
| [gateway](gateway.md) | Fill requests to the network's rate, resend only overtaken ones, and send receipts before the commit | Admission: [overload](overload.md) |
| [overload](overload.md) | Hedge on evidence, and infer overload from growing waits | Detection: [backpressure](backpressure.md); hedges: [client-freshness](client-freshness.md) |
| [backpressure](backpressure.md) | Admit by reported queue times and the gateway's own seal rate | Stalls and slots: [overload-or-stall](overload-or-stall.md) |
| [overload-or-stall](overload-or-stall.md) | Recognize a stall by the deficit of the network's seals | [admission](admission.md) |
| [starved-retries](starved-retries.md) | Admit a client's unanswered retries before its new transactions | |
| [admission](admission.md) | Admit by one limit from the gateway's own waits, and one fair queue | |
| [late-refusal](late-refusal.md) | Hold a deficit of 2 to 3 s before refusing, and probe the latency in overload | Refusals: [admission-deadline](admission-deadline.md) |
| [admission-deadline](admission-deadline.md) | Refuse only a backlog that grows past a deadline | |
| [surges](surges.md) | Keep the allowance for stalls in a surge: ending it refused load within the capacity, and gained nothing on real machines | |
| [admission-pace](admission-pace.md) | Do not admit at the network's mean seal rate: it sealed more in an overload, but refused load within the capacity | |
| [service-rate](service-rate.md) | Refuse the share by which arrivals exceed the executors' service rate | |
| [verifier-service-rate](verifier-service-rate.md) | Estimate the verifiers' rate from drawn bytes and their time per byte | |
| [light-load-refusals](light-load-refusals.md) | Assume a capacity of at least one batch per allowed wait | |
| [author-choice](author-choice.md) | Rank collectors by faults and round trip, and use the one with the fewest open requests | [peer-selection](peer-selection.md) |
| [peer-selection](peer-selection.md) | Choose authors, assemblers, suppliers and gateways with one selector | |
| [copies](copies.md) | Gateways claim transactions at six collectors, and defer those with an earlier claim | |
| [unpaid-work](unpaid-work.md) | Charge unpaid work to credit that fees restore, at three levels | |
| [costly-work](costly-work.md) | Count a seal check as four slots, and skip a lost step without a fee | |

## Availability and ordering

| Entry | Decision | Replaced |
|---|---|---|
| [availability](availability.md) | Verify one chunk at a time, drop sealed chunks, and lease a supplier | Leases: [scheduling](scheduling.md) |
| [consensus](consensus.md) | Send votes to all nodes, propose before the notarization, and nullify ahead | Skipping leaders: [slow-leaders](slow-leaders.md). Voting: [pipelined-votes](pipelined-votes.md). Sending: [vote-combiners](vote-combiners.md) |
| [slow-leaders](slow-leaders.md) | Skip a leader that misses votes, and judge it once | [elected-leaders](elected-leaders.md) |
| [slow-nodes-delegate](slow-nodes-delegate.md) | Let the f slowest consensus nodes delegate their views | [elected-leaders](elected-leaders.md) |
| [elected-leaders](elected-leaders.md) | Keep a leader until a quorum replaces it | |
| [ordering-latency](ordering-latency.md) | Assemble each certificate in every site, and shorten the voting round | Announcements: [arrival-to-draw](arrival-to-draw.md) |
| [arrival-to-draw](arrival-to-draw.md) | Announce batches to all sites, and prepare the draw share early | |
| [outage-onset](outage-onset.md) | Request a missing certificate from other consensus nodes | |
| [vote-combiners](vote-combiners.md) | Pass authenticated votes through three combiners in each large site | |
| [pipelined-votes](pipelined-votes.md) | Vote for a block whose parent has only the node's own vote | |
| [orphan-chains](orphan-chains.md) | Do not extend a view that the leader has nullified | |
| [central-leaders](central-leaders.md) | Delegate views to the nodes with the shortest round trips | [elected-leaders](elected-leaders.md) |
| [six-regions](six-regions.md) | Let small batches wait longer in a wide network, and let a delegate always propose | |

## Execution

| Entry | Decision | Replaced |
|---|---|---|
| [execution](execution.md) | Speculate runs as records of host calls, and replay them in block order | Congestion: [dependency-depth](dependency-depth.md) |
| [dependency-depth](dependency-depth.md) | Bound the depth of a chain by rule, and hedge chains of failures | |
| [early-execution](early-execution.md) | Start a block at the vote of one source | |
| [slow-workers](slow-workers.md) | Assign jobs by reported speed, and copy late ones | [capacity](capacity.md) |
| [executor-cpu](executor-cpu.md) | Make small savings in the engine and the trie, without custom hash assembly | |
| [block-pipeline](block-pipeline.md) | Write chunks to the trie during the commit, and record speculation off the event loop | |
| [executor-ceiling](executor-ceiling.md) | Commit a block during the write of its parent, keep locks and disks off the event loop, and skip a growing backlog | |
| [fewer-runners](fewer-runners.md) | Let every executor run the contract | |
| [executor-saturation](executor-saturation.md) | Run a second local job | |
| [worker-overflow](worker-overflow.md) | Let a fast worker take a burst of speculation, and use all cores without a worker | |
| [overload-loops](overload-loops.md) | Yield before each slice of runs, and spread the backlog of a stall over several blocks | |
| [capacity](capacity.md) | Choose workers with the selector, verify approval sums together, and leave the state unsharded | |
| [relay](relay.md) | Let workers forward chunks above a threshold | [supply](supply.md) |
| [supply](supply.md) | Divide a large block among suppliers by chunk, and repeat no queued chunk | |

## Verification and sealing

| Entry | Decision | Replaced |
|---|---|---|
| [sampling](sampling.md) | Derive the stages from exact hypergeometric tails | Finer stages: [scheduling](scheduling.md) |
| [chunking](chunking.md) | Cut chunks of at most 128 transactions from whole batches | From rules version 2: [equal-chunks](equal-chunks.md) |
| [equal-chunks](equal-chunks.md) | Cut equal chunks, also inside a batch | From rules version 6: [longer-chunks](longer-chunks.md) |
| [longer-chunks](longer-chunks.md) | Keep a block in one cycle of chunks of up to 256, and send no transactions of other chunks | |
| [sealing](sealing.md) | Draw and seal with one threshold signature each | Widening: [scheduling](scheduling.md) |
| [early-draw](early-draw.md) | Release the draw share with the Finalize vote | |
| [draw-budget](draw-budget.md) | Bound the draws per block and per executor | From rules version 6: [scarce-draws](scarce-draws.md) |
| [scarce-draws](scarce-draws.md) | Charge each void in the chain, and let only operators renew the budget | |
| [scheduling](scheduling.md) | Schedule verifiers from their reported capacity | [executor-aggregation](executor-aggregation.md) |
| [deadlines](deadlines.md) | Let a verifier decline what it would answer late | [executor-aggregation](executor-aggregation.md) |
| [draw-to-receipt](draw-to-receipt.md) | Push to slow verifiers first, ask spare ones in bursts, and omit the slowest | [executor-aggregation](executor-aggregation.md) |
| [byzantine-mix](byzantine-mix.md) | Prefetch withheld batches, score declines, and batch the votes on challenges | Declines: [executor-aggregation](executor-aggregation.md) |
| [executor-aggregation](executor-aggregation.md) | Collect approvals at every executor, with one demoted set, one hedge and one miss score | |
| [demotion-feedback](demotion-feedback.md) | A diagnosis: on network A, late pushes got honest verifiers demoted | [late-pushes](late-pushes.md) |
| [late-pushes](late-pushes.md) | Compare a check with those of its supplier, and report the duration of checks | |
| [hedge-bounds](hedge-bounds.md) | Hedge only the first 8 open results, and adapt the silence margin | [stopped-or-late](stopped-or-late.md) |
| [network-a](network-a.md) | A measurement: every scenario on 900 nodes, at commit 6668e00 | |
| [unequal-machines](unequal-machines.md) | Judge idle cores by a trimmed mean, and relieve verifiers also while f have failed | |
| [weights](weights.md) | Give each verifier a share of the blocks that matches its speed, and hedge less on shared cores | |
| [load-and-hedges](load-and-hedges.md) | Bound spare checks and hedges by one measure of the load, and let no report delay a deadline | |
| [stopped-or-late](stopped-or-late.md) | Replace a stopped verifier or supplier at once, and a late one within one budget | |
| [joint-stages](joint-stages.md) | Charge each sampling stage only the risk that it adds | |
| [excluded-verifiers](excluded-verifiers.md) | Subtract convicted verifiers from the population and from f, down to half of f | |
| [stragglers](stragglers.md) | Count the sync in a verifier's weight, and charge replacements to the budget of hedges | |
| [serial-timeouts](serial-timeouts.md) | Replace four timeouts at the onset of a failure by evidence that a node already has | |
| [sealing-latency](sealing-latency.md) | Verify approvals in batches while the last chunks are awaited | Partial results: [approval-groups](approval-groups.md) |
| [approval-groups](approval-groups.md) | Sum the approvals of many chunks in one group | |
| [verification-cpu](verification-cpu.md) | Check signatures in two batches, and pad SHA-256 in place | [signature-lanes](signature-lanes.md), for the batches |
| [forwarded-reports](forwarded-reports.md) | Let two executors forward each report, overlap the pairing with the run, and give verifiers a timer slack | |
| [cheaper-checks](cheaper-checks.md) | Hash several nodes at once, verify light chunks on one thread, and keep the pairing of the draw | |
| [pairing-lanes](pairing-lanes.md) | Compute pairings with AVX-512, verify a chunk on fewer threads, and keep its length and encoding | |
| [signature-lanes](signature-lanes.md) | Confirm Ed25519 batches in eight lanes of AVX-512 or AVX2, and let the library decide the rest | |
| [trade-offs](trade-offs.md) | Keep executor signatures, a slack of 2 and chunks of 128, and reject a relay through verifiers | |

## State and storage

| Entry | Decision | Replaced |
|---|---|---|
| [state](state.md) | Prove and update in shards that each run all steps | A trie in memory: [state-on-disk](state-on-disk.md) |
| [state-on-disk](state-on-disk.md) | Store the trie as pages with appended changes | |
| [deletion](deletion.md) | Delete keys only in one anchored subtree, where an absence proves only its own height | |
| [aged-ledger](aged-ledger.md) | Lower the cost of cache misses at a billion entries | |
| [aged-hosts](aged-hosts.md) | Measure a billion entries on separate machines, and bound the replay across restarts | |
| [replica](replica.md) | Push sealed blocks from one executor, and undo unsealed writes from their effects | No snapshots: [snapshot](snapshot.md); checkpoints: [state-on-disk](state-on-disk.md) |
| [snapshot](snapshot.md) | Prove pages against an unsealed root, and replay over them | Backfill: [backfill](backfill.md) |
| [one-fetcher](one-fetcher.md) | Fetch every stored object through one protocol, in which a late transfer is hedged and never cancelled | |
| [backfill](backfill.md) | Fetch whole blocks from any node, and be ready only with the history | |
| [retention](retention.md) | Prune by height, and keep garbage at 1 GiB | Index and consensus stores: [archive](archive.md) |
| [archive](archive.md) | Keep history in an untrusted bucket, with merged indexes | Outages and repair: [archive-repair](archive-repair.md) |
| [archive-repair](archive-repair.md) | Report lost segments, and fetch them from the archives of peers | |
| [accumulator](accumulator.md) | Commit to all results in each block, and compare every old block with the headers of the own chain | |
| [follower-lineage](follower-lineage.md) | Adopt a block or seal only if it continues a live one, or f+1 consensus nodes name it | |
| [confirmed-transitions](confirmed-transitions.md) | Take an epoch change only from more than f members of one role, without a timeout | |
| [unsupported-certificates](unsupported-certificates.md) | At a start, wait for a certificate that nobody remembers instead of adopting it | |
| [clone-proof-votes](clone-proof-votes.md) | Rest the safety of consensus nodes on the votes that they hear, and lock Finalize votes | |
| [largest-block](largest-block.md) | Derive size limits from the decoders, and cut backfill replies between chunks | |
| [storage-failures](storage-failures.md) | Exit at any failure of a store | |

## Recovery and membership

| Entry | Decision | Replaced |
|---|---|---|
| [recovery](recovery.md) | After a fault, probe with the lowest height instead of waiting for backoffs | |
| [lost-disks](lost-disks.md) | Resume sealing by keeping heights, and ordering by the operators' count of intact nodes | The check of seals: [restored-disks](restored-disks.md) |
| [restored-disks](restored-disks.md) | Let executors sync each block before its seal, and compare every cold start with their copies | |
| [outside-seals](outside-seals.md) | Compare a cold start with the seals of gateways and archives, and let a quorum of operators reject one | |
| [lost-stores](lost-stores.md) | Detect a lost store by a sync count and its witness file | |
| [outage-diagnosis](outage-diagnosis.md) | Let consensus nodes probe on a stall, and the others poll them | |
| [absent-nodes](absent-nodes.md) | Let a joiner vote at once, reshare without a declared absent holder, and fail readiness at f absent nodes | |
| [joiner-start](joiner-start.md) | Let only the running node confirm its share, so that a change waits for its joiners | |
| [share-copies](share-copies.md) | Get each lost encrypted share again from its holder, and require a quorum of them for readiness | |
| [ceremony](ceremony.md) | Generate the seal key in Pedersen rounds through a shared directory | For resharing: [resharing](resharing.md) |
| [epochs](epochs.md) | End an epoch at a sealed, empty block, and restart the role | |
| [resharing](resharing.md) | Reshare through the running nodes, with verifiable accusations | Absent holders: [absent-nodes](absent-nodes.md) |
| [epoch-change-latency](epoch-change-latency.md) | Keep credit and authors through a change of epoch, and send its backlog in order | |
| [address-changes](address-changes.md) | Sign the epoch that a move starts | |
| [rules-versions](rules-versions.md) | Let each epoch name its rules | |
| [upgrade](upgrade.md) | Refuse peers of another protocol version | Coordinated restarts: [staged-upgrades](staged-upgrades.md) |
| [staged-upgrades](staged-upgrades.md) | Switch to a staged binary at an epoch change | |
| [binary-trial](binary-trial.md) | Run a staged binary on a scratch network, and repair a crashing one by staging | |

## Marketplace

| Entry | Decision | Replaced |
|---|---|---|
| [replay-protection](replay-protection.md) | Keep unordered nonces in bitmap words | Permanent words: [expiring-nonces](expiring-nonces.md) |
| [expiring-nonces](expiring-nonces.md) | Keep nonce words in buckets that expire | |
| [idempotency-keys](idempotency-keys.md) | Hash a key to a permanent nonce, and refuse a payment without one while an equal one is unresolved | |
| [atomic-transactions](atomic-transactions.md) | Pad an atomic transaction to one slot per operation, and run each step separately | |
| [limited-keys](limited-keys.md) | Count the spending of a limited key in the serial commit | |
| [grants](grants.md) | End an order with a numbered grant of its key, which a run reads as a reference | |
| [keys](keys.md) | Keep further keys, passkeys and recovery in one record beside the account | |
| [key-migration](key-migration.md) | Link a key only by its signature or to an account that it alone controls, and migrate old keys in one step per block | |
| [sponsors](sponsors.md) | Let the sponsor sign first, and the sender over that | |
| [money](money.md) | Issue and redeem under a proven supply, and pay the fee pool in equal shares | |
| [raffles](raffles.md) | Draw from the seal of the close, and settle each entry separately | Pauses and pruned seals: [raffle-abuse](raffle-abuse.md) |
| [raffle-abuse](raffle-abuse.md) | Forbid the pause of a raffle, and fetch a pruned seal from executors | |
| [orders](orders.md) | Keep each escrow in the deletable record of its offer or auction, and one lock in the item | |
| [packs](packs.md) | Draw the openings of a height together, from its seal and in the order of heights | |
| [floor](floor.md) | Let the failed purchases form a queue, and give each the listing of its position | |
| [airdrop](airdrop.md) | Derive the nonce of each mint from its player, and keep no record but the ledger | |
| [drop-terms](drop-terms.md) | Keep a drop's terms in a second record, and make each purchase accept them | |
| [reconciliation](reconciliation.md) | List sponsored fees and payouts from the existing postings of writes | |
| [proven-sales](proven-sales.md) | Prove a resale by a record among its chunk's writes | |
| [definitions](definitions.md) | Derive the wallet and the clients from tagged fields and definitions, and leave a tombstone for a burned item | |

## Gateways and clients

| Entry | Decision | Replaced |
|---|---|---|
| [storefront](storefront.md) | Index postings in hash buckets, and use ledger locations as cursors | Old segments: [archive](archive.md); limits: [players](players.md) |
| [back-office](back-office.md) | Index proven writes after a snapshot from range proofs, and hide history until its state commits | |
| [counters](counters.md) | Prove histories and inventories complete by counters that each chunk derives from its events | |
| [page-ancestry](page-ancestry.md) | Prove a page with one seal, and give each of its receipts its own path to that seal | |
| [reads](reads.md) | Send one seal and one state proof per request | |
| [cached-reads](cached-reads.md) | Read popular records by GET, with the client's least height in the URL | |
| [followers](followers.md) | Let gateways follow listed gateways, with the members' own messages | |
| [stream-source](stream-source.md) | Change a gateway's source at the first miss, to a signer of that result | |
| [players](players.md) | Charge each response to a quota before it is encoded | |
| [player-cost](player-cost.md) | Coalesce a connection's first writes, and pace handshakes and screening | Handshake slots: [handshake-floods](handshake-floods.md) |
| [handshake-floods](handshake-floods.md) | Run handshakes behind the run queue, bound their queue, and add followers for players | |
| [connection-memory](connection-memory.md) | Share 4 GiB between the state cache and the connections | |
| [client-freshness](client-freshness.md) | Bound the time by seals, and leave gateways that report a stale height | A fast clock: [time-proofs](time-proofs.md) |
| [time-proofs](time-proofs.md) | Sign batches of challenges and the time with the seal key | |
| [refusals](refusals.md) | Report overload only if no answer and no earlier call admits an ordered copy | |
| [sdk](sdk.md) | Prove each refusal, and derive cursors from receipts | The cost of a seal: [sdk-speed](sdk-speed.md) |
| [sdk-speed](sdk-speed.md) | Sign and verify in WebAssembly, share the hashes of proofs, and queue bursts | |
| [drafts](drafts.md) | Build drafts from the wallet's commands, and make sponsors opt in to them | |
| [late-revocation](late-revocation.md) | Let a revocation make a used expiring nonce permanent | |
| [explorer-resilience](explorer-resilience.md) | Keep the explorer's pages working through stalls | |
| [explorer-navigation](explorer-navigation.md) | Show the last sealed state in a stall, page at one height, and keep visited pages | |
| [explorer-snapshots](explorer-snapshots.md) | Make each explorer page a function of one sealed height | |

## Runtime and structure

| Entry | Decision | Replaced |
|---|---|---|
| [transport](transport.md) | Separate reporting a silent peer from closing its connection | |
| [packet-loss](packet-loss.md) | Keep TCP, with BBR and a short timeout within a site, instead of QUIC or UDP copies | |
| [shared-resources](shared-resources.md) | Bound what f members or one address can exhaust | |
| [untrusted-fields](untrusted-fields.md) | Mutate the fields of every message type at its receiver, and check them before use | |
| [input-validation](input-validation.md) | Reject input that a lenient parser would misread | |
| [plausible-input](plausible-input.md) | Refuse to sign valid values that are almost certainly mistakes | |
| [resident-heap](resident-heap.md) | Touch the heap before the load arrives | |
| [fixed-costs](fixed-costs.md) | On one machine, use longer blocks, fewer pings and fewer threads | Thread limits: [one-machine-capacity](one-machine-capacity.md) |
| [one-machine-capacity](one-machine-capacity.md) | Limit the threads from 4 nodes per core | |
| [portable-build](portable-build.md) | Build releases for processors without ADX | |
| [application-boundary](application-boundary.md) | Pass an opaque payload to an `Application` | |
| [mechanisms](mechanisms.md) | Split the consensus engine, and share bans and backoffs | |
| [layers](layers.md) | Move the storefront out of the gateway, and enforce the order of imports | |
| [committee-and-health](committee-and-health.md) | Give each job of a committee a type, and rate a node on one scale | |

## Testing and measurement

| Entry | Decision | Replaced |
|---|---|---|
| [simulation](simulation.md) | Run all roles from one seed, with a signature double and planted bugs | |
| [promise-check](promise-check.md) | Commit the driver that checks the guarantees under faults | |
| [test-checks](test-checks.md) | Count blame in one function, and run nodes under the race detector | |
| [long-tests](long-tests.md) | Skip long tests unless a build tag or `-run` selects them | |
| [review](review.md) | Record an independent reading of the changes since `198a0f1` | |
| [scheduler-reading](scheduler-reading.md) | Record an independent reading of scheduling, admission and peer selection | |
| [release-reading](release-reading.md) | Record an independent reading of the changes since `c2dba18`, and of the altered tests | |
| [ablation](ablation.md) | Turn off each mechanism alone in the model, and count the tuned constants | |
| [consensus-review](consensus-review.md) | Skip only silent leaders while a batch may be censored, and blame a late delegation on its sender | |
| [audit](audit.md) | Verify chunks in parallel, from the proofs of one serial pass | |
| [load](load.md) | Generate open-loop load, and verify every receipt | |
| [benchmark](benchmark.md) | Run one command on every machine, from a common start time | |
| [height-trace](height-trace.md) | Join the timed events of all nodes by height | |
| [drop-day-model](drop-day-model.md) | Model the full network with the production roles and counted costs | |
| [drop-day](drop-day.md) | Record every full-size run | |
| [baseline](baseline.md) | Compare against the first complete commit | |
| [cometbft-baseline](cometbft-baseline.md) | Compare against CometBFT with the same engine | |
| [soak](soak.md) | Merge free slots of the state cache, and use one malloc arena | |
| [shared-cores](shared-cores.md) | Take CPU time from pinned cores as the measured hypervisors did | |
| [where-the-time-goes](where-the-time-goes.md) | A measurement: each phase's tail and each machine's time on 900 nodes, at commit d3b75baa | |
| [weights-on-900-nodes](weights-on-900-nodes.md) | A measurement: commit 41a90a8a beside d3b75baa, and what bounds its rate | |
| [behind-the-verifiers](behind-the-verifiers.md) | A measurement: what bounds the rate of 900 nodes without contract work | |
| [capacity-on-900-nodes](capacity-on-900-nodes.md) | A measurement: the waits and the capacity after the cheaper messages, chunks and execution | |
| [limits-on-900-nodes](limits-on-900-nodes.md) | A measurement: players, an overload, a stall, an outage and an epoch change | |
| [scaling-curve](scaling-curve.md) | A measurement: the capacity with 6, 12 and 24 cores for verifiers and workers | |
| [failures-on-900-nodes](failures-on-900-nodes.md) | A measurement: an outage, copies, an overload and Byzantine nodes at the peak | |
| [proof-costs](proof-costs.md) | A measurement: the proofs of rules version 6 add 2.5% to the CPU time and 2.8% to the bytes | |
| [release-measurements](release-measurements.md) | A measurement: the release beside d3b75baa on networks A, H and W | |
| [bug-fix-costs](bug-fix-costs.md) | A measurement: the fixes after 832d8504 beside that release, on one machine | |
