package market

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const tableKeyLink = 255

// MakeKeyLinkKey returns the state key of the counter that holds the account to which key is linked.
//
// Only a signature of key can link it to an account that another key controls, and only that or the migration replaces a link.
// So whoever acts first cannot lead the holder of key to somebody else's account.
func MakeKeyLinkKey(key protocol.AccountKey) state.Key {
	return makeHashedKey(tableKeyLink, protocol.DomainAccountKey, key[:])
}

var openAccountDefinition = Definition{
	Name: "open_account", Summary: "Create the one account of a key or passkey, which that key then finds",
	Doc: "creates an account whose only key is key, and links key to it. Receipt.Allocated is its ID. " +
		"It fails with account_exists if key is linked already.",
	Repetition:    SucceedsOnce,
	Layouts:       []Layout{{Prefix: []byte{20}, Fields: []string{"key"}, Rules: protocol.Rules3}},
	AllocatedName: "new_account",
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeKeyLinkKey(o.Key), contract.AccessWrite)
		d.AddInput(MakeAccountCountKey(), contract.AccessAllocate)
	},
	declareConditional: func(d *contract.Declaration, o Operation) {
		d.AddRules7Input(MakeKeyHolderKey(o.Key, 0), contract.AccessRead)
	},
	run: func(c runContext, o Operation) protocol.Code {
		linkKey := MakeKeyLinkKey(o.Key)
		switch {
		case !o.Key.IsSecure():
			return CodeInvalidArgument
		case c.Exists(linkKey):
			return CodeAccountExists
		case c.Rules >= protocol.Rules7 && contract.IsConditional(c.transaction) && c.Exists(MakeKeyHolderKey(o.Key, 0)):
			return CodeKeyExists
		case o.Key.IsPasskey():
			c.Allocate(MakeAccountCountKey(), math.MaxUint64, contract.Account{PublicKey: contract.NoPrimaryKey}.Encode())
			c.AttachRecord(MakeAccountCountKey(), contract.FieldKeyring, contract.Keyring{Keys: []protocol.AccountKey{o.Key}}.Encode())
		default:
			c.Allocate(MakeAccountCountKey(), math.MaxUint64, contract.Account{PublicKey: o.Key.GetEd25519()}.Encode())
		}
		c.WriteAllocated(linkKey)
		return protocol.CodeNone
	},
	Counterparties: []string{"event.allocated"},
}

var linkKeyDefinition = Definition{
	Name: "link_key", Summary: "Let the signer's key find the signer's account", ManagesKeys: true,
	Doc:         "lets FindAccount find the signing account by key, which must be the key that signs.",
	KeyArgument: SignerKey, Repetition: SetsValue,
	Layouts: []Layout{{Prefix: []byte{21}, Fields: []string{"key"}, Rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeKeyLinkKey(o.Key), contract.AccessWrite)
		d.AddInput(MakeOldHolderKey(o.Key), contract.AccessWrite)
	},
	run: func(c runContext, o Operation) protocol.Code {
		if !slices.Contains(c.listSenderKeys(), o.Key) {
			return CodeInvalidArgument
		}
		c.Write(MakeKeyLinkKey(o.Key), contract.EncodeCounter(c.sender))
		if c.Rules >= protocol.Rules6 {
			c.Write(MakeOldHolderKey(o.Key), []byte(signedLinkValue))
		}
		return protocol.CodeNone
	},
}
