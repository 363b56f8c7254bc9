package replica

import (
	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/statesync"
)

// Sealed is the block that a Replica or a Primary delivers.
type Sealed = blockstore.Sealed

// The types of a Config, and the state of a Primary.
type (
	StateConfig = statesync.Config
	Memory      = statesync.Memory
	State       = statesync.State
)

// StateStoreName is the store of the state.
const StateStoreName = statesync.StoreName

// unknownHeight exceeds every height.
const unknownHeight = blockstore.MaxHeight

// The errors of the parts of a replica that its methods return.
var (
	ErrIncomplete  = statesync.ErrIncomplete
	ErrNotFound    = blockstore.ErrNotFound
	ErrNotRetained = blockstore.ErrNotRetained
	ErrTracing     = ancestry.ErrTracing
)
