package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

type (
	// Terms holds a drop's royalty payees, its limits on owners, its presale and its set.
	Terms = market.Terms
	// Set is a group of one creator's drops.
	Set = market.Set
	// Share is what one royalty payee got from a Sale.
	Share = market.Share
)

// Hold is what the issuer has taken from the balance of an account with HoldFunds, and not yet released.
type Hold struct {
	Amount uint64 `json:"amount"`
}

// AllowListEntry says whether an account may buy in the presale of a drop.
type AllowListEntry struct {
	IsAllowed bool `json:"allowed"`
}

// QuerySet selects Answer.Set.
func QuerySet(set uint64) Query { return Query{kind: querySet, id: set} }

// QueryHold selects Answer.Hold, which is never nil.
func QueryHold(account uint64) Query { return Query{kind: queryHold, id: account} }

// QueryAllowListEntry selects Answer.AllowListEntry, which is never nil.
func QueryAllowListEntry(drop, account uint64) Query {
	return Query{kind: queryAllowListEntry, id: drop, subID: account}
}

// ReplaceLostKey is a FinishRecovery that replaces only lostKey with key. The account keeps its other keys, its limited
// keys and its threshold. It needs rules version 6.
func ReplaceLostKey(lostKey, key AccountKey) Operation {
	return Operation{Kind: market.FinishRecovery, Key: key, HasLostKey: true, LostKey: lostKey}
}

// decodeDrop is decodeValues for a drop. getReference returns the proven value of a key at answer.Height.
func (q Query) decodeDrop(values [][]byte, getReference func(state.Key) ([]byte, error), answer Answer) (Answer, error) {
	if len(values[0]) == 0 {
		return answer, nil
	}
	drop, dropErr := market.DecodeDrop(values[0])
	minted, mintedErr := contract.DecodeCounter(values[1])
	var proofErr error
	terms, termsErr := market.ReadTerms(func(key state.Key) []byte {
		value, err := getReference(key)
		proofErr = cmp.Or(proofErr, err)
		return value
	}, q.id, &drop)
	if proofErr != nil {
		return Answer{}, fmt.Errorf("prove the terms of drop %d: %w", q.id, proofErr)
	}
	if err := errors.Join(dropErr, mintedErr, termsErr); err != nil {
		return answer, fmt.Errorf("%w: %w", ErrUnknownRecord, err)
	}
	answer.dropRecord = values[0]
	answer.Drop = &Drop{Creator: drop.Creator, Minted: minted, EndTimeMs: drop.EndTimeMs, Status: drop.Status, DropTerms: DropTerms{
		Supply: drop.Supply, Price: drop.Price, Limit: drop.Limit, RoyaltyBps: drop.RoyaltyBps,
		StartTimeMs: drop.StartTimeMs, Metadata: string(drop.Metadata), Cosigner: drop.Cosigner.GetPointer(), Terms: terms,
	}}
	if drop.IsEdition {
		answer.Drop.Pack = new(drop.Pack)
	}
	return answer, nil
}
