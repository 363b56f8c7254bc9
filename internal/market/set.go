package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	fieldSet = 66
	// MaxSetDrops bounds Set.Drops, so that the record fits a state value with any IDs.
	MaxSetDrops = 100
)

// MakeSetKey returns the key of a Set. The IDs of sets are independent of those of drops.
func MakeSetKey(set uint64) state.Key { return contract.MakeKey(tableDrop, set, fieldSet, 0) }

// Set is a group of drops. The first drop that names its ID creates it, and only that drop's Creator can add more.
type Set struct {
	Creator uint64 `json:"creator"`
	// Drops is in the order of their creation.
	Drops []uint64 `json:"drops"`
}

// Code implements wire.Coder.
func (s *Set) Code(c *wire.Codec) {
	wire.Uint(c, &s.Creator)
	wire.ListFunc(c, &s.Drops, MaxSetDrops, wire.Uint[uint64])
}

// DecodeSet decodes the value of a MakeSetKey.
func DecodeSet(value []byte) (Set, error) { return decodeRecord[Set]("set", value) }

func (c runContext) addToSet(setID, drop uint64) protocol.Code {
	set, err := DecodeSet(c.Read(MakeSetKey(setID)))
	switch {
	case err == nil && set.Creator != c.sender:
		return CodeNotCreator
	case len(set.Drops) == MaxSetDrops:
		return CodeSetFull
	}
	c.Write(MakeSetKey(setID), wire.Encode(&Set{c.sender, append(set.Drops, drop)}))
	return protocol.CodeNone
}
