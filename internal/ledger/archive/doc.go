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
//
// # Failures
//
// A segment is a compressed file of 1,024 heights, and the node deletes no object. It never creates the archive's directory, so a
// missing one is an outage, as is a symbolic link in it without a target. During an outage, requests for old heights or unknown
// transactions fail with "unavailable", at first after up to 10 s, and a node that restarts is not ready.
//
// The heights of a missing or altered segment fail with "failed_precondition", and those of an unreadable one with "unavailable".
// A missing segment is noticed within 10 s to 1 hour, by the archive's size. A damaged index object makes lookups slower or fail with
// "failed_precondition", until the gateway has stored it again. Two ledgers that share an archive overwrite each other's index objects.
// A gateway that rebuilds its index cannot list an account's old transactions, or confirm that a transaction never executed.
package archive
