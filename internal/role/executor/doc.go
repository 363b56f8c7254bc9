// Package executor is the role that runs every transaction and supplies chunks to verifiers.
//
// # Protocol
//
// An executor holds batches (package availability) and runs each speculatively on arrival. It
// executes blocks in order, at most 128 heights above the seal, and keeps the state and
// the archive in a replica.Primary, which also streams results to gateways.
//
//	VotedBlock     from consensus nodes      a block to execute and sign before its finalization
//	SignedResult   to every consensus node   after each block; repeated until the seal
//	SyncNotice     to every consensus node   after it or the verifiers sync a block, often within a SignedResult; see package chaincopy
//	DrawShare      from consensus nodes      combined into the draw; may precede the own result
//	SupplyOffer    between executors         for each result that precedes its draw
//	ChunkPush      to supplied verifiers     right after the draw
//	RelayRequest   to workers                a ChunkPush of a large result, to forward; see RelayOffer
//	VerifierReport from verifiers            an approval, or a heartbeat; see package aggregation
//	VerifyRequest  to verifiers              for an approval that no push has produced
//	ApprovalSums   to every consensus node   once every chunk has passed
//	DemotionReport to every consensus node   the weights of the verifiers
//	ChunkRequest   from verifiers            unsealed or recently sealed chunks, which gateways get through package fetch
//	MissingBatch   to every consensus node   while nobody serves an ordered batch
//	TagAccusation  to every consensus node   the wrong tags of a sealed result
//
// # Early execution
//
// A VotedBlock arrives about two message delays before the finalization, which hides the execution
// and the result's way to consensus. It is unproven, so its cost is bounded instead: the executor
// takes one per parent, only from the follower's sources, and executes it only if all its batches are
// in memory and within maxEarlyHeights and maxEarlyTransactions. It asks the other executors once for a
// batch that its author did not offer. It executes no child of the epoch's last block.
// If another block is finalized, or its source replaces it, the executor aborts or rolls back,
// keeps the speculative runs, and ignores a sender that does so often.
// The block ID is part of a result's input, so the abandoned signature spends no attempt and
// convicts nobody. A draw proves that its block will be finalized, so chunks are pushed without
// waiting for that. Gateways get a result only after its block is finalized.
//
// # Supply
//
// Each chunk is pushed to the verifiers of its first stage, and to a few spare ones while the load is low. A verifier's supplier is the
// nearest executor that finished the block before the draw, and whose recent pushes were not late.
//
// Workers forward the chunks of a block with 3.5 MB of pushes per executor. The executors of a site then take turns by chunk, and each
// sends its chunks once, to a worker. If that worker is 80 ms behind, the executor sends further chunks directly, and after 160 ms of
// silence the pending ones too.
//
// # Faults
//
// Every peer may be faulty: blocks and seals are verified by package follower, shares by their
// combination, and requests are rate-limited. A finalized void rolls back the results from its
// height. An executor that falls behind the seals, or lacks a batch of a sealed height, applies
// sealed write sets until it is near the tip again (I7). While its lag grows, it also waits for those of
// the drawn heights, so that it resumes with blocks whose runs are ready. If a sealed result differs from its own for
// the same input, the executor stops, because either its state is corrupt or the seal is wrong.
//
// # Persisted state
//
// The store "signatures" holds the input, the epoch and the ID of each signed result above the archived seal,
// synced before the signature is sent (I4). Execution is deterministic, so an executor that lost
// this store signs the same results again. The other stores belong to availability, chaincopy and
// replica.
package executor
