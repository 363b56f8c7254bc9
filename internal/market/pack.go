package market

import (
	"errors"
	"math/bits"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// The limits of a pack. With them, a Round always fits in a record.
const (
	MaxPackSlots    = 8
	MaxPackEditions = 32
	MaxOddsWeight   = 1_000_000
)

// The table of unpublished packs, and the fields of packs in tableDrop. The numbers are part of the format.
const (
	tablePackDraft = 130
	tableSeal      = 7

	fieldPack         = 32
	fieldOpeningCount = 33
	fieldOpening      = 34
	fieldRound        = 35
	fieldRoundQueue   = 36
)

// makePackDraftKey returns the key of the packDraft of creator.
func makePackDraftKey(drop, creator uint64) state.Key {
	return contract.MakeKey(tablePackDraft, drop, 0, creator)
}

func makePackKey(drop uint64) state.Key { return contract.MakeKey(tableDrop, drop, fieldPack, 0) }

func makeOpeningCountKey(drop uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldOpeningCount, 0)
}

// MakeOpeningKey returns the key of an Opening.
func MakeOpeningKey(drop, opening uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldOpening, opening)
}

func makeRoundKey(drop, height uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldRound, height)
}

func makeRoundQueueKey(drop uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldRoundQueue, 0)
}

// makeSealKey returns the key of the signature of the seal of height, which all drops share.
func makeSealKey(height uint64) state.Key { return contract.MakeKey(tableSeal, height, 0, 0) }

// Odds gives an edition a weight in one slot of a pack.
type Odds struct {
	Slot   uint64 `json:"slot" api:"1" type:"integer" help:"the slot's index, from 0"`
	Weight uint64 `json:"weight" api:"2" type:"integer" help:"the edition's weight among those of the slot, from 1 to 1000000"`
}

// PackItem is the item in one slot of a pack.
type PackItem struct {
	Drop   uint64 `json:"drop" api:"1" type:"drop" help:"the edition"`
	Serial uint64 `json:"serial" api:"2" type:"serial" help:"the item's serial in its edition"`
}

// Edition is a drop whose items come only from one kind of pack.
type Edition struct {
	Drop   uint64 `json:"drop"`
	Supply uint64 `json:"supply"`
	// Weights has one element for each slot. A slot draws an edition in proportion to its weight, among those that have
	// not run out.
	Weights []uint64 `json:"weights"`
	// DrawnCount is the number of items in the drawn rounds, delivered or not. Only DecodePack sets it.
	DrawnCount uint64 `json:"drawn"`
}

// Pack describes the packs of a drop. Its record holds SlotCount and Editions, which never change.
type Pack struct {
	SlotCount    int       `json:"slots"`
	Editions     []Edition `json:"editions"`
	OpeningCount uint64    `json:"opening_count"`
	// PendingHeight is that of the oldest round that is not drawn, or 0.
	PendingHeight uint64 `json:"pending_height,omitzero"`
}

// Code implements wire.Coder.
func (p *Pack) Code(c *wire.Codec) {
	codeSlotCount(c, &p.SlotCount)
	var storage []uint64
	wire.ListFunc(c, &p.Editions, MaxPackEditions, func(c *wire.Codec, e *Edition) {
		wire.Uint(c, &e.Drop)
		wire.Uint(c, &e.Supply)
		codeSlotValues(c, &e.Weights, p.SlotCount, &storage)
	})
}

// packDraft collects editions until the drop of their pack is created. Its Pack has MaxPackSlots.
type packDraft struct {
	Pack
	// scope is the widest of the editions' terms.
	scope TermsScope
}

// Code implements wire.Coder.
func (d *packDraft) Code(c *wire.Codec) {
	d.Pack.Code(c)
	wire.Uint(c, &d.scope)
}

func codeSlotCount(c *wire.Codec, slotCount *int) {
	if wire.Uint(c, slotCount); *slotCount > MaxPackSlots {
		c.Reject("SlotCount=%d exceeds %d", *slotCount, MaxPackSlots)
		*slotCount = 0
	}
}

// codeSlotValues codes one integer for each slot. A decoder takes their memory from storage, which it refills.
func codeSlotValues(c *wire.Codec, values *[]uint64, slotCount int, storage *[]uint64) {
	if c.IsDecoding() {
		if len(*storage) < slotCount {
			*storage = make([]uint64, 8*slotCount)
		}
		*values, *storage = (*storage)[:slotCount:slotCount], (*storage)[slotCount:]
	}
	for slot := range slotCount {
		wire.Uint(c, &(*values)[slot])
	}
}

// canFill reports whether each slot has at least two editions left until the last of packCount packs, whatever the
// earlier ones draw. That holds if its editions, less the largest, cover every slot that can draw one of them.
func (p *Pack) canFill(packCount uint64) bool {
	for slot := range p.SlotCount {
		var largest, others uint64
		var competingSlots uint8
		for _, edition := range p.Editions {
			if edition.Weights[slot] == 0 {
				continue
			}
			largest, others = max(largest, edition.Supply), contract.AddSaturating(others, min(largest, edition.Supply))
			for other, weight := range edition.Weights {
				competingSlots |= uint8(min(weight, 1)) << other
			}
		}
		overflow, drawCount := bits.Mul64(packCount, uint64(bits.OnesCount8(competingSlots)))
		if competingSlots == 0 || overflow > 0 || others < drawCount {
			return false
		}
	}
	return true
}

