package market_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/droptraffic"
)

const packDrop, rareEdition, commonEdition, otherEdition = 10, 11, 12, 13

// packLedger executes each operation in a chunk of its own.
type packLedger struct {
	supplyLedger
	// sealSeed makes the seals of two ledgers differ.
	sealSeed uint64
}

func newPackLedger(t *testing.T) *packLedger {
	l := &packLedger{supplyLedger: supplyLedger{Ledger: newLedger(t), t: t}}
	l.Committee, l.Parameters.Fee, l.Height = droptraffic.NewCommittee(), 0, 1
	return l
}

func (l *packLedger) execute(expected p.Code, sender uint64, operation market.Operation) uint64 {
	l.t.Helper()
	l.StartChunk()
	defer l.FinishChunk()
	return l.requireCode(expected, sender, operation)
}

func makeEdition(drop, supply uint64, weights ...uint64) market.Operation {
	var odds []market.Odds
	for slot, weight := range weights {
		if weight > 0 {
			odds = append(odds, market.Odds{Slot: uint64(slot), Weight: weight})
		}
	}
	return client.CreateEdition(drop, client.DropTerms{Supply: supply}, packDrop, odds...)
}

func makePackDrop(supply, slotCount uint64) market.Operation {
	return client.WithSlots(client.CreateDrop(packDrop, client.DropTerms{Supply: supply}), slotCount)
}

// createPacks creates packCount packs of two slots, whose rare edition has rareSupply.
func (l *packLedger) createPacks(packCount, rareSupply uint64) {
	l.execute(p.CodeNone, creator, makeEdition(rareEdition, rareSupply, 1, 5))
	l.execute(p.CodeNone, creator, makeEdition(commonEdition, 2*packCount, 6, 3))
	l.execute(p.CodeNone, creator, makeEdition(otherEdition, 2*packCount, 3, 2))
	l.execute(p.CodeNone, creator, makePackDrop(packCount, 2))
}

// openRound buys and opens count packs at the current height, and returns that height.
func (l *packLedger) openRound(count int) uint64 {
	for range count {
		l.execute(p.CodeNone, buyer, client.OpenPack(packDrop, l.execute(p.CodeNone, buyer, client.BuyDrop(packDrop, 0))))
	}
	l.Height++
	return l.Height - 1
}

func (l *packLedger) makeReveal(height uint64) market.Operation {
	header := p.ResultHeader{Height: height, TimeMs: l.TimeMs, BlockID: p.Hash(slices.Repeat(contract.EncodeCounter(l.sealSeed), 4))}
	return client.RevealPacks(packDrop, new(droptraffic.SealResult(l.Committee, &header)))
}

func (l *packLedger) readOpening(index uint64) *client.Opening {
	record, err := market.DecodeOpening(l.Values[market.MakeOpeningKey(packDrop, index)])
	require.NoError(l.t, err)
	contents := droptraffic.ReadRound(l.Values, packDrop, record.Height).FindContents(index)
	return &client.Opening{Drop: packDrop, Index: index, Opening: record, Contents: contents}
}

func TestPackIsSoldOnlyIfItCanBeFilled(t *testing.T) {
	l := newPackLedger(t)
	for _, invalid := range []market.Operation{
		makePackDrop(1, 0), makePackDrop(1, 9), makeEdition(rareEdition, 1), makeEdition(rareEdition, 1, market.MaxOddsWeight+1),
		makeEdition(packDrop, 1, 1), client.WithSlots(makeEdition(rareEdition, 1, 1), 1),
		client.CreateEdition(rareEdition, client.DropTerms{Supply: 1}, packDrop, market.Odds{Weight: 1}, market.Odds{Weight: 1}),
		client.CreateEdition(rareEdition, client.DropTerms{Supply: 1}, packDrop, market.Odds{Slot: 8, Weight: 1}),
	} {
		l.execute(market.CodeInvalidArgument, creator, invalid)
	}
	l.execute(market.CodeUnfillablePack, creator, makePackDrop(1, 1))
	l.execute(p.CodeNone, creator, makeEdition(commonEdition, math.MaxUint64, 1, 1))
	l.execute(p.CodeNone, seller, makeEdition(20, 100, 1, 1))
	l.execute(market.CodeUnfillablePack, creator, makePackDrop(1, 2))
	l.execute(p.CodeNone, creator, makeEdition(rareEdition, 5, 1, 1))
	l.execute(p.CodeNone, creator, makeEdition(otherEdition, 5, 1, 1))
	l.execute(market.CodeUnknownSlot, creator, makePackDrop(1, 1))
	l.execute(market.CodeUnfillablePack, creator, makePackDrop(1, 3))
	l.execute(market.CodeUnfillablePack, creator, makePackDrop(6, 2))
	l.execute(market.CodeUnfillablePack, creator, makePackDrop(1<<63+1, 2))
	l.execute(p.CodeNone, creator, makePackDrop(5, 2))
	require.Len(t, droptraffic.ReadPack(l.Values, packDrop).Editions, 3)
	l.execute(market.CodePackExists, creator, makeEdition(21, 100, 1, 1))

	for _, operation := range []market.Operation{
		client.BuyDrop(rareEdition, 0), client.MintItem(rareEdition, buyer), client.EndDrop(rareEdition), client.ResumeDrop(rareEdition),
	} {
		l.execute(market.CodeWrongDropKind, creator, operation)
	}
	l.execute(market.CodeWrongDropKind, seller, client.OpenPack(openDrop, unlistedItem))
}

