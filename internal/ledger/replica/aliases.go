package replica

import (
	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/blockstore"
)

// Sealed is the block that a Replica or a Primary delivers.
type Sealed = blockstore.Sealed

// The errors of the parts of a replica that its methods return.
var (
	ErrNotFound      = blockstore.ErrNotFound
	ErrNotRetained   = blockstore.ErrNotRetained
	ErrForkedArchive = archive.ErrForkedArchive
)
