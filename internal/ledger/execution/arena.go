package execution

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
)

// arena allocates immutable values from shared blocks. The zero value is ready to use.
type arena struct{ block []byte }

// reserveBytes returns an empty slice with capacity size. Blocks double, up to 64 KiB.
func (a *arena) reserveBytes(size int) []byte {
	if cap(a.block)-len(a.block) < size {
		a.block = make([]byte, 0, max(size, 128, min(2*cap(a.block), 64<<10)))
	}
	start := len(a.block)
	a.block = a.block[:start+size]
	return a.block[start : start : start+size]
}

func (a *arena) copyValue(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return append(a.reserveBytes(len(value)), value...)
}

func (a *arena) joinValue(counter uint64, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64(a.reserveBytes(contract.CounterBytes+len(suffix)), counter), suffix...)
}

func (a *arena) replaceCounter(value []byte, counter uint64) []byte {
	return a.joinValue(counter, value[min(len(value), contract.CounterBytes):])
}
