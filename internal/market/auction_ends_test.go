package market_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
)

// settleVoidAuction voids the auction of the guarded item, and returns the item to seller.
func (l *orderLedger) settleVoidAuction() {
	l.requireCode(p.CodeNone, creator, makeGuardedOperation(market.ForceTransfer, seller))
	l.requireCode(p.CodeNone, seller, client.SettleAuction(guardedDrop, 0))
}

func TestBidCannotEnterTheSuccessorOfAVoidAuction(t *testing.T) {
	for rules, expected := range map[p.RulesVersion]p.Code{p.Rules6: p.CodeNone, p.Rules7: market.CodeAuctionReplaced} {
		l := newOrderLedger(t)
		l.Parameters.RulesVersion = rules
		// A third auction must not take the bids for the first either.
		for _, endTimeMs := range []uint64{orderEndMs, orderEndMs + 1} {
			l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, endTimeMs, 0))
			l.settleVoidAuction()
		}
		if rules >= p.Rules7 {
			l.requireCode(market.CodeInvalidArgument, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs, dayMs))
		}
		l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs-1, dayMs))
		l.requireCode(expected, buyer, makeBid(10, orderEndMs))
		l.requireCode(p.CodeNone, buyer, makeBid(11, orderEndMs-1))
		l.requireCode(expected, buyer, makeBid(12, orderEndMs+1))
		l.requireCode(p.CodeNone, buyer, makeBid(13, uint64(new(l.getAuction()).GetEnd())))
	}
}

func TestSuccessorOfAnExtendedVoidAuctionEndsLater(t *testing.T) {
	l := newOrderLedger(t)
	l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs, dayMs))
	l.requireCode(p.CodeNone, buyer, makeBid(10, orderEndMs))
	endTimeMs := uint64(new(l.getAuction()).GetEnd())
	l.settleVoidAuction()
	for _, refusedEndMs := range []uint64{orderEndMs, endTimeMs - 1, endTimeMs} {
		l.requireCode(market.CodeInvalidArgument, seller, client.CreateAuction(guardedDrop, 0, 10, refusedEndMs, 0))
	}
	l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, endTimeMs+1, 0))
	l.requireCode(market.CodeAuctionReplaced, buyer, makeBid(10, endTimeMs))
	l.requireCode(p.CodeNone, buyer, makeBid(10, endTimeMs+1))
}

func TestOfferForABurnedItemFails(t *testing.T) {
	for rules, expected := range map[p.RulesVersion]p.Code{p.Rules6: p.CodeNone, p.Rules7: market.CodeUnknownItem} {
		l := newOrderLedger(t)
		l.Parameters.RulesVersion = rules
		l.requireCode(p.CodeNone, seller, client.BurnItem(guardedDrop, 0))
		l.requireCode(expected, buyer, client.MakeOffer(1, guardedDrop, 30, orderEndMs, new(uint64(0)), true))
		l.requireCode(p.CodeNone, buyer, client.MakeOffer(2, guardedDrop, 30, orderEndMs, new(uint64(1)), true))
		// Sealed heights must not become congested by the item.
		inputs := makeTransaction(buyer, client.MakeOffer(1, guardedDrop, 30, orderEndMs, new(uint64(0)), true)).GetCongestionInputs(rules)
		require.Equal(t, rules >= p.Rules7, inputs[len(inputs)-1] == contract.Input{Key: itemKey(guardedDrop, 0), Access: contract.AccessRead})
	}
}
