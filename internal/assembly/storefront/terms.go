package storefront

import (
	"errors"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/role/gateway"
)

// decodeDrop returns the drop with dropID, from the values of its query.
func decodeDrop(dropID uint64, records [][]byte, references gateway.References) (*remintv1.Answer, error) {
	drop, dropErr := market.DecodeDrop(records[0])
	minted, mintedErr := contract.DecodeCounter(records[1])
	terms, termsErr := market.ReadTerms(references.GetValue, dropID, &drop)
	message := convertDrop(&drop, minted)
	message.SaleOnly, message.MinRoyalty, message.Authority = terms.SaleOnly, terms.MinRoyalty, terms.Authority
	message.PresalePrice, message.PresaleStartTimeMs, message.Set = terms.PresalePrice, terms.PresaleStartTimeMs, terms.Set
	for _, payee := range terms.RoyaltyPayees {
		message.RoyaltyPayees = append(message.RoyaltyPayees, &remintv1.RoyaltyPayee{Account: payee.Account, Bps: payee.Bps})
	}
	return &remintv1.Answer{Value: &remintv1.Answer_Drop{Drop: message}}, errors.Join(dropErr, mintedErr, termsErr)
}

func convertRoyaltyShares(shares market.RoyaltyShares) (messages []*remintv1.Share) {
	for _, share := range shares.ListShares() {
		messages = append(messages, &remintv1.Share{Account: share.Account, Amount: share.Amount})
	}
	return messages
}

// findOwner returns the owner of the item of a successful operation of its drop's authority, or nil.
func findOwner(event *market.Event) *uint64 {
	if _, source := event.LocateAmounts(); source == market.NoAmounts || !event.HasOwner() {
		return nil
	}
	return &event.Owner
}
