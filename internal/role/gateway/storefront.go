package gateway

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

// Storefront is the part of the client API that depends on the application. It is safe for concurrent use.
type Storefront interface {
	// GetCodeName is a CodeNamer.
	GetCodeName(code protocol.Code) string
	// AppendQueryKeys appends the state keys of query in the order of its proofs, or none if it is malformed.
	AppendQueryKeys(keys []state.Key, query *remintv1.Query) []state.Key
	// AppendReferences appends the further keys on which the meaning of value, that of key, depends. get returns the value of
	// each, on which the next one may depend.
	AppendReferences(keys []state.Key, key state.Key, value []byte, get func(state.Key) []byte) []state.Key
	// DecodeAnswer decodes records, the values of the keys of query, with their references. An error means that a record is corrupt.
	// parameters are those of the genesis. getTimeMs returns the block time of the records' height. It may read
	// the history, so it is called only if the answer depends on that time.
	DecodeAnswer(
		query *remintv1.Query, records [][]byte, references References, parameters *protocol.Parameters, getTimeMs func() uint64,
	) (*remintv1.Answer, error)
	// MakeFillerPayload returns a well-formed payload for the transactions that keep a migration running.
	MakeFillerPayload() []byte
	// OpenIndex starts to index the blocks of ledger. committee is that of epoch 0.
	OpenIndex(env node.Env, ledger *replica.Replica, committee *protocol.Committee) (Index, error)
}

// CodeNamer is protocol.Code.String with the names of the application's failure codes.
type CodeNamer func(protocol.Code) string

// Index locates transactions and writes in sealed blocks. OpenView and NewServices are safe for concurrent
// use, and the other methods run on the loop.
type Index interface {
	// Add makes the next sealed height visible from memory.
	Add(sealed *replica.Sealed)
	// SkipTo replaces Add for the heights up to sealedHeight, which a snapshot has replaced.
	SkipTo(sealedHeight uint64)
	// Flush starts to index the added heights, off the loop.
	Flush()
	// IsCurrent reports whether the index covers the latest sealed heights.
	IsCurrent() bool
	// IsBusy reports whether further heights should wait for a flush.
	IsBusy() bool
	// CheckComplete returns an error while older blocks or state wait to be indexed.
	CheckComplete() error
	// OpenView returns the view up to a sealed height, or replica.ErrIndexLagging. If isLocal, its lookups
	// return replica.ErrRemote instead of reading the external archive.
	OpenView(height uint64, isLocal bool) (IndexView, error)
	// NewServices returns the services that answer from the index and backend.
	NewServices(backend Backend) Services
}

// IndexView offers candidate locations to isMatch, and reports whether that accepted one. A view that cannot
// search all of its heights returns an error instead of false.
type IndexView interface {
	// FindTransaction searches for the executed copy of a transaction above baseHeight.
	FindTransaction(id protocol.Hash, baseHeight uint64, isMatch func(protocol.Location) (bool, error)) (bool, error)
	// FindNextWrite searches for the first chunk above height that wrote key.
	FindNextWrite(key state.Key, height uint64, isMatch func(protocol.Location) (bool, error)) (bool, error)
}

// Services are served beside LedgerService, within the same quotas.
type Services interface {
	remintv1connect.StorefrontServiceHandler
	remintv1connect.ExplorerServiceHandler
}
