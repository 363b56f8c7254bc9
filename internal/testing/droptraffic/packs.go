package droptraffic

import (
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

const (
	// The IDs of the editions of a pack follow its own, in a range of packIDStride.
	firstPack, packIDStride = 1 << 20, 1 << 12
	packSupply, packSlots   = 12, 2
)

// editionSupplies lets the first edition run out in most drops, and the second just suffice.
var editionSupplies = [...]uint64{3, packSupply*packSlots - 3, 100}

// DrawPackOperation returns an operation on packs for sender. It reveals the rounds and delivers the openings in a random order.
func (g *Generator) DrawPackOperation(sender uint64) market.Operation {
	id := firstPack + g.finishedPackCount*packIDStride
	pack := ReadPack(g.Values, id)
	if pack == nil {
		return g.drawPackCreation(id, sender)
	}
	if pack.OpeningCount >= packSupply/2 && pack.PendingHeight == 0 && g.Random.IntN(30) == 0 {
		g.finishedPackCount++
	}
	switch choice := g.Random.IntN(10); {
	case choice == 0:
		return g.drawPackMistake(id, sender, pack)
	case choice < 3 && pack.PendingHeight > 0:
		height := pack.PendingHeight
		for g.Random.IntN(2) == 0 {
			height = max(height, ReadRound(g.Values, id, height).NextHeight)
		}
		return client.RevealPacks(id, new(g.Seals[height]))
	case choice < 6 && pack.OpeningCount > 0:
		return g.drawDelivery(id, pack)
	}
	for serial := range uint64(packSupply) {
		if owner, found := market.FindItemOwner(g.Values[market.MakeItemKey(id, serial)]); found && owner == sender && g.Random.IntN(4) > 0 {
			return client.OpenPack(id, serial)
		}
	}
	return client.BuyDrop(id, 1).WithAcceptedTerms()
}

func (g *Generator) drawPackCreation(id, sender uint64) market.Operation {
	index := g.Random.Uint64N(uint64(len(editionSupplies)))
	makeID := func(index uint64) uint64 { return id + 1 + sender%256*4 + index }
	for offset := range uint64(len(editionSupplies)) {
		next := (index + offset) % uint64(len(editionSupplies))
		if len(g.Values[market.MakeDropKey(makeID(next))]) == 0 && !g.isMistake() {
			odds := []client.Odds{{Slot: 1, Weight: 1 + g.Random.Uint64N(3)}, {Slot: 0, Weight: g.Random.Uint64N(8)}}
			edition := client.CreateEdition(makeID(next), client.DropTerms{Supply: editionSupplies[next], RoyaltyBps: 100}, id, odds...)
			edition.SaleOnly = g.isMistake()
			return edition
		}
	}
	slotCount := uint64(packSlots)
	if g.isMistake() {
		slotCount = g.Random.Uint64N(4)
	}
	creation := client.WithSlots(client.CreateDrop(id, client.DropTerms{Supply: packSupply, Price: 1}), slotCount)
	creation.MinRoyalty = g.Random.Uint64N(2)
	return creation
}

func (g *Generator) drawDelivery(id uint64, pack *market.Pack) market.Operation {
	opening := client.Opening{Drop: id, Index: g.Random.Uint64N(pack.OpeningCount + 1)}
	opening.Opening, _ = market.DecodeOpening(g.Values[market.MakeOpeningKey(id, opening.Index)])
	opening.Contents = ReadRound(g.Values, id, opening.Height).FindContents(opening.Index)
	return client.DeliverPack(&opening)
}

func (g *Generator) drawPackMistake(id, sender uint64, pack *market.Pack) market.Operation {
	edition, forgedSeal := pack.Editions[0].Drop, g.Seals[pack.PendingHeight]
	forgedSeal.Signature = g.Seals[pack.PendingHeight-1].Signature
	stolen, improved := g.drawDelivery(id, pack), g.drawDelivery(id, pack)
	stolen.To, improved.Contents = sender, append(improved.Contents[:min(len(improved.Contents), 1)], client.PackItem{Drop: edition})
	mistakes := []market.Operation{
		stolen, improved, client.RevealPacks(id, &forgedSeal), client.RevealPacks(edition, &forgedSeal),
		client.BuyDrop(edition, 1), client.MintItem(edition, sender), client.ResumeDrop(edition), client.EndDrop(edition),
		client.OpenPack(edition, 0), client.OpenPack(id, g.Random.Uint64N(packSupply)), client.BurnItem(edition, 1),
		client.MintItem(id, sender), client.TransferItem(id, g.Random.Uint64N(packSupply), 0),
		client.CreateEdition(id+packIDStride-1, client.DropTerms{Supply: 1}, id, client.Odds{Weight: 1}),
	}
	return mistakes[g.Random.IntN(len(mistakes))]
}

// ReadPack returns the pack of drop in values, or nil.
func ReadPack(values map[state.Key][]byte, drop uint64) *market.Pack {
	pack, err := market.DecodePack(selectValues(values, market.ListPackKeys(drop)))
	if err != nil {
		return nil
	}
	return pack
}

// ReadRound returns the round of drop at height in values, which is empty if there is none.
func ReadRound(values map[state.Key][]byte, drop, height uint64) *market.Round {
	round, _ := market.DecodeRound(selectValues(values, market.ListRoundKeys(drop, height)))
	return round
}
