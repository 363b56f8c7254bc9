// Package blockstore is a node's local store of sealed blocks.
//
// Each chunk is under its own key, so that it can be read without the rest of its block. The extent is the set of heights that
// the store holds. It has gaps after a snapshot, and begins above 1 after pruning. Its record names only blocks that were written
// before it, so it is true after any crash.
//
// The store is named "archive" on disk. In the code, that word means only the external bucket.
package blockstore
