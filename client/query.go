package client

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// The values of Drop.Status.
const (
	DropActive = market.DropActive
	DropPaused = market.DropPaused
	DropEnded  = market.DropEnded
)

type queryKind uint8

const (
	queryAccount queryKind = iota
	queryKeys
	queryKeyLink
	queryItem
	queryDrop
	queryNonce
	queryRaffle
	queryEntry
	queryPack
	queryOpening
	queryRound
	queryFunds
	queryPayment
	querySet
	queryHold
	queryAllowListEntry
	queryKeyHolder
	queryKeyStatus
	queryMigration
	queryOffer
	queryAuction
)

// Query selects a value, by default at the latest sealed height.
type Query struct {
	kind      queryKind
	key       AccountKey
	id, subID uint64
	reference string
	height    queryHeight
	// provenTimeMs is the block time of a fixed height, or 0 if that is not known.
	provenTimeMs uint64
	// hasKeyBucket is set if id is the genesis bucket of a queryKeyStatus.
	hasKeyBucket bool
}

// queryHeight is a sealed height. Its zero value is the latest one.
type queryHeight struct {
	isFixed bool
	value   uint64
}

// QueryAccount selects Answer.Account.
func QueryAccount(account uint64) Query { return Query{kind: queryAccount, id: account} }

// QueryKeys selects Answer.Keys.
func QueryKeys(account uint64) Query { return Query{kind: queryKeys, id: account} }

// QueryKeyLink selects Answer.KeyLink. FindAccount also checks that key can still sign.
func QueryKeyLink(key AccountKey) Query { return Query{kind: queryKeyLink, key: key} }

// QueryItem selects Answer.Item.
func QueryItem(drop, serial uint64) Query { return Query{kind: queryItem, id: drop, subID: serial} }

// QueryDrop selects Answer.Drop.
func QueryDrop(drop uint64) Query { return Query{kind: queryDrop, id: drop} }

// QueryNonce selects Answer.IsNonceUsed. An expiring nonce may be unused again after NonceRetention.
func QueryNonce(account, nonce uint64) Query {
	return Query{kind: queryNonce, id: account, subID: nonce}
}

// AtHeight returns q for the state after the sealed block at height. Height 0 is the genesis state.
func (q Query) AtHeight(height uint64) Query {
	q.height = queryHeight{isFixed: true, value: height}
	return q
}

