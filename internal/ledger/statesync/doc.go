// Package statesync keeps a node's State at the sealed height: in memory, on disk as a checkpoint, and from peers as a snapshot.
//
// # Checkpoints
//
// The store "checkpoint" holds the pages of the state, which a Checkpointer writes back while sealing continues. A start replays
// the stored blocks from the height at which the last complete write-back began, and checks the state root. If the block
// store ends below the newest page, the state is incomplete as after a snapshot.
//
// The blocks after the last checkpoint are always kept. A checkpoint begins after at most 192 MiB of blocks, and a deleted entry
// frees its disk space within two checkpoints. A corrupt store, or one with a wrong root, is rebuilt at the next start.
//
// # Snapshots
//
// A Client takes the latest seal as its base, and overwrites the trie with pages from the Servers of executors. Each page is proven
// against a seal from the base on, and is written only once the node's own result of that height has the same state root, because a
// clone's seals are valid too. The state is incomplete, and is neither read nor executed on, until replay from the base reaches the
// highest of those seals and the root matches.
package statesync
