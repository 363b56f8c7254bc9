// Package archive keeps a node's sealed blocks in the external archive, a bucket that nobody trusts. Package segments has its format.
//
// A Bucket reads and writes verified blocks. An Archiver uploads each complete segment, deletes the local blocks below the
// retention floor, and notices lost segments, which the node's backfill then fetches again.
//
// A clone of the network may have written to the external archive, and its blocks have valid seals. Every read therefore compares
// the block's result with the node's own chain, which package ancestry keeps (I21). A segment of another ledger counts as damaged,
// but stays: this ledger's is stored beside it, under a name with its last result ID.
//
// An unreadable segment is repaired like a damaged one, unless another read fails too: that of the one-byte object "read-test",
// or else of other objects. While listings fail, deletions continue only if one has succeeded since the start of the node and of the epoch.
package archive
