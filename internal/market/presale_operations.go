package market

import (
	"bytes"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const fieldAllowedBuyer = 65

// MakeAllowedBuyerKey returns the key of the entry of account in the allow list of drop. A removed entry stays as a zero
// byte, so that a read at a past height is provable.
func MakeAllowedBuyerKey(drop, account uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldAllowedBuyer, account)
}

// IsAllowedBuyer reports whether value, that of a MakeAllowedBuyerKey, puts its account on the allow list.
func IsAllowedBuyer(value []byte) bool { return bytes.Equal(value, []byte{1}) }

var allowBuyerDefinition = Definition{
	Name: "allow_buyer", Summary: "Add an account to the allow list of a drop's presale, as its creator",
	Doc:       "adds the account to to the allow list of the sender's drop.",
	FieldHelp: map[string]string{"to": "the account that may buy at the presale price"},
	Advice:    map[protocol.Code]string{CodeNoPresale: allowListAdvice}, Repetition: SetsValue, Counterparties: []string{"to"},
	Layouts: []Layout{{Prefix: []byte{55}, Fields: []string{"drop", "to"}, Rules: protocol.Rules6}},
	declare: declareAllowListChange,
	run:     makeAllowListChange(1),
}

var disallowBuyerDefinition = Definition{
	Name: "disallow_buyer", Summary: "Remove an account from the allow list of a drop's presale, as its creator",
	Doc:       "undoes AllowBuyer.",
	FieldHelp: map[string]string{"to": "the account to remove"},
	Advice:    map[protocol.Code]string{CodeNoPresale: allowListAdvice}, Repetition: SetsValue, Counterparties: []string{"to"},
	Layouts: []Layout{{Prefix: []byte{56}, Fields: []string{"drop", "to"}, Rules: protocol.Rules6}},
	declare: declareAllowListChange,
	run:     makeAllowListChange(0),
}

const allowListAdvice = "only a drop that was created with --presale-price has an allow list; check --drop with `remint get drop ID`"

func declareAllowListChange(d *contract.Declaration, _ uint64, o Operation) {
	declareTerms(d, o.Drop)
	d.AddInput(MakeAllowedBuyerKey(o.Drop, o.To), contract.AccessWrite)
	d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
}

func makeAllowListChange(entry byte) func(runContext, Operation) protocol.Code {
	return func(c runContext, o Operation) protocol.Code {
		switch terms := c.readTerms(o.Drop); {
		case terms.PresalePrice == nil:
			return CodeNoPresale
		case terms.creator != c.sender:
			return CodeNotCreator
		case !c.hasAccount(o.To):
			return CodeUnknownRecipient
		}
		c.Write(MakeAllowedBuyerKey(o.Drop, o.To), []byte{entry})
		return protocol.CodeNone
	}
}

// A presale is an operation of its own, because older clients take the price of a buy_drop from the Drop.
var buyPresaleDefinition = Definition{
	Name: "buy_presale", Summary: "Mint the next item of a drop at its presale price, as an account of its allow list",
	Doc:        "is a BuyDrop at the presale price, for an account of the allow list, before the drop's start time.",
	ItemEffect: MintsItem, AllocatedName: "serial",
	Advice: map[protocol.Code]string{CodeNotStarted: "wait for the presale_start_time_ms that `remint get drop ID` shows"},
	Layouts: []Layout{{
		Prefix: []byte{57}, Fields: []string{"drop", "max_price"}, Options: []string{"creator", "accept_terms"}, Rules: protocol.Rules6,
	}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declarePurchase(d, sender, &o, MakeMintedKey(o.Drop))
		declareDropTerms(d, o.Drop)
		d.AddInput(MakeAllowedBuyerKey(o.Drop, sender), contract.AccessRead)
	},
	run: func(c runContext, o Operation) protocol.Code {
		var drop Drop
		if code := c.checkSeller(&o, &drop); code != protocol.CodeNone {
			return code
		}
		terms := c.readDropTerms(o.Drop, &drop)
		switch {
		case terms.PresalePrice == nil:
			return CodeNoPresale
		case !c.HasTimeReached(terms.PresaleStartTimeMs):
			return CodeNotStarted
		case c.HasTimeReached(drop.StartTimeMs):
			return CodePresaleEnded
		case !IsAllowedBuyer(c.Read(MakeAllowedBuyerKey(o.Drop, c.sender))):
			return CodeNotAllowed
		case *terms.PresalePrice > o.MaxPrice:
			return CodeOverMaxPrice
		case !o.AcceptTerms && drop.Scope >= ScopeOwners:
			return CodeTermsNotAccepted
		}
		drop.Price = *terms.PresalePrice
		return c.sellNextItem(o.Drop, &drop)
	},
	Amounts: &presaleAmounts,
}

var presaleAmounts = AmountRecord{
	Name:   "presale",
	locate: func(e *Event) (state.Key, AmountSource) { return MakeTermsKey(e.Operation.Drop), AmountsInDrop },
	decode: func(e *Event, value []byte) (Sale, error) {
		terms, err := decodeRecord[termsRecord]("terms", value)
		price, _ := readPointer(terms.PresalePrice)
		return makeFirstSale(e.Account, terms.creator, price), err
	},
}
