package contract

import (
	"math"
	"math/bits"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// applyOperation returns the first failure code of operation, or CodeNone.
func applyOperation(host Host, rules protocol.RulesVersion, sender uint64, operation *protocol.Operation) protocol.Code {
	switch operation.Kind {
	case protocol.Transfer:
		return transferFunds(host, sender, operation)
	case protocol.CreateAccount, protocol.RotateKey:
		return installKey(host, rules, sender, operation)
	case protocol.CreateDrop:
		return createDrop(host, sender, operation)
	case protocol.BuyDrop:
		return buyDrop(host, sender, operation)
	case protocol.BuyItem:
		return buyItem(host, sender, operation)
	case protocol.ListItem, protocol.CancelListing, protocol.TransferItem:
		return updateOwnItem(host, sender, operation)
	}
	return protocol.CodeInvalidArgument
}

// payAccount omits a payment of 0, which would only enlarge the chunk's proof.
func payAccount(host Host, account, amount uint64) {
	if amount > 0 {
		host.Credit(MakeAccountKey(account), amount)
	}
}

func transferFunds(host Host, sender uint64, operation *protocol.Operation) protocol.Code {
	switch {
	case !host.Exists(MakeAccountKey(operation.To)):
		return protocol.CodeUnknownRecipient
	case !host.Subtract(MakeAccountKey(sender), operation.Amount):
		return protocol.CodeInsufficientFunds
	}
	payAccount(host, operation.To, operation.Amount)
	return protocol.CodeNone
}

// installKey applies CreateAccount or RotateKey.
func installKey(host Host, rules protocol.RulesVersion, sender uint64, operation *protocol.Operation) protocol.Code {
	switch {
	case rules >= protocol.Rules2 && operation.PublicKey.HasSmallOrder():
		return protocol.CodeInvalidArgument
	case operation.Kind == protocol.CreateAccount:
		host.Allocate(MakeAccountCountKey(), math.MaxUint64, Account{PublicKey: operation.PublicKey}.Encode())
	default:
		host.SetPublicKey(MakeAccountKey(sender), operation.PublicKey)
	}
	return protocol.CodeNone
}

func createDrop(host Host, sender uint64, operation *protocol.Operation) protocol.Code {
	key := MakeDropKey(operation.Drop)
	switch {
	case operation.Supply == 0 || operation.RoyaltyBps > maxRoyaltyBps:
		return protocol.CodeInvalidArgument
	case host.Exists(key):
		return protocol.CodeDropExists
	}
	host.Write(key, Drop{
		Creator: sender, Supply: operation.Supply, Price: operation.Price, Limit: operation.Limit,
		RoyaltyBps: operation.RoyaltyBps, StartTimeMs: operation.StartTimeMs, Metadata: operation.Metadata,
	}.Encode())
	return protocol.CodeNone
}

func buyDrop(host Host, sender uint64, operation *protocol.Operation) protocol.Code {
	drop, err := DecodeDrop(host.Read(MakeDropKey(operation.Drop)))
	switch {
	case err != nil || operation.HasCreator && operation.Creator != drop.Creator:
		return protocol.CodeUnknownDrop
	case !host.HasTimeReached(drop.StartTimeMs):
		return protocol.CodeNotStarted
	case operation.HasMaxPrice && drop.Price > operation.MaxPrice:
		return protocol.CodeOverMaxPrice
	case !host.Allocate(MakeMintedKey(operation.Drop), drop.Supply, Item{Owner: sender}.Encode()):
		return protocol.CodeSoldOut
	case drop.Limit > 0 && !host.Add(MakePurchasesKey(sender, operation.Drop), 1, drop.Limit):
		return protocol.CodeOverLimit
	case !host.Subtract(MakeAccountKey(sender), drop.Price):
		return protocol.CodeInsufficientFunds
	}
	payAccount(host, drop.Creator, drop.Price)
	return protocol.CodeNone
}

func buyItem(host Host, sender uint64, operation *protocol.Operation) protocol.Code {
	key := MakeItemKey(operation.Drop, operation.Serial)
	// The buyers who lose a race do not observe the new owner, so their runs are valid for any winner.
	if !isListed(host, key) {
		if host.Exists(key) {
			return protocol.CodeNotListed
		}
		return protocol.CodeUnknownItem
	}
	item, err := DecodeItem(host.Read(key))
	switch {
	case err != nil: // Only a forged start state has an invalid item.
		return protocol.CodeUnknownItem
	case item.Price > operation.MaxPrice:
		return protocol.CodeOverMaxPrice
	case !host.Subtract(MakeAccountKey(sender), item.Price):
		return protocol.CodeInsufficientFunds
	}
	drop, err := DecodeDrop(host.Read(MakeDropKey(operation.Drop)))
	if err != nil { // Only a forged start state has an item without its drop.
		return protocol.CodeUnknownItem
	}
	// The quotient fits in 64 bits because RoyaltyBps is at most maxRoyaltyBps.
	high, low := bits.Mul64(item.Price, drop.RoyaltyBps)
	royalty, _ := bits.Div64(high, low, maxRoyaltyBps)
	payAccount(host, drop.Creator, royalty)
	payAccount(host, item.Owner, item.Price-royalty)
	host.Write(key, Item{Owner: sender}.Encode())
	return protocol.CodeNone
}

// updateOwnItem applies ListItem, CancelListing or TransferItem. It never observes the price, so
// its run stays valid when the item is repriced.
func updateOwnItem(host Host, sender uint64, operation *protocol.Operation) protocol.Code {
	key := MakeItemKey(operation.Drop, operation.Serial)
	updated := Item{Owner: sender}
	switch {
	case !host.Exists(key):
		return protocol.CodeUnknownItem
	case !host.HasPrefix(key, updated.Encode()):
		return protocol.CodeNotOwner
	}
	switch operation.Kind {
	case protocol.ListItem:
		if updated.Listed, updated.Price = true, operation.Price; isListed(host, key) {
			host.Amend(key, updated.Encode())
			return protocol.CodeNone
		}
	case protocol.CancelListing:
		if !isListed(host, key) {
			return protocol.CodeNotListed
		}
	case protocol.TransferItem:
		if !host.Exists(MakeAccountKey(operation.To)) {
			return protocol.CodeUnknownRecipient
		}
		updated.Owner = operation.To
	}
	host.Write(key, updated.Encode())
	return protocol.CodeNone
}

func isListed(host Host, key state.Key) bool { return host.IsLongerThan(key, unlistedItemBytes) }
