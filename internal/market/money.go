package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/wire"
)

// Payment is the record of a MakePaymentKey: the Issue or Redeem that has used a reference.
type Payment struct {
	IsRedemption bool   `json:"redemption"`
	Account      uint64 `json:"account"`
	Amount       uint64 `json:"amount"`
}

// Code implements wire.Coder.
func (p *Payment) Code(c *wire.Codec) {
	c.Bool(&p.IsRedemption)
	wire.Uint(c, &p.Account)
	wire.Uint(c, &p.Amount)
}

// DecodePayment decodes the value of a MakePaymentKey.
func DecodePayment(value []byte) (Payment, error) { return decodeRecord[Payment]("payment", value) }

// Funds holds the ledger's totals.
type Funds struct {
	// Supply is the sum of all balances, escrows and the fee pool. If the genesis file does not state its
	// supply, it is nil until the first Issue or Redeem.
	Supply  *uint64 `json:"supply"`
	FeePool uint64  `json:"fee_pool"`
}

// ListFundsKeys returns the keys from whose values DecodeFunds derives Funds.
func ListFundsKeys() []state.Key { return []state.Key{makeSupplyKey(), contract.MakeFeePoolKey()} }

// DecodeFunds returns the totals from the values of ListFundsKeys and protocol.Money.GenesisSupply.
func DecodeFunds(values [][]byte, genesisSupply uint64) Funds {
	funds := Funds{FeePool: contract.DecodeFeePool(values[1]).Balance}
	if len(values[0]) > 0 {
		funds.Supply = new(contract.GetCounter(values[0]))
	} else if genesisSupply > 0 {
		funds.Supply = &genesisSupply
	}
	return funds
}
