package contract

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// CounterBytes is the length of a counter, which is the prefix of its value.
	CounterBytes = 8

	accountBytes      = CounterBytes + len(eddsa.PublicKey{})
	unlistedItemBytes = 8
	listedItemBytes   = 16
)

// ErrInvalidRecord reports a value that is absent or is not an encoding of the expected record.
var ErrInvalidRecord = errors.New("invalid state record")

// Account is the record of a MakeAccountKey.
type Account struct {
	PublicKey eddsa.PublicKey
	Balance   uint64
}

// Encode returns the state value of a.
func (a Account) Encode() []byte { return a.appendTo(make([]byte, 0, accountBytes)) }

func (a Account) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, a.Balance), a.PublicKey[:]...)
}

// DecodeAccount is the inverse of Account.Encode.
func DecodeAccount(value []byte) (Account, error) {
	if len(value) != accountBytes {
		return Account{}, fmt.Errorf("%w: account has %d bytes, expected %d", ErrInvalidRecord, len(value), accountBytes)
	}
	return Account{PublicKey: eddsa.PublicKey(value[CounterBytes:]), Balance: binary.BigEndian.Uint64(value)}, nil
}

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
	return Item{}, fmt.Errorf("%w: item has %d bytes, expected %d or %d", ErrInvalidRecord, len(value), unlistedItemBytes, listedItemBytes)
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
	c.Bytes(&d.Metadata, protocol.MaxMetadataBytes)
}

// maxRoyaltyBps is a royalty of the whole price.
const maxRoyaltyBps = 10_000

// Encode returns the state value of d.
func (d Drop) Encode() []byte { return wire.Encode(&d) }

// DecodeDrop is the inverse of Drop.Encode. Metadata aliases value.
func DecodeDrop(value []byte) (Drop, error) {
	var drop Drop
	if err := wire.Decode(value, &drop); err != nil {
		return Drop{}, fmt.Errorf("%w: drop: %w", ErrInvalidRecord, err)
	}
	return drop, nil
}

// EncodeCounter returns the state value of a counter.
func EncodeCounter(count uint64) []byte { return binary.BigEndian.AppendUint64(nil, count) }

// DecodeCounter is the inverse of EncodeCounter. An absent counter is 0.
func DecodeCounter(value []byte) (uint64, error) {
	if len(value) != 0 && len(value) != CounterBytes {
		return 0, fmt.Errorf("%w: counter has %d bytes, expected %d", ErrInvalidRecord, len(value), CounterBytes)
	}
	return GetCounter(value), nil
}

// GetCounter returns the counter that value starts with, or 0 if value is absent.
func GetCounter(value []byte) uint64 {
	if len(value) < CounterBytes {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}
