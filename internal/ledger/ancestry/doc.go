// Package ancestry keeps the result header of every height of a node's own chain, and proves them to clients (I21).
//
// A valid seal does not show that a result is of this chain, because a clone of the network has the same keys. A parent ID
// does. A Store therefore takes only the results that the node has committed or has from its consensus nodes, and their
// ancestors. A block of an archive or a peer is used only if its result is among them.
//
// A Tracer obtains the headers that a snapshot or a missed epoch has skipped, and those from before the store existed. It
// follows the parent IDs downwards, through the node's disk, its peers and its archive, none of which it trusts.
// If a block is lost and no node has its header, the earlier heights of that epoch are unusable until its segment is restored.
//
// # Persisted state
//
// The store "ancestry" holds the headers, which are never pruned, and the subtrees of their accumulator: about 170 bytes
// for each height. It is derived data: whatever it loses is traced again, and subtrees that differ from a seal's accumulator
// are computed again. Only the set of its heights is in memory.
//
// # The accumulator
//
// Each result names its parent, and from Rules6 on each block holds an accumulator: the peaks of a Merkle tree of all sealed results.
// One seal therefore proves an earlier height to a client with about 30 hashes.
package ancestry
