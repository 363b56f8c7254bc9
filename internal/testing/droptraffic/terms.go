package droptraffic

import (
	"strconv"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// firstTermsDrop is above the drops of other traffic.
const firstTermsDrop = 1 << 40

// DrawTermsOperation is DrawOperation for drops with royalty payees, an authority, a presale or sale-only items, and for holds.
// It tries every way to move such an item.
func (g *Generator) DrawTermsOperation(timeMs uint64) (sender uint64, operation market.Operation) {
	id, stranger := firstTermsDrop+g.termsDropCount, g.Random.Uint64N(g.AccountCount)
	drop, err := market.DecodeDrop(g.Values[market.MakeDropKey(id)])
	terms, _ := market.DecodeTerms(g.Values[market.MakeTermsKey(id)])
	switch minted := contract.GetCounter(g.Values[market.MakeMintedKey(id)]); {
	case g.Random.IntN(10) == 0:
		sender, operation = 0, g.drawHold(stranger)
	case err != nil:
		return stranger, g.drawTermsCreation(id, timeMs)
	case g.Random.IntN(40) == 0:
		g.termsDropCount++
		return drop.Creator, client.EndDrop(id)
	case minted == 0 || g.Random.IntN(5) == 0:
		sender, operation = g.drawFirstSale(stranger, id, &drop, timeMs)
	default:
		sender, operation = g.drawItemMove(stranger, market.ItemID{Drop: id, Serial: g.Random.Uint64N(min(minted+1, 2))}, &terms, timeMs)
	}
	if g.isMistake() {
		sender = g.Random.Uint64N(g.AccountCount)
	}
	return sender, operation
}

// drawAccount sometimes returns an account that may not exist.
func (g *Generator) drawAccount() uint64 {
	if g.Random.IntN(24) == 0 {
		return g.AccountCount << 10
	}
	return g.Random.Uint64N(g.AccountCount)
}

func (g *Generator) drawHold(owner uint64) market.Operation {
	reference, amount := strconv.Itoa(g.Random.IntN(60)), g.drawOrderPrice(0)
	if g.Random.IntN(2) == 0 {
		return client.HoldFunds(g.drawAccount(), amount, reference)
	}
	return client.ReleaseFunds(owner, []uint64{owner, g.drawAccount()}[g.Random.IntN(2)], amount/2, reference)
}

func (g *Generator) drawTermsCreation(id, timeMs uint64) market.Operation {
	terms := client.DropTerms{Supply: 2 + g.Random.Uint64N(8), Price: 5, Limit: g.Random.Uint64N(4), RoyaltyBps: g.Random.Uint64N(protocol.MaxBps)}
	terms.SaleOnly, terms.MinRoyalty = g.Random.IntN(2) == 0, 10*g.Random.Uint64N(2)
	if g.Random.IntN(2) == 0 {
		terms.Authority = new(g.drawAccount())
	}
	if g.Random.IntN(2) == 0 {
		terms.Set = new(g.Random.Uint64N(g.AccountCount))
	}
	remainingBps, firstPayee := uint64(protocol.MaxBps), g.drawAccount()
	for remainingCount := g.Random.Uint64N(5); remainingCount > 0; remainingCount-- {
		bps := remainingBps
		if remainingCount > 1 || g.isMistake() {
			bps = g.Random.Uint64N(remainingBps)
		}
		payee := client.RoyaltyPayee{Account: firstPayee ^ (remainingCount - 1), Bps: bps}
		terms.RoyaltyPayees, remainingBps = append(terms.RoyaltyPayees, payee), remainingBps-bps
	}
	switch g.Random.IntN(6) {
	case 0:
		return client.CreateRaffle(id, terms, timeMs+g.WindowMs)
	case 1, 2, 3:
		terms.PresalePrice, terms.PresaleStartTimeMs = new(g.Random.Uint64N(4)), timeMs+g.WindowMs*g.Random.Uint64N(2)
		terms.StartTimeMs = timeMs + g.WindowMs*(1+g.Random.Uint64N(3))
	}
	return client.CreateDrop(id, terms)
}

func (g *Generator) drawFirstSale(buyer, id uint64, drop *market.Drop, timeMs uint64) (sender uint64, operation market.Operation) {
	isPresale := (timeMs < drop.StartTimeMs) != g.isMistake()
	switch choice := g.Random.IntN(12); {
	case drop.IsRaffle() && choice < 10:
		operation = g.drawNextRaffleStep(id, drop, timeMs)
	case choice == 11:
		return drop.Creator, client.MintItem(id, buyer)
	case !isPresale:
		operation = client.BuyDrop(id, drop.Price)
	case choice == 0:
		return drop.Creator, client.DisallowBuyer(id, buyer)
	case choice < 5:
		return drop.Creator, client.AllowBuyer(id, g.drawAccount())
	default:
		operation = client.BuyPresale(id, 2, nil, false)
	}
	operation.AcceptTerms = !g.isMistake()
	return buyer, operation
}

// drawNextRaffleStep is drawNextStep without its move to the next ID of DrawOperation.
func (g *Generator) drawNextRaffleStep(id uint64, drop *market.Drop, timeMs uint64) market.Operation {
	defer func(finishedCount uint64) { g.finishedCount = finishedCount }(g.finishedCount)
	return g.drawNextStep(id, drop, timeMs)
}

func (g *Generator) drawItemMove(stranger uint64, id market.ItemID, terms *market.Terms, timeMs uint64) (sender uint64, _ market.Operation) {
	item, _ := market.DecodeItem(g.Values[market.MakeItemKey(id.Drop, id.Serial)])
	authority := stranger
	if terms.Authority != nil {
		authority = *terms.Authority
	}
	switch choice := g.Random.IntN(16); {
	case choice == 0:
		return authority, client.FreezeItem(id.Drop, id.Serial)
	case choice == 1:
		return authority, client.ForceTransfer(id.Drop, id.Serial, g.drawAccount())
	case choice == 2 || choice < 8 && item.Lock == market.LockFrozen:
		return authority, client.UnfreezeItem(id.Drop, id.Serial)
	case choice < 5:
		return item.Owner, client.TransferItem(id.Drop, id.Serial, stranger)
	case choice < 8:
		return g.drawOfferStep(stranger, item.Owner, id, timeMs)
	case choice == 8 || item.Lock == market.LockAuction:
		return g.drawAuctionStep(stranger, item.Owner, id, timeMs)
	case item.Listed:
		purchase := client.BuyItem(id.Drop, id.Serial, 200)
		purchase.AcceptTerms = !g.isMistake()
		return stranger, purchase
	}
	return item.Owner, client.ListItem(id.Drop, id.Serial, g.Random.Uint64N(5)*g.Random.Uint64N(40))
}
