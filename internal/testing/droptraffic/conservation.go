package droptraffic

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// CheckConservation returns an error unless SumFunds equals the total supply.
func CheckConservation(values map[state.Key][]byte, genesisSupply uint64) error {
	supply := *market.DecodeFunds(selectValues(values, market.ListFundsKeys()), genesisSupply).Supply
	if total := SumFunds(values); total != supply {
		return fmt.Errorf("funds are not conserved: balances, escrows and the fee pool sum to %d, expected the supply of %d", total, supply)
	}
	return nil
}

// SumFunds returns the sum of the balances, escrows, holds and fee pool in values.
func SumFunds(values map[state.Key][]byte) uint64 {
	total := contract.GetCounter(values[contract.MakeFeePoolKey()])
	for key, value := range values {
		total += market.GetOrderEscrow(key, value)
		switch id := binary.BigEndian.Uint64(key[1:]); key {
		case contract.MakeAccountKey(id), market.MakeHeldFundsKey(id):
			total += contract.GetCounter(value)
		case market.MakeDropKey(id):
			if raffle := ReadRaffle(values, id); raffle != nil {
				total += raffle.Escrow
			}
		}
	}
	return total
}