func TestPackRepeatsThatItsEditionsLimitTheirOwners(t *testing.T) {
	l := newPackLedger(t)
	restricted, pack := makeEdition(rareEdition, 5, 1), makePackDrop(5, 1)
	restricted.HasAuthority = true
	l.execute(p.CodeNone, creator, restricted)
	l.execute(p.CodeNone, creator, makeEdition(commonEdition, 5, 1))
	l.execute(market.CodePackTermsRequired, creator, pack)
	pack.HasAuthority = true
	l.execute(p.CodeNone, creator, pack)
	l.execute(market.CodeTermsNotAccepted, buyer, client.BuyDrop(packDrop, 0))
}

func TestPackWithTheMostEditionsIsDelivered(t *testing.T) {
	l := newPackLedger(t)
	for index := range uint64(market.MaxPackEditions + 1) {
		expected := map[bool]p.Code{true: market.CodeTooManyEditions}[index == market.MaxPackEditions]
		l.execute(expected, creator, makeEdition(math.MaxUint64-index, 1<<30, slices.Repeat([]uint64{10_000}, market.MaxPackSlots)...))
	}
	l.execute(p.CodeNone, creator, makePackDrop(1, market.MaxPackSlots))
	l.execute(p.CodeNone, seller, l.makeReveal(l.openRound(1)))
	l.execute(p.CodeNone, seller, client.DeliverPack(l.readOpening(0)))
	require.Len(t, l.readOpening(0).Contents, market.MaxPackSlots)
}

func TestOpeningIsFinalAndOnlyItsContentsAreDelivered(t *testing.T) {
	l := newPackLedger(t)
	l.createPacks(4, 100)
	serial := l.execute(p.CodeNone, seller, client.BuyDrop(packDrop, 0))
	l.execute(market.CodeNotOwner, buyer, client.OpenPack(packDrop, serial))
	l.execute(p.CodeNone, seller, client.TransferItem(packDrop, serial, buyer))
	l.execute(p.CodeNone, buyer, client.OpenPack(packDrop, serial))
	l.execute(market.CodeUnknownItem, buyer, client.OpenPack(packDrop, serial))
	l.execute(market.CodeUnknownItem, buyer, client.TransferItem(packDrop, serial, seller))
	l.execute(p.CodeNone, creator, client.EndDrop(packDrop))
	l.execute(market.CodeNotDrawn, seller, client.DeliverPack(l.readOpening(0)))

	l.Height++
	otherHeight, forged := l.makeReveal(2), l.makeReveal(1)
	otherHeight.OpenHeight, forged.Seal = 1, append(forged.Seal[:len(forged.Seal)-48:len(forged.Seal)-48], otherHeight.Seal[len(otherHeight.Seal)-48:]...)
	for range 2 {
		l.execute(market.CodeWrongSeal, seller, otherHeight)
		l.execute(market.CodeWrongSeal, seller, forged)
		l.execute(p.CodeNone, seller, l.makeReveal(1))
	}
	opening := l.readOpening(0)
	for _, alter := range []func(*market.Operation){
		func(o *market.Operation) { o.To = seller },
		func(o *market.Operation) { o.Contents = o.Contents[:1] },
		func(o *market.Operation) {
			o.Contents = []market.PackItem{o.Contents[0], {Drop: rareEdition, Serial: 99}}
		},
	} {
		altered := client.DeliverPack(opening)
		alter(&altered)
		l.execute(market.CodeWrongContents, seller, altered)
	}
	l.execute(market.CodeUnknownOpening, seller, client.DeliverPack(&client.Opening{Drop: packDrop, Index: 1}))
	l.execute(p.CodeNone, seller, client.DeliverPack(opening))
	l.execute(market.CodeAlreadyDelivered, buyer, client.DeliverPack(opening))
	for _, item := range opening.Contents {
		require.Equal(t, market.Item{Owner: buyer}.Encode(), l.Values[itemKey(item.Drop, item.Serial)])
	}
}

