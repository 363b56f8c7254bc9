package market

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// DropStatus says whether the creator lets a drop sell. The numbers are part of the format.
type DropStatus uint8

// DropEnded is final, and cancels a raffle.
const (
	DropActive DropStatus = iota
	DropPaused
	DropEnded
)

func (s DropStatus) String() string { return [...]string{"active", "paused", "ended"}[s] }

// MarshalText implements encoding.TextMarshaler.
func (s DropStatus) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Drop is the record of a MakeDropKey. Only Status and Draw ever change. A Limit of 0 means no limit per account.
type Drop struct {
	Creator, Supply, Price, Limit, RoyaltyBps, StartTimeMs uint64
	Metadata                                               []byte

	// The remaining fields are encoded only if one of them is set, so that older clients read an ordinary drop.
	Status DropStatus
	// Cosigner must send or sponsor each purchase or entry.
	Cosigner protocol.OptionalAccount
	// EndTimeMs ends the entries of a raffle. It is 0 in any other drop.
	EndTimeMs uint64
	Draw      Draw
	// Scope is that of the Terms of a drop that is no raffle, so that a purchase reads no further key.
	Scope TermsScope
	// IsEdition is set if the items come only from the packs of the drop Pack. Such a drop is always DropPaused, which is all
	// that an older client sees.
	IsEdition bool
	Pack      uint64
}

// MayHaveTerms reports whether the MakeTermsKey of d can be present.
func (d *Drop) MayHaveTerms() bool { return d.Scope != ScopeNone || d.IsRaffle() }

// IsRaffle reports whether d takes entries instead of purchases.
func (d *Drop) IsRaffle() bool { return d.EndTimeMs > 0 }

func (d *Drop) isExtended() bool {
	return d.Status != DropActive || d.Cosigner.IsSet || d.MayHaveTerms()
}

// Code implements wire.Coder.
func (d *Drop) Code(c *wire.Codec) {
	for _, field := range [...]*uint64{&d.Creator, &d.Supply, &d.Price, &d.Limit, &d.RoyaltyBps, &d.StartTimeMs} {
		wire.Uint(c, field)
	}
	if d.RoyaltyBps > protocol.MaxBps {
		c.Reject("RoyaltyBps=%d exceeds %d", d.RoyaltyBps, protocol.MaxBps)
	}
	if c.Bytes(&d.Metadata, MaxMetadataBytes); !d.isExtended() && !c.HasInput() {
		return
	}
	if wire.Uint(c, &d.Status); d.Status > DropEnded {
		c.Reject("Status=%d exceeds %d", d.Status, DropEnded)
	}
	d.Cosigner.Code(c)
	if wire.Uint(c, &d.EndTimeMs); d.IsRaffle() {
		d.Draw.Code(c)
	} else {
		d.codeScope(c)
	}
}

// codeScope codes Scope and the Pack of an edition in the form of a Draw. Older clients reject trailing bytes, but ignore the draw
// of a drop that is no raffle.
func (d *Drop) codeScope(c *wire.Codec) {
	hasScope := d.Scope != ScopeNone || d.IsEdition
	if c.Bool(&hasScope); hasScope {
		wire.Uint(c, &d.Scope)
		c.Bool(&d.IsEdition)
		var rest [len(protocol.Hash{}) - 1]byte
		binary.BigEndian.PutUint64(rest[:], d.Pack)
		c.Fixed(rest[:])
		d.Pack = binary.BigEndian.Uint64(rest[:])
	}
}

// Encode returns the state value of d.
func (d Drop) Encode() []byte { return wire.Encode(&d) }

// DecodeDrop is the inverse of Drop.Encode. Metadata aliases value.
func DecodeDrop(value []byte) (drop Drop, _ error) {
	c := wire.MakeDecoder(value)
	drop.Code(&c)
	if err := c.FinishDecoding(); err != nil {
		return Drop{}, fmt.Errorf("%w: drop: %w", contract.ErrInvalidRecord, err)
	}
	return drop, nil
}