func (q Query) makeMessage() *remintv1.Query {
	switch q.kind {
	case queryKeys:
		return &remintv1.Query{Target: &remintv1.Query_Keys{Keys: q.id}}
	case queryKeyLink:
		return &remintv1.Query{Target: &remintv1.Query_KeyLink{KeyLink: q.key.Bytes()}}
	case queryKeyHolder:
		return &remintv1.Query{Target: &remintv1.Query_KeyHolder{KeyHolder: &remintv1.KeyHolderID{Key: q.key.Bytes(), Index: q.id}}}
	case queryKeyStatus:
		target := &remintv1.KeyStatusID{Key: q.key.Bytes(), GenesisBucket: q.getKeyBucket()}
		return &remintv1.Query{Target: &remintv1.Query_KeyStatus{KeyStatus: target}}
	case queryMigration:
		return &remintv1.Query{Target: &remintv1.Query_Migration{Migration: true}}
	case queryItem:
		return &remintv1.Query{Target: &remintv1.Query_Item{Item: &remintv1.ItemID{Drop: q.id, Serial: q.subID}}}
	case queryDrop:
		return &remintv1.Query{Target: &remintv1.Query_Drop{Drop: q.id}}
	case queryRaffle:
		return &remintv1.Query{Target: &remintv1.Query_Raffle{Raffle: q.id}}
	case queryEntry:
		return &remintv1.Query{Target: &remintv1.Query_Entry{Entry: &remintv1.EntryID{Drop: q.id, Entry: q.subID}}}
	case queryOffer:
		return &remintv1.Query{Target: &remintv1.Query_Offer{Offer: &remintv1.OfferID{Buyer: q.id, Offer: q.subID}}}
	case queryAuction:
		return &remintv1.Query{Target: &remintv1.Query_Auction{Auction: &remintv1.ItemID{Drop: q.id, Serial: q.subID}}}
	case queryPack:
		return &remintv1.Query{Target: &remintv1.Query_Pack{Pack: q.id}}
	case queryOpening:
		return &remintv1.Query{Target: &remintv1.Query_Opening{Opening: &remintv1.OpeningID{Drop: q.id, Opening: q.subID}}}
	case queryRound:
		return &remintv1.Query{Target: &remintv1.Query_Round{Round: &remintv1.RoundID{Drop: q.id, Height: q.subID}}}
	case queryFunds:
		return &remintv1.Query{Target: &remintv1.Query_Funds{Funds: true}}
	case queryPayment:
		return &remintv1.Query{Target: &remintv1.Query_Payment{Payment: q.reference}}
	case querySet:
		return &remintv1.Query{Target: &remintv1.Query_Set{Set: q.id}}
	case queryHold:
		return &remintv1.Query{Target: &remintv1.Query_Hold{Hold: q.id}}
	case queryAllowListEntry:
		target := &remintv1.AllowListEntryID{Drop: q.id, Account: q.subID}
		return &remintv1.Query{Target: &remintv1.Query_AllowListEntry{AllowListEntry: target}}
	case queryNonce:
		return &remintv1.Query{Target: &remintv1.Query_Nonce{Nonce: &remintv1.NonceID{Account: q.id, Nonce: q.subID, IncludeExpiring: true}}}
	}
	return &remintv1.Query{Target: &remintv1.Query_Account{Account: q.id}}
}

// makeKeys returns the state keys of q, in the order of a gateway's proofs.
func (q Query) makeKeys() []state.Key {
	switch q.kind {
	case queryKeys:
		return []state.Key{contract.MakeAccountKey(q.id), contract.MakeKeyringKey(q.id)}
	case queryKeyLink:
		return []state.Key{market.MakeKeyLinkKey(q.key)}
	case queryKeyHolder:
		return []state.Key{market.MakeKeyHolderKey(q.key, q.id)}
	case queryKeyStatus:
		return market.ListKeyStatusKeys(q.key, q.getKeyBucket())
	case queryMigration:
		return market.ListMigrationKeys()
	case queryItem:
		return []state.Key{market.MakeItemKey(q.id, q.subID)}
	case queryDrop:
		return []state.Key{market.MakeDropKey(q.id), market.MakeMintedKey(q.id)}
	case queryRaffle:
		return market.ListRaffleKeys(q.id)
	case queryEntry:
		return []state.Key{market.MakeEntryKey(q.id, q.subID)}
	case queryOffer:
		return []state.Key{market.MakeOfferKey(q.id, q.subID)}
	case queryAuction:
		return []state.Key{market.MakeAuctionKey(q.id, q.subID)}
	case queryPack:
		return market.ListPackKeys(q.id)
	case queryOpening:
		return []state.Key{market.MakeOpeningKey(q.id, q.subID)}
	case queryRound:
		return market.ListRoundKeys(q.id, q.subID)
	case queryFunds:
		return market.ListFundsKeys()
	case queryPayment:
		return []state.Key{market.MakePaymentKey(q.reference)}
	case querySet:
		return []state.Key{market.MakeSetKey(q.id)}
	case queryHold:
		return []state.Key{market.MakeHeldFundsKey(q.id)}
	case queryAllowListEntry:
		return []state.Key{market.MakeAllowedBuyerKey(q.id, q.subID)}
	case queryNonce:
		return contract.AppendNonceKeys(nil, q.id, q.subID)
	}
	return []state.Key{contract.MakeAccountKey(q.id)}
}
