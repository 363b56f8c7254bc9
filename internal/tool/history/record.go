package history

import (
	"encoding/json"
	"errors"
	"hash/maphash"
	"slices"
	"strings"

	fastjson "github.com/goccy/go-json"
)

const (
	statusOK      = "ok"
	statusFailed  = "failed"
	statusSkipped = "skipped"
)

// Operation is a transaction's or a read's account, operation and arguments. Its JSON form is a
// line of a trace, without the time.
type Operation struct {
	Account uint64 `json:"account"`
	Op      string `json:"op"`
	TermsFields
	To          uint64          `json:"to,omitempty"`
	Amount      uint64          `json:"amount,omitempty"`
	Drop        uint64          `json:"drop,omitempty"`
	Supply      uint64          `json:"supply,omitempty"`
	Price       uint64          `json:"price,omitempty"`
	Limit       uint64          `json:"limit,omitempty"`
	RoyaltyBps  uint64          `json:"royalty_bps,omitempty"`
	StartTimeMs uint64          `json:"start_time_ms,omitempty"`
	Serial      uint64          `json:"serial,omitempty"`
	MaxPrice    OptionalInteger `json:"max_price,omitzero"`
	Creator     OptionalInteger `json:"creator,omitzero"`
	Sponsor     OptionalInteger `json:"sponsor,omitzero"`
	DelayMs     uint64          `json:"delay_ms,omitempty"`
	Cosigner    OptionalInteger `json:"cosigner,omitzero"`
	EndTimeMs   uint64          `json:"end_time_ms,omitempty"`
	Entry       uint64          `json:"entry,omitempty"`
	Seal        string          `json:"seal,omitempty"`
	Owner       uint64          `json:"owner,omitempty"`
	Reference   string          `json:"reference,omitempty"`
	Permissions uint64          `json:"permissions,omitempty"`
	DailyLimit  uint64          `json:"daily_limit,omitempty"`
	Threshold   uint64          `json:"threshold,omitempty"`
	Buyer       uint64          `json:"buyer,omitempty"`
	Offer       uint64          `json:"offer,omitempty"`
	MinPrice    uint64          `json:"min_price,omitempty"`
	ExtensionMs uint64          `json:"extension_ms,omitempty"`
	PackFields
}

// OptionalInteger is a field whose absence differs from 0.
type OptionalInteger struct {
	Value uint64
	IsSet bool
}

// MarshalJSON implements json.Marshaler.
func (o OptionalInteger) MarshalJSON() ([]byte, error) { return json.Marshal(o.Value) }

// UnmarshalJSON implements json.Unmarshaler.
func (o *OptionalInteger) UnmarshalJSON(data []byte) error {
	o.IsSet = true
	return fastjson.Unmarshal(data, &o.Value)
}

// Outcome is the part of a transaction's record on which a history and an export must agree.
type Outcome struct {
	Operation
	Height uint64 `json:"height"`
	ID     string `json:"id"`
	Nonce  uint64 `json:"nonce"`
	Status string `json:"status"`
	Code   string `json:"code"`
}

