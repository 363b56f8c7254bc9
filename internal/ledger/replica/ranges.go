package replica

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// ProveRange is statesync.State.ProveLatestRange. It is safe for concurrent use.
func (r *Replica) ProveRange(keys state.KeyRange, leafCount int) ([]byte, *protocol.Seal, error) {
	return r.ledger.state.ProveLatestRange(keys, leafCount)
}
