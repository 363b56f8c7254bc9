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

// Issue creates amount for the account to, and must be sent by the issuer. reference, at most 128 bytes of
// text, identifies the payment: a second use fails with reference_used, so a retry never pays twice.
func Issue(to, amount uint64, reference string) Operation {
	return Operation{Kind: market.Issue, To: to, Amount: amount, Reference: reference}
}

// Redeem destroys amount of the sender's funds. The issuer must send or sponsor it. It shares its references with Issue.
func Redeem(amount uint64, reference string) Operation {
	return Operation{Kind: market.Redeem, Amount: amount, Reference: reference}
}

// QueryFunds selects Answer.Funds.
func QueryFunds() Query { return Query{kind: queryFunds} }

// QueryPayment selects Answer.Payment. A read fails at once if reference is not valid UTF-8 of at most 128 bytes.
func QueryPayment(reference string) Query { return Query{kind: queryPayment, reference: reference} }
