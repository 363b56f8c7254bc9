// Package storage is the ordered key-value store that holds all durable state of a node.
package storage

import "errors"

// ErrClosed is returned by a Store that its owner has closed, which an API server may call during shutdown.
var ErrClosed = errors.New("store is closed")

// Store is an ordered key-value store, safe for concurrent use. Batches are atomic, and a crash
// preserves a prefix of the applied batches. Every error is fatal to the node.
type Store interface {
	// Get returns a copy of the value of key.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan visits the keys in [start, end) in ascending order until visit returns false. A nil end
	// is unbounded. The arguments of visit are valid only during the call.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// ScanReverse is Scan in descending order.
	ScanReverse(start, end []byte, visit func(key, value []byte) bool) error
	// Apply makes batch visible to reads. It is durable only after a later Sync returns.
	Apply(batch *Batch) error
	// Ingest is a durable Apply for a large batch that only sets strictly ascending keys. It writes the
	// data once, and a crash may preserve it without the batches that were applied before it.
	Ingest(batch *Batch) error
	// Sync blocks until every batch applied before the call is durable.
	Sync() error
}

// Profile selects the memory budget of a store.
type Profile uint8

const (
	// Small suits at most about 1 MB/s of writes and uses a few MiB.
	Small Profile = iota
	// Bulk suits tens of MB/s of large values under ascending keys.
	Bulk
	// Index suits about 200,000 small writes per second under random keys, with short scans.
	Index
	// Spool suits a few MB/s of large values that expire in key order, and uses 8 to 28 MiB.
	Spool
	// Pages suits point reads and appends of values of about 1 KiB under random keys, and uses up to 384 MiB.
	Pages
)

// OperationKind distinguishes the operations of a Batch.
type OperationKind uint8

// The kinds of Operation.
const (
	Set OperationKind = iota
	Delete
	DeleteRange
	Append
)

// Operation is one change. For DeleteRange, Value is the exclusive end key.
type Operation struct {
	Kind       OperationKind
	Key, Value []byte
}

// Batch is a list of changes. It references the caller's slices until Apply returns.
type Batch struct{ Operations []Operation }

// CountBytes returns the size of the keys and values.
func (b *Batch) CountBytes() (byteCount int) {
	for _, operation := range b.Operations {
		byteCount += len(operation.Key) + len(operation.Value)
	}
	return byteCount
}

// Set stores value under key.
func (b *Batch) Set(key, value []byte) {
	b.Operations = append(b.Operations, Operation{Set, key, value})
}

// Append adds suffix to the end of the value of key, without reading it. An absent value is empty.
func (b *Batch) Append(key, suffix []byte) {
	b.Operations = append(b.Operations, Operation{Append, key, suffix})
}

// Delete removes key.
func (b *Batch) Delete(key []byte) {
	b.Operations = append(b.Operations, Operation{Kind: Delete, Key: key})
}

// DeleteRange removes the keys in [start, end).
func (b *Batch) DeleteRange(start, end []byte) {
	b.Operations = append(b.Operations, Operation{DeleteRange, start, end})
}
