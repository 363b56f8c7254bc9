package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	fieldHeldFunds     = 72
	tableHoldReference = 150
)

// MakeHeldFundsKey returns the key of the counter of the funds that the issuer has taken from the balance of account and
// not yet released.
func MakeHeldFundsKey(account uint64) state.Key {
	return contract.MakeKey(contract.TableAccount, account, fieldHeldFunds, 0)
}

// makeHoldReferenceKey returns the key that is present once sender has used reference for a hold or a release.
func makeHoldReferenceKey(sender uint64, reference string) state.Key {
	return makeHashedKey(tableHoldReference, protocol.DomainPaymentReference, append(contract.EncodeCounter(sender), reference...))
}

var holdFundsDefinition = Definition{
	Name: "hold_funds", Summary: "Move funds from a balance into a hold, as an issuer that may hold funds",
	Doc: "moves amount from the balance of owner into its hold, and must be sent by an issuer that may hold funds. " +
		"A second use of reference fails with reference_used.",
	FieldHelp: holdFieldHelp, Repetition: SucceedsOnce, Counterparties: []string{"owner"},
	Advice: map[protocol.Code]string{
		CodeInsufficientFunds: "hold at most the balance that `remint get account ID` shows for --owner",
		CodeReferenceUsed:     holdReferenceAdvice,
	},
	Layouts: []Layout{{Prefix: []byte{58}, Fields: []string{"owner", "amount", "reference"}, Rules: protocol.Rules6}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		d.AddInput(makeHoldReferenceKey(sender, o.Reference), contract.AccessWrite)
		d.AddInput(contract.MakeAccountKey(o.Owner), contract.AccessDeferred)
		d.MaxIssuance = o.Amount
	},
	run: func(c runContext, o Operation) protocol.Code {
		switch {
		case !c.Money.IssuerMayHold:
			return CodeHoldsDisabled
		case c.Money.Issuer.ID != c.sender:
			return CodeNotIssuer
		}
		switch code := c.useHoldReference(&o); {
		case code != protocol.CodeNone:
			return code
		case !c.hasAccount(o.Owner):
			return CodeUnknownRecipient
		case !c.Subtract(contract.MakeAccountKey(o.Owner), o.Amount):
			return CodeInsufficientFunds
		}
		c.Increase(MakeHeldFundsKey(o.Owner), o.Amount)
		return protocol.CodeNone
	},
}

var releaseFundsDefinition = Definition{
	Name: "release_funds", Summary: "Pay held funds back to their owner or to another account, as the issuer",
	Doc: "pays amount from the hold of owner to the account to. The issuer sends it. Once the network has turned holds off, " +
		"any account can, but only to owner. It shares its references with HoldFunds.",
	FieldHelp: holdFieldHelp, Repetition: SucceedsOnce, Counterparties: []string{"owner", "to"},
	Advice: map[protocol.Code]string{
		CodeHoldsDisabled: "holds are off, so held funds can only return to their owner: repeat --owner as --to",
		CodeReferenceUsed: holdReferenceAdvice,
	},
	Layouts: []Layout{{Prefix: []byte{59}, Fields: []string{"owner", "to", "amount", "reference"}, Rules: protocol.Rules6}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		d.AddInput(makeHoldReferenceKey(sender, o.Reference), contract.AccessWrite)
		d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
		d.AddInput(MakeHeldFundsKey(o.Owner), contract.AccessDeferred)
		d.MaxIssuance = o.Amount
	},
	run: func(c runContext, o Operation) protocol.Code {
		switch {
		case !c.Money.IssuerMayHold && o.To != o.Owner:
			return CodeHoldsDisabled
		case c.Money.IssuerMayHold && c.Money.Issuer.ID != c.sender:
			return CodeNotIssuer
		}
		switch code := c.useHoldReference(&o); {
		case code != protocol.CodeNone:
			return code
		case !c.hasAccount(o.To):
			return CodeUnknownRecipient
		case !c.Subtract(MakeHeldFundsKey(o.Owner), o.Amount):
			return CodeOverHeldAmount
		}
		c.payAccount(o.To, o.Amount)
		return protocol.CodeNone
	},
}

var holdFieldHelp = map[string]string{"reference": "a unique ID, so that a retry moves no funds again"}

const holdReferenceAdvice = "this transaction moved no funds; `remint wallet history ACCOUNT` shows the earlier one with this reference"

func (c runContext) useHoldReference(o *Operation) protocol.Code {
	key := makeHoldReferenceKey(c.sender, o.Reference)
	switch {
	case o.Amount == 0 || o.Reference == "":
		return CodeInvalidArgument
	case c.Exists(key):
		return CodeReferenceUsed
	}
	c.Write(key, []byte{1})
	return protocol.CodeNone
}
