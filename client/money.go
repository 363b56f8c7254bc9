package client

import (
	"github.com/remint/remint/internal/market"
)

type (
	// Funds holds the total supply and the fee pool.
	Funds = market.Funds
	// Payment is the Issue or Redeem that has used a reference.
	Payment = market.Payment
)

// QueryFunds selects Answer.Funds.
func QueryFunds() Query { return Query{kind: queryFunds} }

// QueryPayment selects Answer.Payment. A read fails at once if reference is not valid UTF-8 of at most 128 bytes.
func QueryPayment(reference string) Query { return Query{kind: queryPayment, reference: reference} }
