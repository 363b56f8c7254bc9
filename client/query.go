package client

import (
	"fmt"
	"time"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// Account is the state of an account. PublicKey is its primary key, if it has one. QueryKeys selects all keys.
type Account struct {
	Balance   uint64    `json:"balance"`
	PublicKey PublicKey `json:"-"`
}

// KeyLink is the account to which a key is linked. The key may since have been removed from it.
type KeyLink struct {
	Account uint64 `json:"account"`
}

// Drop is the state of a drop.
type Drop struct {
	Creator uint64 `json:"creator"`
	Minted  uint64 `json:"minted"`
	DropTerms
	// EndTimeMs is 0 unless the drop is a raffle.
	EndTimeMs uint64            `json:"end_time_ms,omitempty"`
	Status    market.DropStatus `json:"status,omitzero"`
	// Pack is set for an edition: the drop whose packs hold its items. An edition is always DropPaused.
	Pack *uint64 `json:"pack,omitempty"`
}

// The values of Drop.Status.
const (
	DropActive = market.DropActive
	DropPaused = market.DropPaused
	DropEnded  = market.DropEnded
)

// Answer is a verified value. Only the field of the Query's kind is set, and nil is a proven absence.
type Answer struct {
	// Height is the sealed height at which the value holds.
	Height         uint64
	Account        *Account
	Keys           *AccountKeys
	KeyLink        *KeyLink
	Item           *Item
	Drop           *Drop
	Raffle         *Raffle
	Entry          *Entry
	Pack           *Pack
	Opening        *Opening
	Round          *Round
	Funds          *Funds
	Payment        *Payment
	Migration      *Migration
	Set            *Set
	Hold           *Hold
	AllowListEntry *AllowListEntry
	Offer          *Offer
	Auction        *Auction
	IsNonceUsed    bool
	// MayHaveEvictedNonce is set if the ledger has dropped expiring nonces of the account, so that an unused one may have been used.
	MayHaveEvictedNonce bool
	Trace               ReadTrace

	// sealedTime is the time of the block at Height. Only a latest-height read sets it.
	sealedTime  time.Time
	nonceStatus contract.NonceStatus
	// nonceWord is the bitmap of permanent nonces of a QueryNonce, and wordWriteHeight the height of its last write.
	// nonceWriteHeight is that of the last write of any state value of the query.
	nonceWord                         []byte
	wordWriteHeight, nonceWriteHeight uint64
	// mayHaveEnded is set if only the time of Height shows whether Offer, Auction or the listing of Item has ended.
	mayHaveEnded bool
	dropRecord   []byte
	// keyValues holds the state values of a QueryKeys.
	keyValues [][]byte
	// keyHolderCount is the answer to queryKeyHolder, and keyStatus that to queryKeyStatus.
	keyHolderCount uint64
	keyStatus      *market.KeyStatus
}

// GetDropRecord returns the read-only state value from which Drop was decoded.
func (a Answer) GetDropRecord() []byte { return a.dropRecord }

// ReadTrace describes how a Client obtained an Answer.
type ReadTrace struct {
	// FailureCount is the number of earlier attempts, which failed or found a gateway behind.
	FailureCount int
	// IsFallback is true if Config.PreferredCount excludes the gateway that answered.
	IsFallback bool
	// RequestTime is the round trip of the last request, and VerificationTime the time from its
	// response to the answer.
	RequestTime, VerificationTime time.Duration
}

// Value returns the record of the answer, or nil.
func (a Answer) Value() any {
	switch {
	case a.Account != nil:
		return a.Account
	case a.Keys != nil:
		return a.Keys
	case a.KeyLink != nil:
		return a.KeyLink
	case a.Item != nil:
		return a.Item
	case a.Drop != nil:
		return a.Drop
	case a.Raffle != nil:
		return a.Raffle
	case a.Entry != nil:
		return a.Entry
	case a.Pack != nil:
		return a.Pack
	case a.Opening != nil:
		return a.Opening
	case a.Round != nil:
		return a.Round
	case a.Funds != nil:
		return a.Funds
	case a.Payment != nil:
		return a.Payment
	case a.Set != nil:
		return a.Set
	case a.Hold != nil:
		return a.Hold
	case a.AllowListEntry != nil:
		return a.AllowListEntry
	case a.Migration != nil:
		return a.Migration
	case a.Offer != nil:
		return a.Offer
	case a.Auction != nil:
		return a.Auction
	}
	return nil
}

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
		return &remintv1.Query{Target: &remintv1.Query_KeyHolder{KeyHolder: &remintv1.KeyHolderID{Key: q.key.Bytes()}}}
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
		return []state.Key{market.MakeKeyHolderKey(q.key, 0)}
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

// decodeValues returns answer with the value of q, which has no references, from the proven values of makeKeys.
// With ErrUnknownRecord, its only error, it returns answer unchanged.
func (q Query) decodeValues(genesis *Genesis, values [][]byte, answer Answer) (Answer, error) {
	decoded := answer
	if q.kind == queryKeys {
		decoded.keyValues = values
	}
	if err := q.setValue(genesis, values, &decoded); err != nil {
		return answer, fmt.Errorf("%w: %w", ErrUnknownRecord, err)
	}
	return decoded, nil
}

func (q Query) setValue(genesis *Genesis, values [][]byte, answer *Answer) error {
	switch {
	case q.kind == queryNonce:
		status := contract.DecodeNonceStatus(values, q.subID)
		answer.IsNonceUsed, answer.nonceStatus, answer.nonceWord = status.IsUsed, status, values[0]
		answer.MayHaveEvictedNonce = !status.IsUsed && status.HorizonMs > 0
		return nil
	case q.kind == queryFunds:
		answer.Funds = new(market.DecodeFunds(values, genesis.Parameters.GenesisSupply))
		return nil
	case q.kind == queryMigration:
		answer.Migration = new(market.DecodeMigration(values, genesis.Parameters.RulesVersion))
		return nil
	case q.kind == queryKeyStatus:
		status, err := market.DecodeKeyStatus(values, q.key)
		answer.keyStatus = &status
		return err
	case q.kind == queryHold:
		amount, err := contract.DecodeCounter(values[0])
		answer.Hold = &Hold{amount}
		return err
	case q.kind == queryAllowListEntry:
		answer.AllowListEntry = &AllowListEntry{market.IsAllowedBuyer(values[0])}
		return nil
	case len(values[0]) == 0:
		return nil
	case q.kind == queryRaffle:
		raffle, err := market.DecodeRaffle(values)
		answer.Raffle = raffle
		return err
	case q.kind == queryEntry:
		entry, err := market.DecodeEntry(values[0])
		answer.Entry = &entry
		return err
	case q.kind == queryPack:
		pack, err := market.DecodePack(values)
		answer.Pack = pack
		return err
	case q.kind == queryOpening:
		opening, err := market.DecodeOpening(values[0])
		answer.Opening = &Opening{Drop: q.id, Index: q.subID, Opening: opening}
		return err
	case q.kind == queryRound:
		round, err := market.DecodeRound(values)
		answer.Round = round
		return err
	case q.kind == queryPayment:
		payment, err := market.DecodePayment(values[0])
		answer.Payment = &payment
		return err
	case q.kind == queryAccount:
		account, err := contract.DecodeAccount(values[0])
		answer.Account = &Account{Balance: account.Balance, PublicKey: account.PublicKey}
		return err
	case q.kind == queryKeys:
		timeMs := max(uint64(max(answer.sealedTime.UnixMilli(), 0)), q.provenTimeMs)
		keys, err := market.DecodeAccountKeys(values[0], values[1], timeMs)
		answer.Keys = &keys
		return err
	case q.kind == queryKeyLink:
		account, err := contract.DecodeCounter(values[0])
		answer.KeyLink = &KeyLink{account}
		return err
	case q.kind == querySet:
		set, err := market.DecodeSet(values[0])
		answer.Set = &set
		return err
	}
	var err error
	_, answer.keyHolderCount, err = contract.DecodeListElement(values[0], 0)
	return err
}
