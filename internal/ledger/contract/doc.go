// Package contract is the ledger's side of the application boundary: accounts, nonces, fees and
// admission, and the Declaration and Host through which an operation reaches the state. It knows no operation.
//
// # State
//
// A key is [table 1][id 8][field 1][sub-id 8], with big-endian integers, so that the keys of one
// id share most of a proof. A counter is the first 8 bytes of a value, big-endian.
//
//	table  id       field  sub-id       value
//	0      0        0      0            fee pool: counter, then its epoch (8 bytes) after the first payout
//	0      0        6      0            height of the latest migration step, or 2^64-1 after the last: counter
//	1      account  0      0            balance: counter, then the primary key
//	1      account  1      nonce / 256  used nonces: bit n%8 of byte n%256/8, no trailing zero byte
//	1      account  3      see below    a bucket of expiring nonces
//	1      account  4      0            Keyring: the start of a recovery as a counter, then the further keys
//	1      account  6      nonce / 256  expiring nonces of atomic transactions, in the form of the used nonces
//	128    0        0      0            counter: the height of the first chunk under protocol.Rules6
//
// An absent counter is 0. An operation may delete keys of the tables 129 to 191, and no others.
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
// Another transaction with the same nonce can, unless a revocation has set the bit in the word's key.
// From protocol.Rules5 on, field 6 keeps the nonces of atomic transactions, so that no revocation of an executed
// draft succeeds. Nothing else reads it.
//
// # Execution
//
// The application declares the inputs of a transaction when it is parsed.
// CheckAdmission decides whether a transaction is skipped, at no contract work. Run executes an
// admitted transaction. It reaches the state only through a Host and always pays the full work
// (I10).
package contract
