package client

import (
	"errors"
	"fmt"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// Sale holds the parties and amounts of a successful BuyDrop, BuyItem, AwardEntry, AcceptOffer or SettleAuction.
type Sale struct {
	market.Sale
	// IsProven is false only for a BuyItem under rules before version 3. Seller, Price, Creator and Royalty
	// are then the gateway's claim.
	IsProven bool `json:"proven"`
}

// Escrow is the proven Amount that a successful EnterRaffle, MakeOffer or PlaceBid took from Account, or that a RefundEntry,
// CancelOffer or SettleAuction returned to it. An auction without a bid returns 0 to its seller.
type Escrow struct {
	Account uint64 `json:"account"`
	Amount  uint64 `json:"amount"`
	// Seller is nil unless the escrow is that of an auction.
	Seller *uint64 `json:"seller,omitempty"`
	// Outbid is the previous bid that a PlaceBid has refunded, or nil.
	Outbid *Escrow `json:"outbid,omitempty"`
}

func makeEscrow(event *market.Event) *Escrow {
	escrow := &Escrow{Account: event.Sale.Buyer, Amount: event.Sale.Price}
	if event.IsAuction() {
		escrow.Seller = new(event.Sale.Seller)
	}
	if event.Outbid.IsSet {
		escrow.Outbid = &Escrow{Account: event.Outbid.Account, Amount: event.Outbid.Amount}
	}
	return escrow
}

// copyTo is the inverse of makeEscrow.
func (e *Escrow) copyTo(event *market.Event) {
	if event.Sale.Buyer = e.Account; e.Seller != nil {
		event.Sale.Seller = *e.Seller
	}
	if e.Outbid != nil {
		event.Outbid = market.Outbid{IsSet: true, Account: e.Outbid.Account, Amount: e.Outbid.Amount}
	}
}

func (e *Event) convertToMarket() *market.Event {
	converted := &market.Event{Account: e.Account, Operation: e.Operation, Outcome: protocol.Outcome{Reason: e.Receipt.reason, Allocated: e.Receipt.Allocated}}
	if e.Sponsor != nil {
		converted.Sponsor = &protocol.Sponsorship{Account: *e.Sponsor}
	}
	if e.Sale != nil {
		converted.Sale = e.Sale.Sale
	} else if e.Escrow != nil {
		e.Escrow.copyTo(converted)
	}
	if e.Owner != nil {
		converted.Owner = *e.Owner
	}
	for index := range e.Steps {
		converted.Steps = append(converted.Steps, *e.Steps[index].convertToMarket())
	}
	return converted
}

// HasProvableAmounts reports whether a gateway has an AmountsProof for e.
func (e *Event) HasProvableAmounts() bool {
	if e.Steps != nil {
		return e.Receipt.Status == StatusOK
	}
	_, source := e.convertToMarket().LocateAmounts()
	return source == market.AmountsInDrop || source == market.AmountsInWrite
}

// VerifyAmounts checks, without network access, that proof is the AmountsProof of the verified event, and sets
// its Sale or Escrow. Otherwise it returns ErrInvalidProof or ErrUnknownRecord. For an atomic transaction it sets
// the Receipt.Allocated of each step, whose own AmountsProof can then be verified.
func (c *Client) VerifyAmounts(event *Event, proof []byte) error {
	if !event.HasProvableAmounts() {
		return newProofError("transaction %s has no amounts to prove", event.Transaction.id)
	}
	if event.Steps != nil {
		return c.verifyAllocations(event, proof)
	}
	converted := event.convertToMarket()
	value, seal, err := openAmountsProof(converted, event.location, proof)
	if err != nil {
		return newProofError("amounts of transaction %s: %w", event.Transaction.id, err)
	}
	if err := c.verifyProofSeal(seal); err != nil {
		return err
	}
	if err := converted.ApplyAmounts(value); err != nil {
		return fmt.Errorf("%w: %w", ErrUnknownRecord, err)
	}
	if event.AmountsProof = proof; converted.HasOwner() {
		event.Owner = &converted.Owner
	} else if converted.IsEscrow() {
		event.Escrow = makeEscrow(converted)
	} else {
		event.Sale = &Sale{converted.Sale, true}
	}
	return nil
}

func openAmountsProof(event *market.Event, location protocol.Location, data []byte) (value []byte, seal *protocol.ProofSeal, err error) {
	var proof protocol.RecordProof
	if seal, err = protocol.DecodeProof(data, &proof); err != nil {
		return nil, nil, err
	}
	if key, source := event.LocateAmounts(); source == market.AmountsInDrop {
		value, err = state.GetProvenValue(&proof.ValueProof, key, proof.Seal.Header.Height)
	} else {
		value, err = state.GetRecordValue(&proof, key, location)
	}
	if err == nil && len(value) == 0 {
		err = fmt.Errorf("the record does not exist at height %d", proof.Seal.Header.Height)
	}
	return value, seal, err
}

// completeAmounts sets the amounts of event from the gateway's message.
func (c *Client) completeAmounts(event *Event, message *remintv1.Event) error {
	switch _, source := event.convertToMarket().LocateAmounts(); {
	case event.Steps != nil:
		return c.completeSteps(event, message)
	case source == market.UnprovenAmounts:
		claim := message.Sale
		event.Sale = &Sale{Sale: market.Sale{
			Buyer: event.Account, Seller: claim.GetSeller(), Price: claim.GetPrice(),
			Creator: claim.GetCreator(), Royalty: min(claim.GetRoyalty(), claim.GetPrice()),
		}}
	case source == market.NoAmounts:
	default:
		if err := c.VerifyAmounts(event, message.AmountsProof); !errors.Is(err, ErrUnknownRecord) {
			return err
		}
	}
	return nil
}
