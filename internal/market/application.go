package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// Application implements execution.Application. This package does not import that one, so that clients
// do not link the engine.
type Application struct{}

// DeclareOperation implements contract.Declarer.
func (Application) DeclareOperation(transaction *protocol.Transaction, declaration *contract.Declaration) bool {
	var operation Operation
	layout := operation.decodePayload(transaction.Payload)
	if layout == nil {
		return false
	}
	declaration.RequiredRules = max(declaration.RequiredRules, layout.Rules)
	definition := GetDefinition(operation.Kind)
	declaration.Authority, declaration.ChangesKeys = definition.authority, definition.ManagesKeys
	declaration.IsCostly = declaration.IsCostly || definition.IsCostly
	declaration.Permission = operation.Kind.getPermission()
	if definition.declare != nil {
		definition.declare(declaration, transaction.Account, operation)
	}
	if definition.declareConditional != nil && contract.IsConditional(transaction) {
		definition.declareConditional(declaration, operation)
	}
	return true
}

// RunOperation implements contract.Runner.
func (Application) RunOperation(host contract.Host, transaction *protocol.Transaction, environment contract.Environment) protocol.Code {
	operation := DecodeOperation(transaction.Payload)
	return GetDefinition(operation.Kind).run(runContext{host, environment, transaction.Account, transaction}, operation)
}

// MakeAllocatedKey implements execution.Application.
func (Application) MakeAllocatedKey(counter state.Key, index uint64) state.Key {
	switch drop := binary.BigEndian.Uint64(counter[1:]); counter {
	case MakeMintedKey(drop):
		return MakeItemKey(drop, index)
	case makeEntryCountKey(drop):
		return MakeEntryKey(drop, index)
	case makeOpeningCountKey(drop):
		return MakeOpeningKey(drop, index)
	case makeResaleNumberKey():
		return makeResaleKey(index)
	}
	return contract.MakeAccountKey(index)
}

// AppendReferencedKeys implements execution.Application.
func (Application) AppendReferencedKeys(keys []state.Key, key state.Key, value []byte) []state.Key {
	if dropID, subID, isItem := ParseItemKey(key); isItem {
		if item, err := DecodeItem(value); err == nil {
			return append(keys, contract.MakeAccountKey(item.Owner), contract.MakeKeyringKey(item.Owner), makeGrantsKey(item.Owner))
		}
	} else if key[0] == tableAuction {
		if auction, err := DecodeAuction(value); err == nil {
			return append(keys, contract.MakeAccountKey(auction.Seller), contract.MakeAccountKey(auction.Bidder))
		}
	} else if key[0] == tableOffer {
		return append(keys, contract.MakeAccountKey(contract.GetCounter(value)))
	} else if key == MakeDropKey(dropID) {
		if drop, err := DecodeDrop(value); err == nil {
			return append(keys, contract.MakeAccountKey(drop.Creator))
		}
	} else if key == MakeTermsKey(dropID) {
		terms, _ := DecodeTerms(value) // A prefetch may miss keys.
		for _, payee := range terms.RoyaltyPayees {
			keys = append(keys, contract.MakeAccountKey(payee.Account))
		}
	} else if key == MakeEntryKey(dropID, subID) {
		if entry, err := DecodeEntry(value); err == nil {
			return append(keys, contract.MakeAccountKey(entry.Account))
		}
	}
	return keys
}

// runContext is the environment of one run.
type runContext struct {
	contract.Host
	contract.Environment
	sender      uint64
	transaction *protocol.Transaction
}

func (c runContext) hasAccount(account uint64) bool {
	return c.Exists(contract.MakeAccountKey(account))
}

// isSignedBy reports whether account is set, and is the sender or the sponsor.
func (c runContext) isSignedBy(account protocol.OptionalAccount) bool {
	sponsor := c.transaction.Sponsor
	return account.IsSet && (account.ID == c.sender || sponsor != nil && account.ID == sponsor.Account)
}

func (c runContext) chargeSender(amount uint64) bool {
	return c.Subtract(contract.MakeAccountKey(c.sender), amount)
}

// payAccount omits a payment of 0, which would only enlarge the chunk's proof.
func (c runContext) payAccount(account, amount uint64) {
	if amount > 0 {
		c.Increase(contract.MakeAccountKey(account), amount)
	}
}
