package market

import (
	"math"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

var transferDefinition = Definition{
	Name: "transfer", Summary: "Pay another account",
	Doc:     "moves amount to the account to.",
	Layouts: []Layout{{Prefix: []byte{1}, Fields: []string{"to", "amount"}}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
		d.MaxPayment = o.Amount
	},
	run: func(c runContext, o Operation) protocol.Code {
		switch {
		case !c.hasAccount(o.To):
			return CodeUnknownRecipient
		case !c.chargeSender(o.Amount):
			return CodeInsufficientFunds
		}
		c.payAccount(o.To, o.Amount)
		return protocol.CodeNone
	},
	Counterparties: []string{"to"},
}

var createAccountDefinition = Definition{
	Name: "create_account", Summary: "Create an account for a new key, at the signer's expense",
	Doc:           "creates an account with publicKey. Receipt.Allocated is its ID.",
	Layouts:       []Layout{{Prefix: []byte{2}, Fields: []string{"public_key"}}},
	AllocatedName: "new_account",
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeAccountCountKey(), contract.AccessAllocate)
		d.AddInput(MakeKeyHolderKey(protocol.MakeAccountKey(o.PublicKey), 0), contract.AccessDeferred)
		d.AddInput(MakeKeyLinkKey(protocol.MakeAccountKey(o.PublicKey)), contract.AccessInitialize)
	},
	run: func(c runContext, o Operation) protocol.Code {
		if !isKeyAllowed(o.PublicKey, c.Rules) {
			return CodeInvalidArgument
		}
		c.Allocate(MakeAccountCountKey(), math.MaxUint64, contract.Account{PublicKey: o.PublicKey}.Encode())
		switch key := protocol.MakeAccountKey(o.PublicKey); {
		case c.Rules == protocol.Rules5:
			c.AppendAllocated(MakeKeyHolderKey(key, 0))
			c.Increase(MakeKeyLinkKey(holderCounterKey), 1)
		case c.Rules >= protocol.Rules6:
			c.InitializeAllocated(MakeKeyLinkKey(key))
		}
		return protocol.CodeNone
	},
	Counterparties: []string{"event.allocated"},
}

func isKeyAllowed(key eddsa.PublicKey, rules protocol.RulesVersion) bool {
	if rules >= protocol.Rules5 {
		return key.IsSecure()
	}
	return rules < protocol.Rules2 || !key.HasSmallOrder()
}
