package storefront

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
)

// AppendQueryKeys implements gateway.Storefront.
func (Storefront) AppendQueryKeys(keys []state.Key, query *remintv1.Query) []state.Key {
	switch target := query.GetTarget().(type) {
	case *remintv1.Query_Account:
		return append(keys, contract.MakeAccountKey(target.Account))
	case *remintv1.Query_Keys:
		return append(keys, contract.MakeAccountKey(target.Keys), contract.MakeKeyringKey(target.Keys))
	case *remintv1.Query_KeyLink:
		if key, err := protocol.ParseAccountKey(target.KeyLink); err == nil {
			return append(keys, market.MakeKeyLinkKey(key))
		}
	case *remintv1.Query_KeyHolder:
		if key, err := protocol.ParseAccountKey(target.KeyHolder.GetKey()); err == nil {
			return append(keys, market.MakeKeyHolderKey(key, target.KeyHolder.GetIndex()))
		}
	case *remintv1.Query_KeyStatus:
		if key, err := protocol.ParseAccountKey(target.KeyStatus.GetKey()); err == nil {
			return append(keys, market.ListKeyStatusKeys(key, target.KeyStatus.GenesisBucket)...)
		}
	case *remintv1.Query_Migration:
		return append(keys, market.ListMigrationKeys()...)
	case *remintv1.Query_Item:
		return append(keys, market.MakeItemKey(target.Item.GetDrop(), target.Item.GetSerial()))
	case *remintv1.Query_Drop:
		return append(keys, market.MakeDropKey(target.Drop), market.MakeMintedKey(target.Drop))
	case *remintv1.Query_Raffle:
		return append(keys, market.ListRaffleKeys(target.Raffle)...)
	case *remintv1.Query_Entry:
		return append(keys, market.MakeEntryKey(target.Entry.GetDrop(), target.Entry.GetEntry()))
	case *remintv1.Query_Offer:
		return append(keys, market.MakeOfferKey(target.Offer.GetBuyer(), target.Offer.GetOffer()))
	case *remintv1.Query_Auction:
		return append(keys, market.MakeAuctionKey(target.Auction.GetDrop(), target.Auction.GetSerial()))
	case *remintv1.Query_Pack:
		return append(keys, market.ListPackKeys(target.Pack)...)
	case *remintv1.Query_Opening:
		return append(keys, market.MakeOpeningKey(target.Opening.GetDrop(), target.Opening.GetOpening()))
	case *remintv1.Query_Round:
		return append(keys, market.ListRoundKeys(target.Round.GetDrop(), target.Round.GetHeight())...)
	case *remintv1.Query_Funds:
		return append(keys, market.ListFundsKeys()...)
	case *remintv1.Query_Payment:
		return append(keys, market.MakePaymentKey(target.Payment))
	case *remintv1.Query_Set:
		return append(keys, market.MakeSetKey(target.Set))
	case *remintv1.Query_Hold:
		return append(keys, market.MakeHeldFundsKey(target.Hold))
	case *remintv1.Query_AllowListEntry:
		return append(keys, market.MakeAllowedBuyerKey(target.AllowListEntry.GetDrop(), target.AllowListEntry.GetAccount()))
	case *remintv1.Query_Nonce:
		if target.Nonce.GetIncludeExpiring() {
			return contract.AppendNonceKeys(keys, target.Nonce.GetAccount(), target.Nonce.GetNonce())
		}
		return append(keys, contract.MakeNonceKey(target.Nonce.GetAccount(), target.Nonce.GetNonce()))
	}
	return keys
}

// AppendReferences implements gateway.Storefront.
func (Storefront) AppendReferences(keys []state.Key, key state.Key, value []byte, get func(state.Key) []byte) []state.Key {
	return market.AppendReferences(keys, key, value, get)
}

// readItem decodes value, that of the item at key, in the block whose time getTimeMs returns.
func readItem(key state.Key, value []byte, references gateway.References, getTimeMs func() uint64) (market.ItemState, error) {
	item, err := market.ReadItemState(references.GetValue, key, value)
	if item.End != 0 {
		item = item.ApplyTime(getTimeMs())
	}
	return item, err
}

