// Package archive keeps a node's sealed blocks in the external archive, a bucket that nobody trusts. Package segments has its format.
//
// A Bucket reads and writes verified blocks. An Archiver uploads each complete segment, deletes the local blocks below the
// retention floor, and notices lost segments, which the node's backfill then fetches again.
//
// A clone of the network may have written to the external archive, and its blocks have valid seals. A node therefore reads
// only linked heights there: those that it compared with its own blocks before it deleted them, and those whose segment it has
// traced by parent IDs from its own chain. A replay uses the archive for heights whose seals it knows, or as a last resort.
package archive
