// Package replica keeps the sealed state and the archive of sealed blocks, for gateways (Replica)
// and executors (Primary).
//
// # Protocol
//
// Seal records come from consensus nodes, through package follower, and their evidence is verified
// before they are archived. The content of a block comes from executors in parts of 8 chunks. A
// BlockPart repeats the block and the result, so it is checked against the result's commitments on
// arrival, and is used once that result is sealed.
//
//	StreamRequest  gateway to executor        push each executed, finalized block, for 3 s
//	BlockPart      executor to either         pushed before the seal, or requested
//	PartName    either to executor         one part of a sealed block
//	PartRefusal    executor to either         the part is absent or the sender is over its rate
//	statesync.PageName    either to executor         the first entries of a key range
//	StatePage      executor to either         their range proof with a seal, or a refusal
//	Holdings       either to either           the sealed heights that the sender has
//	BlocksName  either to either           blocks for a backfill, also from the external archive
//	BlocksFragment either to either           a piece of their encoding
//	OldSealRequest gateway to executor        the seal of a pruned height
//	OldSealReply   executor to gateway        that seal, or a refusal
//
// A gateway leases one nearby executor. A part that is missing at the seal is requested at once
// from another executor, and a source that misses several heights is replaced. Catch-up is the same
// pull, over a bounded window of heights and spread over all executors (I7).
//
// A Primary also holds unsealed writes, which it reverses from their Old leaves. It takes sealed
// blocks from its own results, and pulls them only while it is catching up. If nobody serves
// the next height, it executes that height from its batches.
//
// Consensus nodes keep the records of the current epoch only. Those of earlier ones are requested from
// executors, with a SealRequest.
//
// # Snapshots and retention
//
// A node fetches a snapshot if that is cheaper than replay, or if f+1 executors have pruned its next
// height. It takes the latest seal as its base and overwrites its trie with pages, each proven
// against a seal from the base on. The state is incomplete, and is neither read nor executed on,
// until replay from the base reaches the highest of those seals and the root matches. A replay that gets no
// parts fetches whole blocks, also from the archives of peers. Neither needs a new seal.
//
// The skipped heights are then backfilled in the background, down to the retention floor. Until
// then, and after pruning, a lookup returns ErrNotRetained. An executor takes the blocks that no other
// executor serves from a gateway, also those above its sealed height. A gateway therefore neither prunes a block nor
// is ready until f+1 executors claim it, or its own external archive has it.
//
// # Faults
//
// No executor is trusted: one that is silent, refuses or sends a wrong part is skipped for a time.
// Its late reply is still used, so a slow link costs only time.
// Progress needs one reachable honest executor that has the height. A wrong state root after sealed
// writes, or a sealed result that does not extend the last one, stops the node.
//
// # Persisted state
//
// The store "archive" holds the sealed blocks, with each chunk under its own key. It is synced
// within 200 ms, together with the set of its heights, and a lost suffix is fetched again. It also holds the forked and
// the linked heights of the external archive. The store "checkpoint"
// holds the pages of the state, written back while sealing continues, or fetched as a snapshot. A start replays
// the archived writes from the height at which the last complete write-back began, and checks the state root. If the
// archive ends below the newest page, the state is incomplete as after a snapshot.
package replica
