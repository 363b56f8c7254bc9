// Package droptraffic generates random operations on restricted drops, raffles, resales, offers, auctions, mints, burns and issuance.
// It looks at the state, so that raffles reach their settlement, and makes enough mistakes to produce every failure code.
package droptraffic

import (
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// firstDrop is above the drops of other traffic.
const firstDrop = 100

// Generator draws operations for the accounts below AccountCount, of which account 0 should be the issuer.
type Generator struct {
	Random       *rand.Rand
	AccountCount uint64
	// Values is the latest state, and Seals holds the known seals by height.
	Values map[state.Key][]byte
	Seals  map[uint64]protocol.Seal
	// TermsShare is the share of the operations that come from DrawTermsOperation.
	TermsShare float64
	// WindowMs is the time for which a raffle takes entries.
	WindowMs uint64
	// PackShare is the share of the operations that come from DrawPackOperation.
	PackShare float64

	finishedCount, finishedPackCount, termsDropCount uint64
}

func (g *Generator) isMistake() bool { return g.Random.IntN(8) == 0 }

// DrawOperation returns an operation for a block at about timeMs, and its sender.
func (g *Generator) DrawOperation(timeMs uint64) (sender uint64, _ market.Operation) {
	if g.TermsShare > 0 && g.Random.Float64() < g.TermsShare {
		return g.DrawTermsOperation(timeMs)
	}
	id, sender := firstDrop+g.finishedCount, g.Random.Uint64N(g.AccountCount)
	if g.PackShare > 0 && g.Random.Float64() < g.PackShare {
		return sender, g.DrawPackOperation(sender)
	}
	drop, err := market.DecodeDrop(g.Values[market.MakeDropKey(id)])
	switch choice := g.Random.IntN(20); {
	case choice < 2:
		return sender % 2, g.drawPayment()
	case choice < 5:
		return g.drawResale(sender, id-g.Random.Uint64N(2))
	case choice == 19:
		return g.drawMintOrBurn(sender, id-g.Random.Uint64N(2))
	case err != nil:
		return sender, g.drawCreation(id, timeMs)
	case choice < 7:
		if !g.isMistake() {
			sender = drop.Creator
		}
		return sender, g.drawStatusChange(id, &drop)
	}
	return sender, g.drawNextStep(id, &drop, timeMs)
}

func (g *Generator) drawPayment() market.Operation {
	reference, amount := strconv.Itoa(g.Random.IntN(40)), g.Random.Uint64N(20)
	if g.isMistake() {
		amount = math.MaxUint64
	}
	if g.Random.IntN(2) == 0 {
		return client.Redeem(amount, reference)
	}
	return client.Issue(g.Random.Uint64N(g.AccountCount+1), amount, reference)
}

func (g *Generator) drawResale(buyer, drop uint64) (sender uint64, _ market.Operation) {
	serial := g.Random.Uint64N(2)
	if item, err := market.DecodeItem(g.Values[market.MakeItemKey(drop, serial)]); err == nil && !item.Listed {
		return item.Owner, client.ListItem(drop, serial, g.Random.Uint64N(200))
	}
	return buyer, client.BuyItem(drop, serial, 200)
}

func (g *Generator) drawMintOrBurn(stranger, id uint64) (sender uint64, operation market.Operation) {
	drop, _ := market.DecodeDrop(g.Values[market.MakeDropKey(id)])
	sender, operation = drop.Creator, client.MintItem(id, g.Random.Uint64N(g.AccountCount+1))
	if serial := g.Random.Uint64N(8); serial < 3 {
		sender, _ = market.FindItemOwner(g.Values[market.MakeItemKey(id, serial)])
		operation = client.BurnItem(id, serial)
	}
	if g.isMistake() {
		return stranger, operation
	}
	return sender, operation
}

func (g *Generator) drawCreation(id, timeMs uint64) market.Operation {
	terms := client.DropTerms{Supply: 1 + g.Random.Uint64N(4), Price: g.Random.Uint64N(10), Limit: g.Random.Uint64N(3), RoyaltyBps: g.Random.Uint64N(protocol.MaxBps)}
	if g.Random.IntN(4) == 0 {
		terms.Cosigner = new(g.Random.Uint64N(4) / 3 * g.AccountCount)
	}
	switch g.Random.IntN(8) {
	case 0:
		return client.CreateDrop(id, terms)
	case 1:
		return client.CreateRaffle(id, terms, g.Random.Uint64N(3)*timeMs)
	}
	return client.CreateRaffle(id, terms, timeMs+g.WindowMs)
}

func (g *Generator) drawStatusChange(id uint64, drop *market.Drop) market.Operation {
	switch choice := g.Random.IntN(12); {
	case choice == 0:
		return client.EndDrop(id)
	case choice < 3 && drop.Status == market.DropActive:
		return client.PauseDrop(id)
	}
	return client.ResumeDrop(id)
}

// drawNextStep advances the drop with id, and moves on to the next ID once it is finished.
func (g *Generator) drawNextStep(id uint64, drop *market.Drop, timeMs uint64) market.Operation {
	raffle := ReadRaffle(g.Values, id)
	if raffle == nil {
		g.finishedCount += g.Random.Uint64N(5) / 4
		return client.BuyDrop(id, drop.Price)
	}
	seal := g.Seals[raffle.CloseHeight]
	settlement := client.SettleEntry(id, raffle, g.findPendingEntry(id, raffle.EntryCount))
	if g.isMistake() {
		return g.drawMistake(id, raffle, settlement)
	}
	switch {
	case raffle.IsDrawn() || raffle.IsCanceled:
		if raffle.SettledCount == raffle.EntryCount {
			g.finishedCount++
		}
		return settlement
	case raffle.CloseHeight > 0:
		return client.DrawRaffle(id, &seal)
	case timeMs >= raffle.EndTimeMs:
		return client.CloseRaffle(id)
	}
	return client.EnterRaffle(id, drop.Price)
}

func (g *Generator) findPendingEntry(id, entryCount uint64) (index uint64) {
	first := g.Random.Uint64N(entryCount + 1)
	for offset := range entryCount {
		index = (first + offset) % entryCount
		if entry, _ := market.DecodeEntry(g.Values[market.MakeEntryKey(id, index)]); entry.Status == market.EntryPending {
			break
		}
	}
	return index
}

func (g *Generator) drawMistake(id uint64, raffle *market.Raffle, settlement market.Operation) market.Operation {
	otherSeal, forgedSeal := g.Seals[raffle.CloseHeight-1], g.Seals[raffle.CloseHeight]
	forgedSeal.Signature = otherSeal.Signature
	mistakes := []market.Operation{
		client.BuyDrop(id, client.AnyPrice), client.EnterRaffleFrom(0, id, 5), client.CloseRaffle(id),
		client.DrawRaffle(id, &otherSeal), client.DrawRaffle(id, &forgedSeal),
		{Kind: market.RefundEntry, Drop: id, Entry: g.Random.Uint64N(raffle.EntryCount + 1)},
		{Kind: market.AwardEntry, Drop: id, Entry: settlement.Entry, Serial: g.Random.Uint64N(raffle.EntryCount + 1)},
	}
	return mistakes[g.Random.IntN(len(mistakes))]
}

// ReadRaffle returns the raffle of drop in values, or nil.
func ReadRaffle(values map[state.Key][]byte, drop uint64) *market.Raffle {
	raffle, _ := market.DecodeRaffle(selectValues(values, market.ListRaffleKeys(drop)))
	return raffle
}

func selectValues(values map[state.Key][]byte, keys []state.Key) (selected [][]byte) {
	for _, key := range keys {
		selected = append(selected, values[key])
	}
	return selected
}
