package market

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol/wire"
)

const (
	unlistedItemBytes = 8
	listedItemBytes   = 16
)

// Item is the record of a MakeItemKey. Price is 0 unless Listed.
type Item struct {
	Owner  uint64
	Listed bool
	Price  uint64
}

// Encode returns the state value of i.
func (i Item) Encode() []byte { return i.appendTo(make([]byte, 0, listedItemBytes)) }

func (i Item) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, i.Owner)
	if i.Listed {
		buffer = binary.BigEndian.AppendUint64(buffer, i.Price)
	}
	return buffer
}

// DecodeItem is the inverse of Item.Encode.
func DecodeItem(value []byte) (Item, error) {
	switch len(value) {
	case unlistedItemBytes:
		return Item{Owner: binary.BigEndian.Uint64(value)}, nil
	case listedItemBytes:
		return Item{Owner: binary.BigEndian.Uint64(value), Listed: true, Price: binary.BigEndian.Uint64(value[unlistedItemBytes:])}, nil
	}
	return Item{}, fmt.Errorf("%w: item has %d bytes, expected %d or %d", contract.ErrInvalidRecord, len(value), unlistedItemBytes, listedItemBytes)
}

// Drop is the record of a MakeDropKey. It never changes. A Limit of 0 means no limit per account.
type Drop struct {
	Creator, Supply, Price, Limit, RoyaltyBps, StartTimeMs uint64
	Metadata                                               []byte
}

// Code implements wire.Coder.
func (d *Drop) Code(c *wire.Codec) {
	for _, field := range [...]*uint64{&d.Creator, &d.Supply, &d.Price, &d.Limit, &d.RoyaltyBps, &d.StartTimeMs} {
		wire.Uint(c, field)
	}
	if d.RoyaltyBps > maxRoyaltyBps {
		c.Reject("RoyaltyBps=%d exceeds %d", d.RoyaltyBps, maxRoyaltyBps)
	}
	c.Bytes(&d.Metadata, MaxMetadataBytes)
}

// maxRoyaltyBps is a royalty of the whole price.
const maxRoyaltyBps = 10_000

// Encode returns the state value of d.
func (d Drop) Encode() []byte { return wire.Encode(&d) }

// DecodeDrop is the inverse of Drop.Encode. Metadata aliases value.
func DecodeDrop(value []byte) (Drop, error) {
	var drop Drop
	if err := wire.Decode(value, &drop); err != nil {
		return Drop{}, fmt.Errorf("%w: drop: %w", contract.ErrInvalidRecord, err)
	}
	return drop, nil
}
