package client

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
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
	// keyHolder and keyHolderCount are the answer to queryKeyHolder, and keyStatus that to queryKeyStatus.
	keyHolder, keyHolderCount uint64
	keyStatus                 *market.KeyStatus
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
	answer.keyHolder, answer.keyHolderCount, err = contract.DecodeListElement(values[0], q.id)
	return err
}
