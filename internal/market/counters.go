package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// MakeAccountCountersKey returns the key of the Counters of account.
func MakeAccountCountersKey(account uint64) state.Key {
	return contract.MakeKey(contract.TableAccount, account, fieldCounters, 0)
}

// ParseAccountCountersKey is the inverse of MakeAccountCountersKey. isCounters is false for any other key.
func ParseAccountCountersKey(key state.Key) (account uint64, isCounters bool) {
	return binary.BigEndian.Uint64(key[1:]), key[0] == contract.TableAccount && key[9] == fieldCounters
}

// MakeItemCountersKey returns the key of the Counters of item, which count its changes after the mint for RoleParty.
func MakeItemCountersKey(item ItemID) state.Key {
	return contract.MakeKey(tableDrop, item.Drop, fieldCounters, item.Serial)
}

// Counters is the record that proves a history or an inventory complete. Its encoding is the varints Events[RoleParty],
// ItemCount (zigzag) and the other Events, without trailing zeros but the first. Later rules may append to it.
type Counters struct {
	// Events counts the transactions under protocol.Rules6 and later, by the Role in them.
	Events [RoleCount]uint64
	// ItemCount is the number of items of an account, less those that a genesis with protocol.Rules6 gave it. In a
	// ledger with an older genesis it is complete only with CounterStatus.HasItemCounts.
	ItemCount int64
}

func (c *Counters) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, c.Events[RoleParty])
	firstLength := len(buffer)
	buffer = binary.AppendVarint(buffer, c.ItemCount)
	for _, count := range c.Events[1:] {
		buffer = binary.AppendUvarint(buffer, count)
	}
	for len(buffer) > firstLength && buffer[len(buffer)-1] == 0 {
		buffer = buffer[:len(buffer)-1]
	}
	return buffer
}

// DecodeCounters returns the Counters with the state value value, which may be absent.
func DecodeCounters(value []byte) (counters Counters) {
	var numbers [RoleCount + 1]uint64
	for index := 0; index < len(numbers) && len(value) > 0; index++ {
		number, size := binary.Uvarint(value)
		numbers[index], value = number, value[max(size, 1):] // Only a forged state has an invalid varint.
	}
	counters.Events[RoleParty], counters.ItemCount = numbers[0], int64(numbers[1]>>1)^-int64(numbers[1]&1)
	copy(counters.Events[1:], numbers[2:])
	return counters
}

// MakeCounterStatusKey returns the key of the CounterStatus.
func MakeCounterStatusKey() state.Key {
	return contract.MakeKey(contract.TableGlobal, 0, fieldCounterStatus, 0)
}

// CounterStatus says what the Counters cover in a ledger whose genesis precedes protocol.Rules6. It is absent until the
// first chunk under those rules, and in any other ledger.
type CounterStatus struct {
	// FirstHeight is that of the first counted event.
	FirstHeight uint64
	// HasItemCounts is set once the migration has added every older item to the ItemCount of its owner.
	HasItemCounts bool
	// The migration has counted the items below nextKey.
	nextKey state.Key
}

// Code implements wire.Coder.
func (s *CounterStatus) Code(c *wire.Codec) {
	wire.Uint(c, &s.FirstHeight)
	if c.Bool(&s.HasItemCounts); !s.HasItemCounts {
		s.nextKey.Code(c)
	}
}

// DecodeCounterStatus decodes the value of MakeCounterStatusKey. While that is absent, FirstHeight is above every height.
func DecodeCounterStatus(value []byte) (CounterStatus, error) {
	if len(value) == 0 {
		return CounterStatus{FirstHeight: protocol.MaxLocationHeight, nextKey: MakeDropKey(0)}, nil
	}
	return decodeRecord[CounterStatus]("counter status", value)
}
