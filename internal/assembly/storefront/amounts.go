package storefront

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/cache"
)

// dropGenerationSize proven drops take about 2 MB.
const dropGenerationSize = 1024

// loadDrop proves the existing drop with key at some sealed height, which suffices for its terms.
func (s *service) loadDrop(key state.Key) (gateway.ProvenValue, error) {
	return cache.LoadValue(s.drops, key, func() (gateway.ProvenValue, error) {
		return s.backend.ProveExistingValue(key)
	})
}

// applyDropTerms completes the events whose amounts follow from their drop.
func (s *service) applyDropTerms(events []market.Event) error {
	for offset := range events {
		err := s.applyDropTerms(events[offset].Steps)
		if err != nil {
			return err
		}
		var loadErr error
		err = events[offset].ApplyDrop(func(key state.Key) ([]byte, error) {
			drop, err := s.loadDrop(key)
			loadErr = err
			return drop.Value, err
		})
		if loadErr != nil {
			return loadErr
		} else if err != nil {
			return s.backend.ReportInvalidRecord(market.MakeDropKey(events[offset].Operation.Drop), err)
		}
	}
	return nil
}

// proveAmounts returns the value proof of the amounts of event, which is in chunk, or nil if there is none.
func (s *service) proveAmounts(chunk *eventChunk, prover gateway.ChunkProver, event *market.Event) ([]byte, error) {
	if event.Steps != nil && event.Outcome.Reason == protocol.CodeNone {
		return prover.ProveWrite(contract.MakeAtomicResultKey(event.Index))
	}
	switch key, source := event.LocateAmounts(); source {
	case market.AmountsInDrop:
		drop, err := s.loadDrop(key)
		return drop.Proof, err
	case market.AmountsInWrite:
		if event.HasRepeatedRecord {
			return s.proveRepeatedRecord(key, chunk.location)
		}
		return prover.ProveWrite(key)
	}
	return nil, nil
}

func convertAmounts(event *market.Event) (*remintv1.Sale, *remintv1.Escrow) {
	sale := &event.Sale
	if _, source := event.LocateAmounts(); source == market.NoAmounts || event.HasOwner() {
		return nil, nil
	} else if event.IsEscrow() {
		escrow := &remintv1.Escrow{Account: sale.Buyer, Amount: sale.Price}
		if event.IsAuction() {
			escrow.Seller = new(sale.Seller)
		}
		if event.Outbid.IsSet {
			escrow.Outbid = &remintv1.Escrow{Account: event.Outbid.Account, Amount: event.Outbid.Amount}
		}
		return nil, escrow
	}
	return &remintv1.Sale{
		Buyer: sale.Buyer, Seller: sale.Seller, Price: sale.Price, Creator: sale.Creator, Royalty: sale.Royalty,
		Marketplace: sale.Marketplace, MarketplaceFee: sale.MarketplaceFee, RoyaltyShares: convertRoyaltyShares(sale.RoyaltyShares),
	}, nil
}