// ListPackKeys returns the keys from whose values DecodePack derives a Pack.
func ListPackKeys(drop uint64) []state.Key {
	return []state.Key{makePackKey(drop), makeOpeningCountKey(drop), makeRoundQueueKey(drop)}
}

// DecodePack decodes the values of ListPackKeys, of which the first is present.
func DecodePack(values [][]byte) (*Pack, error) {
	pack, packErr := decodeRecord[Pack]("pack", values[0])
	count, countErr := contract.DecodeCounter(values[1])
	queue, queueErr := decodeRoundQueue(values[2])
	pack.OpeningCount, pack.PendingHeight = count, queue.headHeight
	for index := range min(len(pack.Editions), len(queue.drawnCounts)) {
		pack.Editions[index].DrawnCount = queue.drawnCounts[index]
	}
	return &pack, errors.Join(packErr, countErr, queueErr)
}

// Opening is the record of a MakeOpeningKey.
type Opening struct {
	// Account opened the pack with Serial at Height, and gets its contents.
	Account     uint64 `json:"account"`
	Serial      uint64 `json:"serial"`
	Height      uint64 `json:"open_height"`
	IsDelivered bool   `json:"delivered"`
}

// Code implements wire.Coder.
func (o *Opening) Code(c *wire.Codec) {
	wire.Uint(c, &o.Account)
	wire.Uint(c, &o.Serial)
	wire.Uint(c, &o.Height)
	c.Bool(&o.IsDelivered)
}

// DecodeOpening decodes the value of a MakeOpeningKey.
func DecodeOpening(value []byte) (Opening, error) { return decodeRecord[Opening]("opening", value) }

// Round consists of the openings of one drop at one height. The ledger draws the rounds of a drop in the order of their heights.
type Round struct {
	FirstOpening uint64 `json:"first_opening"`
	OpeningCount uint64 `json:"opening_count"`
	// NextHeight is that of the next round, if that began before this one was drawn, and otherwise 0.
	NextHeight uint64 `json:"next_height,omitzero"`
	// IsRevealed is set if the ledger has the seal of the round's height. Only DecodeRound sets it.
	IsRevealed bool `json:"revealed"`
	// Seed is zero until the round is drawn.
	Seed protocol.Hash `json:"seed,omitzero"`

	slotCount int
	// shares has an element for each edition once the round is drawn.
	shares []editionShare
	// editions is set by DecodeRound.
	editions []Edition
}

// editionShare is what a round has drawn of one edition: consecutive serials, divided among the slots in their order.
type editionShare struct {
	firstSerial uint64
	counts      []uint64
}

// IsDrawn reports whether the contents of the round's packs are known.
func (r *Round) IsDrawn() bool { return r.Seed != protocol.Hash{} }

// Code implements wire.Coder.
func (r *Round) Code(c *wire.Codec) {
	wire.Uint(c, &r.FirstOpening)
	wire.Uint(c, &r.OpeningCount)
	wire.Uint(c, &r.NextHeight)
	if !r.IsDrawn() && !c.HasInput() {
		return
	}
	r.Seed.Code(c)
	codeSlotCount(c, &r.slotCount)
	var storage []uint64
	wire.ListFunc(c, &r.shares, MaxPackEditions, func(c *wire.Codec, share *editionShare) {
		wire.Uint(c, &share.firstSerial)
		codeSlotValues(c, &share.counts, r.slotCount, &storage)
	})
}

// ListRoundKeys returns the keys from whose values DecodeRound derives a Round.
func ListRoundKeys(drop, height uint64) []state.Key {
	return []state.Key{makeRoundKey(drop, height), makePackKey(drop), makeSealKey(height)}
}

// DecodeRound decodes the values of ListRoundKeys, of which the first is present.
func DecodeRound(values [][]byte) (*Round, error) {
	round, roundErr := decodeRecord[Round]("round", values[0])
	pack, packErr := decodeRecord[Pack]("pack", values[1])
	round.editions, round.IsRevealed = pack.Editions, len(values[2]) > 0
	return &round, errors.Join(roundErr, packErr)
}

// roundQueue is the record of a makeRoundQueueKey. Round.NextHeight links the rounds that are not drawn.
type roundQueue struct {
	// headHeight is 0 if every round is drawn. tailHeight is that of the latest round.
	headHeight, tailHeight uint64
	// drawnCounts is empty until the first draw, and then has an element for each edition.
	drawnCounts []uint64
}

// Code implements wire.Coder.
func (q *roundQueue) Code(c *wire.Codec) {
	wire.Uint(c, &q.headHeight)
	wire.Uint(c, &q.tailHeight)
	wire.ListFunc(c, &q.drawnCounts, MaxPackEditions, wire.Uint[uint64])
}

func decodeRoundQueue(value []byte) (roundQueue, error) {
	if len(value) == 0 {
		return roundQueue{}, nil
	}
	return decodeRecord[roundQueue]("round queue", value)
}
