package market_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/droptraffic"
)

// guardedDrop has creator as its authority and a min_royalty of 5. seller owns its item 0.
const guardedDrop, orderEndMs, dayMs = 77, nowMs + 100, 86_400_000

// orderLedger has no fee, and checks the conservation of funds after each operation.
type orderLedger struct{ supplyLedger }

func newOrderLedger(t *testing.T) *orderLedger {
	l := &orderLedger{supplyLedger{Ledger: newLedger(t), t: t}}
	l.Parameters.Fee = 0
	l.requireCode(p.CodeNone, creator, market.Operation{
		Kind: market.CreateDrop, Drop: guardedDrop, Supply: 2, HasAuthority: true, Authority: creator, MinRoyalty: 5,
	})
	l.requireCode(p.CodeNone, creator, makeMint(guardedDrop, seller))
	return l
}

func (l *orderLedger) requireCode(expected p.Code, sender uint64, operation market.Operation) {
	l.t.Helper()
	l.nonce++
	transaction, funds := makeTransaction(sender, operation), droptraffic.SumFunds(l.Values)
	transaction.Nonce, transaction.ExpiryMs = l.nonce, math.MaxUint64
	l.StartChunk()
	outcome, _ := l.ExecuteTransaction(transaction)
	require.Equal(l.t, market.GetCodeName(expected), market.GetCodeName(outcome.Reason), operation.Kind)
	require.Equal(l.t, funds, droptraffic.SumFunds(l.Values), operation.Kind)
}

func (l *orderLedger) getBalance(account uint64) uint64 {
	return contract.GetCounter(l.Values[accountKey(account)])
}

func (l *orderLedger) getAuction() market.Auction {
	key := market.MakeAuctionKey(guardedDrop, 0)
	auction, err := market.ReadAuction(func(key state.Key) []byte { return l.Values[key] }, key, l.Values[key])
	require.NoError(l.t, err)
	return auction
}

func makeBid(amount, endTimeMs uint64) market.Operation {
	return client.PlaceBid(guardedDrop, 0, amount, endTimeMs, true)
}

func makeGuardedOperation(kind market.OperationKind, to uint64) market.Operation {
	return market.Operation{Kind: kind, Drop: guardedDrop, To: to}
}

func TestEscrowsAreReleasedAfterTheAuthorityActs(t *testing.T) {
	freeze, unfreeze := makeGuardedOperation(market.FreezeItem, 0), makeGuardedOperation(market.UnfreezeItem, 0)
	for name, test := range map[string]struct {
		operations []market.Operation
		expected   market.Item
	}{
		"frozen":         {[]market.Operation{freeze}, market.Item{Owner: seller, Lock: market.LockFrozen}},
		"unfrozen again": {[]market.Operation{freeze, unfreeze}, market.Item{Owner: seller}},
		"moved":          {[]market.Operation{makeGuardedOperation(market.ForceTransfer, creator)}, market.Item{Owner: creator}},
		"moved back":     {[]market.Operation{makeGuardedOperation(market.ForceTransfer, creator), makeGuardedOperation(market.ForceTransfer, seller)}, market.Item{Owner: seller}},
		"burned":         {[]market.Operation{makeGuardedOperation(market.ForceTransfer, creator), client.BurnItem(guardedDrop, 0)}, market.Item{}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newOrderLedger(t)
			l.requireCode(p.CodeNone, buyer, client.MakeOffer(1, guardedDrop, 30, orderEndMs, new(uint64), true))
			l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs, 0))
			l.requireCode(p.CodeNone, buyer, makeBid(70, 0))
			for _, operation := range test.operations {
				l.requireCode(p.CodeNone, creator, operation)
			}
			l.requireCode(market.CodeAuctionClosed, richBuyer, makeBid(80, 0))
			if test.expected == (market.Item{Owner: seller}) {
				l.requireCode(market.CodeInAuction, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs, 0))
			}
			l.requireCode(p.CodeNone, emptyAccount, client.SettleAuction(guardedDrop, 0))
			l.requireCode(market.CodeNotBuyer, emptyAccount, client.CancelOffer(buyer, 1))
			l.TimeMs = orderEndMs
			l.requireCode(p.CodeNone, emptyAccount, client.CancelOffer(buyer, 1))
			item, _ := market.DecodeItem(l.Values[itemKey(guardedDrop, 0)])
			require.Equal(t, []any{test.expected, uint64(100)}, []any{item, l.getBalance(buyer)})
			require.NotContains(t, l.Values, market.MakeOfferKey(buyer, 1))
			require.NotContains(t, l.Values, market.MakeAuctionKey(guardedDrop, 0))
		})
	}
}

