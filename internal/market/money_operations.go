package market

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

var issueDefinition = Definition{
	Name: "issue", Summary: "Create funds for a received payment, as the issuer",
	Doc: "creates amount for the account to, and must be sent by the issuer. reference, at most 128 bytes of text, " +
		"identifies the payment: a second use fails with reference_used, so a retry never pays twice.",
	Repetition: SucceedsOnce,
	Layouts:    []Layout{{Prefix: []byte{50}, Fields: []string{"to", "amount", "reference"}, Rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		declarePayment(d, o)
		d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
		d.MaxIssuance = o.Amount
	},
	run: func(c runContext, o Operation) protocol.Code {
		// A sponsorship does not suffice, so that an issuer that pays fees cannot create funds by mistake.
		if c.Money.Issuer != protocol.MakeOptionalAccount(c.sender) {
			return CodeNotIssuer
		}
		switch code := c.recordPayment(o.Reference, Payment{Account: o.To, Amount: o.Amount}); {
		case code != protocol.CodeNone:
			return code
		case !c.hasAccount(o.To):
			return CodeUnknownRecipient
		case !c.Add(makeSupplyKey(), o.Amount, math.MaxUint64):
			return CodeSupplyOutOfRange
		}
		c.payAccount(o.To, o.Amount)
		return protocol.CodeNone
	},
	Counterparties: []string{"to"},
}

var redeemDefinition = Definition{
	Name: "redeem", Summary: "Destroy the signer's funds for a payout, as the issuer or with it as the sponsor",
	Doc:        "destroys amount of the sender's funds. The issuer must send or sponsor it. It shares its references with Issue.",
	Repetition: SucceedsOnce,
	Advice: map[protocol.Code]string{
		CodeNotIssuer: "add the issuer that `remint membership show` prints as --sponsor-key, because the signer's funds are destroyed",
	},
	Layouts: []Layout{{Prefix: []byte{51}, Fields: []string{"amount", "reference"}, Rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		declarePayment(d, o)
		d.MaxPayment = o.Amount
	},
	run: func(c runContext, o Operation) protocol.Code {
		if !c.isSignedBy(c.Money.Issuer) {
			return CodeNotIssuer
		}
		switch code := c.recordPayment(o.Reference, Payment{IsRedemption: true, Account: c.sender, Amount: o.Amount}); {
		case code != protocol.CodeNone:
			return code
		case !c.chargeSender(o.Amount):
			return CodeInsufficientFunds
		case !c.Subtract(makeSupplyKey(), o.Amount):
			return CodeSupplyOutOfRange
		}
		return protocol.CodeNone
	},
	Counterparties: []string{"event.sponsor"},
}

func declarePayment(d *contract.Declaration, o Operation) {
	d.AddInput(MakePaymentKey(o.Reference), contract.AccessWrite)
	d.AddInput(makeSupplyKey(), contract.AccessDeferred)
}

// recordPayment stores payment under the unused reference, and creates the supply counter if it is absent.
func (c runContext) recordPayment(reference string, payment Payment) protocol.Code {
	key := MakePaymentKey(reference)
	switch {
	case payment.Amount == 0 || reference == "":
		return CodeInvalidArgument
	case c.Exists(key):
		return CodeReferenceUsed
	case !c.Exists(makeSupplyKey()):
		c.Increase(makeSupplyKey(), c.Money.GenesisSupply)
	}
	c.Write(key, wire.Encode(&payment))
	return protocol.CodeNone
}
