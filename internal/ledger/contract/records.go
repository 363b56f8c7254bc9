package contract

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/crypto/eddsa"
)

const (
	// CounterBytes is the length of a counter, which is the prefix of its value.
	CounterBytes = 8

	// AccountBytes is the length of an encoded Account.
	AccountBytes = CounterBytes + len(eddsa.PublicKey{})
)

// ErrInvalidRecord reports a value that is absent or is not an encoding of the expected record.
var ErrInvalidRecord = errors.New("invalid state record")

// Account is the record of a MakeAccountKey.
type Account struct {
	PublicKey eddsa.PublicKey
	Balance   uint64
}

// Encode returns the state value of a.
func (a Account) Encode() []byte { return a.AppendTo(make([]byte, 0, AccountBytes)) }

// AppendTo appends the result of Encode to buffer.
func (a Account) AppendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, a.Balance), a.PublicKey[:]...)
}

// DecodeAccount is the inverse of Account.Encode.
func DecodeAccount(value []byte) (Account, error) {
	if len(value) != AccountBytes {
		return Account{}, fmt.Errorf("%w: account has %d bytes, expected %d", ErrInvalidRecord, len(value), AccountBytes)
	}
	return Account{PublicKey: eddsa.PublicKey(value[CounterBytes:]), Balance: binary.BigEndian.Uint64(value)}, nil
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