func TestItemInAnAuctionCannotMove(t *testing.T) {
	l := newOrderLedger(t)
	l.requireCode(p.CodeNone, buyer, client.MakeOffer(1, guardedDrop, 30, orderEndMs, nil, true))
	l.requireCode(p.CodeNone, seller, client.ListItem(guardedDrop, 0, 20))
	l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs, 0))
	for _, operation := range []market.Operation{
		client.TransferItem(guardedDrop, 0, buyer), client.ListItem(guardedDrop, 0, 20), client.CancelListing(guardedDrop, 0), client.BurnItem(guardedDrop, 0),
		client.AcceptOffer(buyer, 1, guardedDrop, 0, 0), client.CreateAuction(guardedDrop, 0, 10, orderEndMs, 0),
		{Kind: market.BuyItem, Drop: guardedDrop, MaxPrice: 20, AcceptTerms: true},
	} {
		l.requireCode(market.CodeInAuction, seller, operation)
	}
}

func TestOrdersCoverTheRoyaltyBeforeTheyHoldFunds(t *testing.T) {
	l := newOrderLedger(t)
	l.requireCode(market.CodeTermsNotAccepted, buyer, client.MakeOffer(1, guardedDrop, 5, orderEndMs, nil, false))
	l.requireCode(market.CodeUnderMinRoyalty, buyer, client.MakeOffer(1, guardedDrop, 4, orderEndMs, nil, true))
	l.requireCode(market.CodeUnknownItem, buyer, client.MakeOffer(1, guardedDrop, 5, orderEndMs, new(uint64(2)), true))
	l.requireCode(market.CodeUnderMinRoyalty, seller, client.CreateAuction(guardedDrop, 0, 4, orderEndMs, 0))
	l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 5, orderEndMs, 0))
	l.requireCode(market.CodeTermsNotAccepted, buyer, client.PlaceBid(guardedDrop, 0, 60, 0, false))
	l.requireCode(p.CodeNone, buyer, makeBid(60, 0))
	// The highest bidder needs only the difference, and the sale nothing more.
	l.requireCode(p.CodeNone, buyer, makeBid(100, 0))
	l.TimeMs = orderEndMs
	l.requireCode(p.CodeNone, emptyAccount, client.SettleAuction(guardedDrop, 0))
	require.Equal(t, []uint64{105, 195, 0}, []uint64{l.getBalance(creator), l.getBalance(seller), l.getBalance(buyer)})
}

func TestOldSignaturesCannotMeetWorseTerms(t *testing.T) {
	l := newOrderLedger(t)
	acceptance := client.AcceptOffer(buyer, 1, guardedDrop, 0, 30)
	for code, offer := range map[p.Code]market.Operation{
		market.CodeUnderMinPrice: client.MakeOffer(1, guardedDrop, 29, orderEndMs, nil, true),
		market.CodeWrongItem:     client.MakeOffer(1, openDrop, 30, orderEndMs, nil, true),
	} {
		l.requireCode(p.CodeNone, buyer, offer)
		l.requireCode(code, seller, acceptance)
		l.requireCode(p.CodeNone, buyer, client.CancelOffer(buyer, 1))
	}
	l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs, 0))
	l.TimeMs = orderEndMs
	l.requireCode(p.CodeNone, seller, client.SettleAuction(guardedDrop, 0))
	l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, orderEndMs+1, 0))
	l.requireCode(market.CodeAuctionReplaced, buyer, makeBid(10, orderEndMs))
}

func TestExtensionsAreBounded(t *testing.T) {
	l := newOrderLedger(t)
	const scheduledEndMs = nowMs + 30*dayMs
	l.requireCode(market.CodeInvalidArgument, seller, client.CreateAuction(guardedDrop, 0, 10, scheduledEndMs+1, 0))
	l.requireCode(market.CodeInvalidArgument, seller, client.CreateAuction(guardedDrop, 0, 10, scheduledEndMs, dayMs+1))
	l.requireCode(p.CodeNone, seller, client.CreateAuction(guardedDrop, 0, 10, scheduledEndMs, dayMs))
	for amount := uint64(10); l.TimeMs < scheduledEndMs+30*dayMs-1; amount++ {
		auction := l.getAuction()
		l.TimeMs = uint64(auction.GetEnd()) - 1
		l.requireCode(market.CodeAuctionOpen, buyer, client.SettleAuction(guardedDrop, 0))
		l.requireCode(p.CodeNone, buyer, makeBid(amount, scheduledEndMs))
		auction = l.getAuction()
		require.EqualValues(t, min(l.TimeMs+dayMs, scheduledEndMs+30*dayMs), auction.GetEnd())
	}
	l.TimeMs++
	l.requireCode(market.CodeAuctionClosed, buyer, makeBid(100, 0))
	l.requireCode(p.CodeNone, buyer, client.SettleAuction(guardedDrop, 0))
}
