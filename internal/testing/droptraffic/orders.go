package droptraffic

import (
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

// DrawOrder is DrawOperation for the offers and auctions of the first two items of a recent drop.
func (g *Generator) DrawOrder(timeMs uint64) (sender uint64, operation market.Operation) {
	stranger, drop := g.Random.Uint64N(g.AccountCount), firstDrop+g.finishedCount-g.Random.Uint64N(2)
	item := market.ItemID{Drop: drop, Serial: g.Random.Uint64N(2)}
	owner, exists := market.FindItemOwner(g.Values[market.MakeItemKey(item.Drop, item.Serial)])
	if !exists && !g.isMistake() {
		item.Drop = 0
		owner, _ = market.FindItemOwner(g.Values[market.MakeItemKey(item.Drop, item.Serial)])
	}
	if g.Random.IntN(2) == 0 {
		sender, operation = g.drawOfferStep(stranger, owner, item, timeMs)
	} else {
		sender, operation = g.drawAuctionStep(stranger, owner, item, timeMs)
	}
	if g.isMistake() {
		sender = g.Random.Uint64N(g.AccountCount)
	}
	return sender, operation
}

func (g *Generator) drawEndTime(timeMs uint64) uint64 {
	if g.isMistake() {
		return timeMs
	}
	return timeMs + g.WindowMs*(1+g.Random.Uint64N(4))
}

// drawOrderPrice sometimes returns more than any account has.
func (g *Generator) drawOrderPrice(least uint64) uint64 {
	if g.Random.IntN(16) == 0 {
		return 1 << 62
	}
	return least + g.Random.Uint64N(40)
}

func (g *Generator) drawOfferStep(buyer, owner uint64, item market.ItemID, timeMs uint64) (sender uint64, _ market.Operation) {
	offer, err := market.DecodeOffer(g.Values[market.MakeOfferKey(buyer, 0)])
	switch {
	case (err != nil) != g.isMistake():
		serial := []*uint64{nil, &item.Serial}[g.Random.IntN(2)]
		return buyer, client.MakeOffer(0, item.Drop, g.drawOrderPrice(0), g.drawEndTime(timeMs+g.WindowMs), serial, !g.isMistake())
	case g.Random.IntN(4) == 0 || offer.End.IsReachedAt(timeMs) && !g.isMistake():
		return []uint64{buyer, owner}[g.Random.IntN(2)], client.CancelOffer(buyer, 0)
	case !g.isMistake():
		item = market.ItemID{Drop: offer.Drop, Serial: offer.Serial}
		owner, _ = market.FindItemOwner(g.Values[market.MakeItemKey(item.Drop, item.Serial)])
	}
	return owner, client.AcceptOffer(buyer, 0, item.Drop, item.Serial, offer.Price+g.Random.Uint64N(5)/4)
}

func (g *Generator) drawAuctionStep(bidder, owner uint64, item market.ItemID, timeMs uint64) (sender uint64, _ market.Operation) {
	auction, err := market.DecodeAuction(g.Values[market.MakeAuctionKey(item.Drop, item.Serial)])
	switch {
	case (err != nil) != g.isMistake():
		return owner, client.CreateAuction(item.Drop, item.Serial, g.Random.Uint64N(40), g.drawEndTime(timeMs), g.WindowMs*g.Random.Uint64N(2))
	case auction.GetEnd().IsReachedAt(timeMs) != (g.Random.IntN(5) == 0):
		return bidder, client.SettleAuction(item.Drop, item.Serial)
	}
	endTimeMs := []uint64{0, uint64(auction.GetEnd()), uint64(auction.GetEnd()), timeMs}[g.Random.IntN(4)]
	return bidder, client.PlaceBid(item.Drop, item.Serial, g.drawOrderPrice(auction.GetMinBid()-min(auction.GetMinBid(), 8)), endTimeMs, !g.isMistake())
}