// DecodeAnswer implements gateway.Storefront.
func (Storefront) DecodeAnswer(
	query *remintv1.Query, records [][]byte, references gateway.References, parameters *protocol.Parameters,
	getTimeMs func() uint64,
) (*remintv1.Answer, error) {
	answer, value := &remintv1.Answer{}, records[0]
	if nonce := query.GetNonce(); nonce != nil {
		answer.Value = &remintv1.Answer_NonceUsed{NonceUsed: contract.DecodeNonceStatus(records, nonce.Nonce).IsUsed}
		return answer, nil
	}
	if _, isFunds := query.Target.(*remintv1.Query_Funds); isFunds {
		funds := market.DecodeFunds(records, parameters.GenesisSupply)
		answer.Value = &remintv1.Answer_Funds{Funds: &remintv1.Funds{Supply: funds.Supply, FeePool: funds.FeePool}}
		return answer, nil
	}
	if target := query.GetKeyStatus(); target != nil {
		return decodeKeyStatus(target, records)
	}
	if _, isMigration := query.Target.(*remintv1.Query_Migration); isMigration {
		return decodeMigration(records, parameters), nil
	}
	if _, isHold := query.Target.(*remintv1.Query_Hold); isHold {
		amount, err := contract.DecodeCounter(value)
		return &remintv1.Answer{Value: &remintv1.Answer_HeldAmount{HeldAmount: amount}}, err
	}
	if query.GetAllowListEntry() != nil {
		return &remintv1.Answer{Value: &remintv1.Answer_Allowed{Allowed: market.IsAllowedBuyer(value)}}, nil
	}
	if len(value) == 0 || query.GetItem() != nil && !market.HasItem(value) {
		return answer, nil
	}
	switch query.Target.(type) {
	case *remintv1.Query_Account:
		account, err := contract.DecodeAccount(value)
		answer.Value = &remintv1.Answer_Account{Account: &remintv1.Account{Balance: account.Balance, PublicKey: account.PublicKey[:]}}
		return answer, err
	case *remintv1.Query_Keys:
		keys, err := market.DecodeAccountKeys(value, records[1], 0)
		if keys.HasRecoveryChange() {
			keys, err = market.DecodeAccountKeys(value, records[1], getTimeMs())
		}
		answer.Value = &remintv1.Answer_Keys{Keys: convertAccountKeys(keys)}
		return answer, err
	case *remintv1.Query_KeyLink:
		account, err := contract.DecodeCounter(value)
		answer.Value = &remintv1.Answer_LinkedAccount{LinkedAccount: account}
		return answer, err
	case *remintv1.Query_KeyHolder:
		account, count, err := contract.DecodeListElement(value, query.GetKeyHolder().GetIndex())
		answer.Value = &remintv1.Answer_KeyHolder{KeyHolder: &remintv1.KeyHolder{Account: account, HolderCount: count}}
		return answer, err
	case *remintv1.Query_Item:
		item, err := readItem(market.MakeItemKey(query.GetItem().GetDrop(), query.GetItem().GetSerial()), value, references, getTimeMs)
		converted := &remintv1.Item{Owner: item.Owner, EndTimeMs: uint64(item.End), Lock: item.Lock.String()}
		if item.Listed {
			converted.Price = &item.Price
		}
		answer.Value = &remintv1.Answer_Item{Item: converted}
		return answer, err
	case *remintv1.Query_Offer:
		return decodeOffer(value, references, getTimeMs())
	case *remintv1.Query_Auction:
		return decodeAuction(query.GetAuction(), value, references, getTimeMs())
	case *remintv1.Query_Raffle:
		raffle, err := market.DecodeRaffle(records)
		if raffle != nil {
			answer.Value = &remintv1.Answer_Raffle{Raffle: convertRaffle(raffle)}
		}
		return answer, err
	case *remintv1.Query_Entry:
		entry, err := market.DecodeEntry(value)
		answer.Value = &remintv1.Answer_Entry{Entry: &remintv1.Entry{Account: entry.Account, Status: entry.Status.String()}}
		return answer, err
	case *remintv1.Query_Pack, *remintv1.Query_Opening, *remintv1.Query_Round:
		return decodePackAnswer(query, records)
	case *remintv1.Query_Payment:
		payment, err := market.DecodePayment(value)
		answer.Value = &remintv1.Answer_Payment{Payment: &remintv1.Payment{Redemption: payment.IsRedemption, Account: payment.Account, Amount: payment.Amount}}
		return answer, err
	case *remintv1.Query_Set:
		set, err := market.DecodeSet(value)
		answer.Value = &remintv1.Answer_Set{Set: &remintv1.DropSet{Creator: set.Creator, Drops: set.Drops}}
		return answer, err
	default:
		return decodeDrop(query.GetDrop(), records, references)
	}
}

func convertDrop(drop *market.Drop, minted uint64) *remintv1.Drop {
	message := &remintv1.Drop{
		Creator: drop.Creator, Supply: drop.Supply, Minted: minted, Price: drop.Price, Limit: drop.Limit, RoyaltyBps: drop.RoyaltyBps,
		StartTimeMs: drop.StartTimeMs, Metadata: drop.Metadata, Status: drop.Status.String(), Cosigner: drop.Cosigner.GetPointer(), EndTimeMs: drop.EndTimeMs,
	}
	if drop.IsEdition {
		message.Pack = new(drop.Pack)
	}
	return message
}

func convertRaffle(raffle *market.Raffle) *remintv1.Raffle {
	message := &remintv1.Raffle{
		Supply: raffle.Supply, EndTimeMs: raffle.EndTimeMs, Canceled: raffle.IsCanceled, EntryCount: raffle.EntryCount,
		SettledCount: raffle.SettledCount, Escrow: raffle.Escrow, CloseHeight: raffle.CloseHeight,
	}
	if raffle.IsDrawn() {
		message.Seed = raffle.Seed[:]
	}
	return message
}

func convertAccountKeys(keys market.AccountKeys) *remintv1.AccountKeys {
	message := &remintv1.AccountKeys{Threshold: uint32(keys.Threshold)}
	for _, limited := range keys.LimitedKeys {
		converted := &remintv1.LimitedKey{
			Key: limited.Key.Bytes(), CanSponsor: limited.CanSponsor,
			DailyLimit: limited.DailyLimit, EndTimeMs: limited.EndTimeMs,
		}
		for _, kind := range limited.Kinds {
			converted.Kinds = append(converted.Kinds, kind.String())
		}
		message.LimitedKeys = append(message.LimitedKeys, converted)
	}
	for _, key := range keys.Keys {
		message.Keys = append(message.Keys, key.Bytes())
	}
	recovery := keys.Recovery
	if recovery != nil {
		message.Recovery = &remintv1.Recovery{
			Key: recovery.Key.Bytes(), DelayMs: recovery.DelayMs, DueTimeMs: recovery.DueTimeMs,
		}
		message.Recovery.Change = convertRecoveryChange(recovery.Change)
	}
	return message
}

func convertRecoveryChange(change *market.RecoveryChange) *remintv1.RecoveryChange {
	if change == nil {
		return nil
	}
	message := &remintv1.RecoveryChange{DelayMs: change.DelayMs, DueTimeMs: change.DueTimeMs}
	if change.Key != nil {
		message.Key = change.Key.Bytes()
	}
	return message
}
