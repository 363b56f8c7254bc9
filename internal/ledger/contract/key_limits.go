package contract

import (
	"encoding/binary"
	"math"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// PermissionSponsor lets a LimitedKey sponsor. The application defines the other bits of Permissions.
	PermissionSponsor uint64 = 1
	// NoDailyLimit is the DailyLimit of a key that may spend any amount. Before protocol.Rules5, its spending is not recorded.
	NoDailyLimit uint64 = math.MaxUint64

	dayMs = 24 * 3600 * 1000
)

// LimitedKey is a key that signs alone, whatever the Keyring's Threshold, but only within its limits.
type LimitedKey struct {
	Key         protocol.AccountKey
	Permissions uint64
	// DailyLimit bounds the sum, in one UTC day, of the fees that the key pays and of the
	// Declaration.GetSpending of its successful operations.
	DailyLimit uint64
	// EndTimeMs is the block time from which the key is expired, or 0.
	EndTimeMs uint64
}

// Code implements wire.Coder.
func (k *LimitedKey) Code(c *wire.Codec) {
	k.Key.Code(c)
	wire.Uint(c, &k.Permissions)
	wire.Uint(c, &k.DailyLimit)
	wire.Uint(c, &k.EndTimeMs)
}

// checkRequest returns the code that skips a transaction in which k signs request, or CodeNone.
func (k *LimitedKey) checkRequest(get func(state.Key) []byte, request *keyRequest, timeMs uint64) protocol.Code {
	// An operation that needs no permission still needs a key that is not only a sponsor's.
	isOnlyForSponsoring := request.permissions == 0 && k.Permissions == PermissionSponsor
	switch {
	case k.EndTimeMs != 0 && timeMs >= k.EndTimeMs:
		return protocol.CodeKeyExpired
	case request.permissions&^k.Permissions != 0 || isOnlyForSponsoring:
		return protocol.CodeKeyNotPermitted
	case k.DailyLimit == NoDailyLimit:
		return protocol.CodeNone
	}
	spent := DecodeSpending(get(MakeSpendingKey(request.account, k.Key)), timeMs)
	if AddSaturating(spent, request.amount) > k.DailyLimit {
		return protocol.CodeOverKeyLimit
	}
	return protocol.CodeNone
}

// DecodeSpending returns what value, that of a MakeSpendingKey, records for the UTC day of timeMs.
func DecodeSpending(value []byte, timeMs uint64) uint64 {
	if GetCounter(value[min(len(value), CounterBytes):]) != timeMs/dayMs {
		return 0
	}
	return GetCounter(value)
}

// AppendSpending appends to buffer the value that replaces value after a further amount is spent at timeMs.
func AppendSpending(buffer, value []byte, amount, timeMs uint64) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, AddSaturating(DecodeSpending(value, timeMs), amount))
	return binary.BigEndian.AppendUint64(buffer, timeMs/dayMs)
}

// AddSaturating returns a+b, or the largest uint64 if that overflows.
func AddSaturating(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
