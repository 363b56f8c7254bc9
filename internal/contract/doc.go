// Package contract is the marketplace: its state layout, its genesis, the admission rules and the
// operations.
//
// # State
//
// A key is [table 1][id 8][field 1][sub-id 8], with big-endian integers, so that the keys of one
// account or drop share most of a proof. A counter is the first 8 bytes of a value, big-endian.
//
//	table  id       field  sub-id       value
//	0      0        0      0            fee pool: counter
//	0      0        1      0            number of accounts: counter
//	1      account  0      0            balance: counter, then the public key
//	1      account  1      nonce / 256  used nonces: bit n%8 of byte n%256/8, no trailing zero byte
//	1      account  2      drop         purchases from a drop that has a limit: counter
//	1      account  3      see below    a bucket of expiring nonces
//	2      drop     0      0            Drop, in the wire encoding
//	2      drop     1      0            number of minted items: counter
//	2      drop     2      serial       owner (8 bytes), then the price (8 bytes) if listed
//
// An absent counter is 0. No key is ever deleted.
//
// # Nonces
//
// A nonce belongs to word w = nonce / 256, and is used if the word's key or an entry in a bucket has
// its bit. A transaction with HasExpiringNonce adds to the key only if that exists already, or if all
// buckets are full. The buckets of w have the sub-ids 16^level + w%16^level, for the levels 0 to 5, and
// w has an entry in at most one of them. A bucket is a sequence of varints:
//
//	bucket = (2*horizonMs + hasOverflowed) entry{0,16}
//	entry  = w latestExpiryMs bitmapLength bitmapBytes
//
// The account's later transactions evict an entry NonceRetentionMs after its expiry, so buckets are
// reused. Every transaction behind an evicted entry has expired, and cannot execute again (I12).
//
// # Execution
//
// CheckAdmission decides whether a transaction is skipped, at no contract work. Run executes an
// admitted transaction. It reaches the state only through a Host and always pays the full work
// (I10).
package contract
