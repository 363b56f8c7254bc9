package statesync

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	manifestVersion, snapshotRecordVersion = 2, 1
	manifestTable                          = 'm'
)

// Manifest describes the checkpoint: the stored pages of the state. Each was written at some sealed height
// from BaseHeight on, so the pages alone are not a state. Replaying the block store above BaseHeight makes them
// one, because it overwrites every key that changed since.
type Manifest struct {
	BaseHeight uint64
	// CompleteHeight is the highest height of any stored page, which the replay must reach.
	CompleteHeight uint64
	// Base describes BaseHeight, which the block store may lack. It is nil at the genesis and may be after a migration.
	Base *Base
}

// Code implements wire.Coder.
func (m *Manifest) Code(c *wire.Codec) {
	c.Version("checkpoint", manifestVersion)
	wire.Uint(c, &m.BaseHeight)
	wire.Uint(c, &m.CompleteHeight)
	wire.Optional(c, &m.Base)
}

func (m *Manifest) addTo(batch *storage.Batch) {
	batch.Set(storage.MakeKey(manifestTable), wire.Encode(m))
}

// Base describes the base of a snapshot or of a sweep.
type Base struct {
	// CompleteHeight is the highest height of any page of the last snapshot that was stored completely.
	Seal           protocol.Seal
	CompleteHeight uint64
	// OrderedTransactions approximates the count of the block at Seal.
	OrderedTransactions uint64
}

// Code implements wire.Coder.
func (r *Base) Code(c *wire.Codec) {
	c.Version("snapshot", snapshotRecordVersion)
	r.Seal.Code(c)
	wire.Uint(c, &r.CompleteHeight)
	wire.Uint(c, &r.OrderedTransactions)
}
