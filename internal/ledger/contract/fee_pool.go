package contract

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// FeePool is the record of MakeFeePoolKey.
type FeePool struct {
	Balance uint64
	// Epoch is the one whose operators will share Balance. It is 0 until the first payout.
	Epoch uint64
}

// DecodeFeePool returns the pool with the state value value, which may be absent.
func DecodeFeePool(value []byte) FeePool {
	return FeePool{GetCounter(value), GetCounter(value[min(len(value), CounterBytes):])}
}

// PayOperators precedes each chunk. In the first chunk of an epoch, it divides the fee pool among the nodes of the
// epoch that collected it. A share without an existing account, and the remainder, stay in the pool. set takes
// ownership of its value.
func PayOperators(get func(state.Key) []byte, set func(state.Key, []byte), committee *protocol.Committee) {
	if committee.Epoch == 0 || committee.Parameters.RulesVersion < protocol.Rules3 {
		return
	}
	pool := DecodeFeePool(get(MakeFeePoolKey()))
	if pool.Epoch >= committee.Epoch {
		return
	}
	payout := committee.ComputePayout(pool.Epoch)
	share := payout.ComputeShare(pool.Balance)
	for _, id := range payout.Accounts {
		if account, err := DecodeAccount(get(MakeAccountKey(id))); err == nil {
			account.Balance, pool.Balance = account.Balance+share, pool.Balance-share
			set(MakeAccountKey(id), account.Encode())
		}
	}
	set(MakeFeePoolKey(), binary.BigEndian.AppendUint64(EncodeCounter(pool.Balance), committee.Epoch))
}