// The first schedule finishes each round before the next. The others reveal and deliver at random, or only after the last opening.
func TestOrderAndTimingOfDeliveriesChangeNothing(t *testing.T) {
	const roundCount, roundSize, rareSupply = 20, 3, 9
	var expected [][]market.PackItem
	for seed := range uint64(8) {
		l, random := newPackLedger(t), rand.New(rand.NewPCG(seed, 0))
		l.createPacks(roundCount*roundSize, rareSupply)
		var contents [roundCount * roundSize][]market.PackItem
		deliverIfDrawn := func(index uint64) {
			if opening := l.readOpening(index); opening.Contents != nil && !opening.IsDelivered {
				l.execute(p.CodeNone, random.Uint64N(4), client.DeliverPack(opening))
				contents[index] = opening.Contents
			}
		}
		takeRandomStep := func() {
			l.execute(p.CodeNone, seller, l.makeReveal(1+random.Uint64N(l.Height-1)))
			deliverIfDrawn(random.Uint64N((l.Height - 1) * roundSize))
		}
		for range roundCount {
			if height := l.openRound(roundSize); seed == 0 {
				l.execute(p.CodeNone, buyer, l.makeReveal(height))
				for offset := range uint64(roundSize) {
					deliverIfDrawn((height-1)*roundSize + offset)
				}
			} else if seed%2 == 0 {
				takeRandomStep()
			}
		}
		for droptraffic.ReadPack(l.Values, packDrop).PendingHeight > 0 {
			takeRandomStep()
		}
		for _, index := range random.Perm(len(contents)) {
			deliverIfDrawn(uint64(index))
		}
		if seed == 0 {
			expected = contents[:]
		}
		require.Equal(t, expected, contents[:], "seed=%d", seed)

		items, itemCount := slices.Concat(contents[:]...), uint64(0)
		for _, edition := range droptraffic.ReadPack(l.Values, packDrop).Editions {
			require.Equal(t, edition.DrawnCount, contract.GetCounter(l.Values[market.MakeMintedKey(edition.Drop)]))
			for serial := range edition.DrawnCount {
				require.Contains(t, items, market.PackItem{Drop: edition.Drop, Serial: serial})
			}
			itemCount += edition.DrawnCount
		}
		require.EqualValues(t, 2*len(contents), itemCount)
		require.EqualValues(t, rareSupply, contract.GetCounter(l.Values[market.MakeMintedKey(rareEdition)]))
	}
}

func TestEarlierOpeningsDoNotDetermineTheLastPack(t *testing.T) {
	const packCount = 6
	lastEditions := map[[2]uint64]bool{}
	for seed := range uint64(40) {
		l := newPackLedger(t)
		// The weights exhaust all but the two editions that the supplies must leave.
		l.execute(p.CodeNone, creator, makeEdition(rareEdition, 2*packCount-2, market.MaxOddsWeight, market.MaxOddsWeight))
		l.execute(p.CodeNone, creator, makeEdition(otherEdition, 2, 1, 1))
		l.execute(p.CodeNone, creator, makeEdition(commonEdition, 2*packCount, 1, 1))
		l.execute(p.CodeNone, creator, makePackDrop(packCount, 2))
		l.execute(p.CodeNone, buyer, l.makeReveal(l.openRound(packCount-1)))
		require.EqualValues(t, 2*packCount-2, droptraffic.ReadPack(l.Values, packDrop).Editions[0].DrawnCount)
		l.sealSeed = seed
		l.execute(p.CodeNone, buyer, l.makeReveal(l.openRound(1)))
		contents := l.readOpening(packCount - 1).Contents
		lastEditions[[2]uint64{contents[0].Drop, contents[1].Drop}] = true
	}
	require.Len(t, lastEditions, 4)
}
