// Package replica keeps the sealed state and the sealed blocks of a gateway (Replica) or an executor (Primary) current.
// It joins these packages:
//
//	statesync   the state, its checkpoints and snapshots
//	blockstore  the blocks on the node's disk
//	archive     the blocks in the external bucket
//	ancestry    the result headers that prove old blocks
//	follower    the finalized chain and its seal records
//	upstream    the choice of the gateways that a gateway follows, and its own feed
//	fetch       every transfer that a node requests from an executor or a gateway
//
// # New heights
//
// Seal records come from consensus nodes, and their evidence is verified before they are stored. The records of earlier epochs
// are fetched from executors. The content of a block comes from executors in parts of 8 chunks. A BlockPart repeats the block
// and the result, so it is checked on arrival, and is used once that result is sealed.
//
//	StreamRequest  gateway to executor  push each executed, finalized block, for 3 s
//	BlockPart      executor to gateway  a part, pushed before the seal
//	Holdings       either to either     the sealed heights that the sender has
//
// A gateway leases one nearby executor. A part that is missing at the seal replaces that source,
// and is fetched at once from another executor. Catch-up is the same
// fetch, over a bounded window of heights and spread over all executors (I7).
//
// A Primary also holds unsealed writes, which it reverses from their Old leaves. It takes sealed
// blocks from its own results, and fetches them only while it is catching up. If nobody serves
// the next height, it executes that height from its batches.
//
// The block store is synced within 200 ms, and a lost suffix is fetched again.
//
// # Snapshots and backfill
//
// A node fetches a snapshot if that is cheaper than replay, if f+1 executors have pruned its next height, or if nobody
// serves that height for 10 s. A replay that gets no parts fetches whole blocks, also from the archives of peers. Neither needs a new seal.
//
// The skipped heights are then backfilled in the background, down to the retention floor. Until
// then, and after pruning, a lookup returns ErrNotRetained. An executor takes the blocks that no other
// executor serves from a gateway, also those above its sealed height. A gateway therefore neither prunes a block nor
// is ready until f+1 executors claim it, or its own archive has it.
//
// An executor serves without a block once every other executor has said that it lacks it, and a gateway once all but f have. Both keep
// asking for it. An executor that has deleted old blocks does not serve while it cannot list its archive.
//
// # Followers
//
// A gateway serves other gateways all that an executor does. One with upstreams takes it from those in place of the executors
// (package upstream). An upstream's claim of a block never counts as a copy: it passes on the executors' signed claims, as RelayedHoldings.
//
// # Faults
//
// No peer is trusted. Progress needs one reachable honest executor that has the height. A wrong state root after sealed
// writes, or a block or seal of the network that contradicts the node's own heights, stops the node. A snapshot compares none,
// so a gateway serves the heights below it only once it has traced them.
package replica