// Record is one line of an export or a history.
type Record struct {
	Outcome
	// TimeMs is the block's time, or 0 if the export has none.
	TimeMs uint64 `json:"time_ms,omitempty"`
	// RulesVersion is 0 if it and Fee are those of the genesis.
	RulesVersion uint64 `json:"rules_version,omitempty"`
	Fee          uint64 `json:"fee,omitempty"`
	// Issuer and the marketplace's terms are those of the epoch, in the lines whose operations depend on them.
	Issuer             OptionalInteger `json:"issuer,omitzero"`
	IssuerMayHold      bool            `json:"issuer_may_hold,omitempty"`
	MarketplaceFeeBps  uint64          `json:"marketplace_fee_bps,omitempty"`
	MarketplaceAccount uint64          `json:"marketplace_account,omitempty"`
	// Payout, if not nil, precedes the transaction.
	Payout *Payout `json:"payout,omitempty"`
	// NonceExpiryMs is the expiry of a transaction with an expiring nonce, or 0.
	NonceExpiryMs uint64 `json:"nonce_expiry_ms,omitempty"`
	// PublicKey and Key are not part of Outcome, because a trace may omit the first and write either in upper case.
	PublicKey string `json:"public_key,omitempty"`
	Key       string `json:"key,omitempty"`
	LostKey   string `json:"lost_key,omitempty"`
	// AcceptTerms is no part of Outcome either, because the load tool adds it to a trace's purchase.
	AcceptTerms bool `json:"accept_terms,omitempty"`
	// SignerKey is the key that signed an operation on keys, or from rules version 4 on any operation.
	SignerKey       string   `json:"signer_key,omitempty"`
	OtherSignerKeys []string `json:"other_signer_keys,omitempty"`
	SponsorKey      string   `json:"sponsor_key,omitempty"`
	// Operations are those of an atomic transaction. If that failed, FailedOperation is the index of the one with Code.
	Operations      []*Record `json:"operations,omitempty"`
	FailedOperation int       `json:"failed_operation,omitempty"`
	// Party is the index of the account of one of Operations among the signing accounts.
	Party int `json:"party,omitempty"`
	// Sale is nil in a history, and in the export of an older release.
	Sale *Sale `json:"sale,omitempty"`
	// ItemOwner is what an export says about the item of an authority's operation, before it.
	ItemOwner OptionalInteger `json:"item_owner,omitzero"`
	// AtMs and CompletedMs are on the clock of one history.
	AtMs        float64 `json:"at_ms,omitempty"`
	CompletedMs float64 `json:"completed_ms,omitempty"`
	// Value is nil unless the record is an answered read.
	Value json.RawMessage `json:"value,omitempty"`

	idDigest      digest
	outcomeDigest uint64
	// hasSerial tells an offer for the serial 0 from one for any item.
	hasSerial     bool
	expectedOwner uint64
	// expectedSale is the model's, if the operation was a resale.
	expectedSale *Sale
}

// Sale is what an export says about the payment for an item.
type Sale struct {
	Buyer   uint64 `json:"buyer"`
	Seller  uint64 `json:"seller"`
	Price   uint64 `json:"price"`
	Royalty uint64 `json:"royalty"`
	// RoyaltyShares is empty unless the drop has royalty payees.
	RoyaltyShares ShareList `json:"royalty_shares,omitzero"`
}

// serialPresence is a Record with only the presence of each serial.
type serialPresence struct {
	Serial     OptionalInteger  `json:"serial"`
	Operations []serialPresence `json:"operations"`
}

// parseSerials sets hasSerial in each operation of r, whose encoding is line.
func (r *Record) parseSerials(line []byte) error {
	var presence serialPresence
	err := json.Unmarshal(line, &presence)
	r.hasSerial = presence.Serial.IsSet
	for index := range min(len(r.Operations), len(presence.Operations)) {
		r.Operations[index].hasSerial = presence.Operations[index].Serial.IsSet
	}
	return err
}

// digest stands for a transaction ID in large sets. Its seeds are random, so no input can be chosen to collide.
type digest [2]uint64

var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// IsRead reports whether o is a read and not a transaction.
func (o *Operation) IsRead() bool { return strings.HasPrefix(o.Op, "get_") }

func (o *Operation) isSignedBy(account OptionalInteger) bool {
	return account.IsSet && (o.Account == account.Value || o.Sponsor == account)
}

func (o *Operation) getPayer() uint64 {
	if o.Sponsor.IsSet {
		return o.Sponsor.Value
	}
	return o.Account
}

// IsExecuted reports whether the transaction consumed its nonce.
func (o *Outcome) IsExecuted() bool { return o.Status == statusOK || o.Status == statusFailed }

// parse sets the zero record r from line. encoding/json takes eight times as long.
func (r *Record) parse(line []byte) error {
	if err := fastjson.Unmarshal(line, r); err != nil {
		return err
	}
	if slices.Contains(r.Operations, nil) {
		return errors.New("an element of operations is null")
	}
	if r.Op == "make_offer" || r.Op == "atomic" {
		if err := r.parseSerials(line); err != nil {
			return err
		}
	}
	r.idDigest = digest{maphash.String(digestSeeds[0], r.ID), maphash.String(digestSeeds[1], r.ID)}
	r.outcomeDigest = maphash.Comparable(digestSeeds[0], r.Outcome)
	return nil
}
