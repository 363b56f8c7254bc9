// Package execution is the state transition function, shared by executors, verifiers and audits,
// and the parallel engine around it. It knows no operation: an Application declares and runs each payload.
//
// # Runs and validation
//
// A run is one execution of the contract, full work included, on given input values. It records
// each host call with its answer. A transition commits transactions in block order: it decides the
// skips, charges the nonce and the fee, and replays a run against the actual values. The run is
// valid if every answer is the same, and the contract is deterministic, so the result equals
// sequential execution whichever runs were tried (I11). A deferred operation answers only success
// or failure, so a run stays valid when a counter changes.
//
// When no run is valid for the next transaction, the transition looks ahead and requests the runs
// that will probably be valid. Its guesses affect only speed. VerifyChunk, BuildChunkData and
// ExecuteBlock serve the requests on local cores, or on one core run each operation when it is due. An Engine also speculates on batches before they
// are ordered, and distributes runs and signature checks over local cores and workers.
//
// # Bounds
//
// The work for a block is linear in its positions, whatever its transactions are (I23). An operation has at most one speculative
// run, one first run and one on exact inputs. All further runs are guesses, of which a block has 2*wastedRunsPerPosition for each position.
// A plan follows only a result, and covers shortHorizon positions or what earlier results have paid for. It replays at most
// maxRunCount runs of an operation, which gets at most maxHedgeSearchCount searches for a hedge.
//
// # Speculation
//
// A speculative run starts from the latest state, adjusted by a prediction for each key that
// unexecuted speculations write or increment. Predictions assume that transactions are ordered as
// they arrived. A wrong one costs a rerun.
//
// # Stages of a block
//
// An Engine parses a block and loads its keys on all cores, commits it on one, and writes it to the trie on all.
// Two overlaps shorten that. If Engine.PrepareBlock has named a child, that is parsed at once, and loaded between the commit and the
// write of its parent, whose slots override the trie. It is then committed while the parent is written, and that work is kept only
// if its Execute names the state root that the parent produced. Without a child, and if
// every transaction has its result, other cores write each chunk to the trie while later ones are committed, all under
// the write lock. If a rerun then proves necessary, the engine reverts those chunks before it releases the lock.
// After a block with a rerun, the next one is committed completely before it is written.
//
// # Chunks
//
// A chunk's writes are the keys that it changed or deleted. Its proof covers exactly the keys that its
// admissions and valid runs accessed. Its work digest is the Merkle root of the digests of its
// executed transactions. Before its first transaction, a chunk applies contract.MarkActivation, contract.PayOperators
// and contract.ContinueMigration. After its last one, it applies Application.FinishChunk.
//
// # Congestion
//
// A chunk has one section, or two halves if it exceeds ChunkTransactions. The first half has an odd transaction.
// A transaction depends on the earlier ones of its section that created, replaced or deleted one of its inputs.
// It also depends on those that paid its sender, unless the sender's other funds cover the fee and
// its declared MaxPayment. The same holds for a sponsor and the fee, so fees alone form no chain. A
// sponsor's account, and a keyring that admission reads, count as inputs. So do its references at admission.
// Its depth is 1 more than the highest of theirs, and it is congested if
// that exceeds CongestionLimit. Under protocol.Rules1, only the writes to a single key count.
//
// An atomic transaction adds its own chain to its depth. From protocol.Rules6 on, that counts only against later ones, so a
// section's longest chain has 2*CongestionLimit-1 runs.
//
// A transaction with IsCostly gets neither a speculative run nor a hedge. Its padding bounds the number of those in a chunk.
// Without padding, as under earlier rules, it is congested once its section has executed CongestionLimit unpadded ones.
//
// A transaction is also congested if its chunk would execute over protocol.MaxChunkLogRecords operations with
// WritesLogRecord. protocol.ResultRules.SplitChunks prevents that, unless a faulty collector has understated their number.
//
// # Workers
//
// An Engine sends a Job (message type 128) and receives a JobResult (129). Workers belong to the
// executor's operator and are trusted to compute correctly. The time in which a worker answers decides
// how much it gets. A worker may be slow, crash or lose messages: the job then also runs
// elsewhere, and the first result counts. Nothing is persisted. Workers also check the approvals of
// seal records (Engine.DelegateEvidence), for which an EpochUpdate (134) gives them each new committee.
package execution
