package history

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	maxSlots, maxEditions, maxWeight = 8, 32, 1_000_000
	maxPackBytes                     = 1016
	roundsPerReveal                  = 8
)

// PackFields are the fields of the operations on packs.
type PackFields struct {
	Slots      OptionalInteger       `json:"slots,omitzero"`
	Pack       OptionalInteger       `json:"pack,omitzero"`
	Odds       encodedList[slotOdds] `json:"odds,omitempty"`
	Opening    uint64                `json:"opening,omitempty"`
	OpenHeight uint64                `json:"open_height,omitempty"`
	Contents   encodedList[packItem] `json:"contents,omitempty"`
}

type slotOdds struct {
	Slot   uint64 `json:"slot"`
	Weight uint64 `json:"weight"`
}

type packItem struct {
	Drop   uint64 `json:"drop"`
	Serial uint64 `json:"serial"`
}

// encodedList holds a list as canonical JSON, so that it is comparable.
type encodedList[T any] string

// UnmarshalJSON implements json.Unmarshaler.
func (l *encodedList[T]) UnmarshalJSON(data []byte) error {
	var elements []T
	if err := json.Unmarshal(data, &elements); err != nil || len(elements) == 0 {
		return err
	}
	data, err := json.Marshal(elements)
	*l = encodedList[T](data)
	return err
}

// MarshalJSON implements json.Marshaler.
func (l encodedList[T]) MarshalJSON() ([]byte, error) { return json.Marshal(l.decodeElements()) }

func (l encodedList[T]) decodeElements() (elements []T) {
	_ = json.Unmarshal([]byte(l), &elements) // It is empty or valid.
	return elements
}

type edition struct {
	drop, supply uint64
	weights      [maxSlots]uint64
	limitsOwners bool
}

// pack is the part of a drop that only a drop of packs has.
type pack struct {
	slotCount int
	editions  []edition
	openings  []opening
	rounds    []round
	// The first computedCount rounds have their contents, from which drawnCounts follows.
	computedCount int
	drawnCounts   [maxEditions]uint64
	// The ledger draws rounds at the ends of chunks, which an export does not show. It has drawn at least the first
	// revealedCount rounds by the end of revealHeight, and the first earlierCount ones before that height.
	revealedCount, earlierCount int
	revealHeight                uint64
}

type opening struct {
	account     uint64
	isDelivered bool
}

type round struct {
	height, firstOpening, openingCount uint64
	seed                               [sha256.Size]byte
	// items holds the drawn items of each slot, sorted by edition and serial.
	items [][]packItem
}

func hasValidPackFields(operation *Operation) bool {
	odds, slots := operation.Odds.decodeElements(), map[uint64]bool{}
	for _, element := range odds {
		if slots[element.Slot] || element.Slot >= maxSlots || element.Weight < 1 || element.Weight > maxWeight {
			return false
		}
		slots[element.Slot] = true
	}
	if operation.Pack.IsSet {
		return len(odds) > 0 && !operation.Slots.IsSet && operation.Pack.Value != operation.Drop
	}
	return len(odds) == 0 && (!operation.Slots.IsSet || operation.Slots.Value >= 1 && operation.Slots.Value <= maxSlots)
}

// applyPackFields makes created an edition or a drop of packs, unless it returns a failure code.
func (m *model) applyPackFields(operation *Operation, created *drop) string {
	if operation.Pack.IsSet {
		created.isEdition = true
		return m.addEdition(operation)
	}
	if !operation.Slots.IsSet {
		return ""
	}
	editions, slotCount := m.packDrafts[purchaseKey{operation.Drop, operation.Account}], int(operation.Slots.Value)
	if slices.ContainsFunc(editions, func(e edition) bool { return slices.Max(append(e.weights[slotCount:], 0)) > 0 }) {
		return "unknown_slot"
	}
	if slices.ContainsFunc(editions, func(e edition) bool { return e.limitsOwners }) && !limitsOwners(operation) {
		return "pack_terms_required"
	}
	for slot := range slotCount {
		if !hasSpareEdition(editions, slot, operation.Supply) {
			return "unfillable_pack"
		}
	}
	created.pack = &pack{slotCount: slotCount, editions: editions}
	return ""
}

func limitsOwners(creation *Operation) bool {
	return creation.SaleOnly || creation.MinRoyalty > 0 || creation.Authority.IsSet
}

func (m *model) addEdition(operation *Operation) string {
	if m.drops[operation.Pack.Value] != nil {
		return "pack_exists"
	}
	key, added := purchaseKey{operation.Pack.Value, operation.Account}, edition{drop: operation.Drop, supply: operation.Supply, limitsOwners: limitsOwners(operation)}
	for _, element := range operation.Odds.decodeElements() {
		added.weights[element.Slot] = element.Weight
	}
	editions, byteCount := append(slices.Clip(m.packDrafts[key]), added), 3
	for _, e := range editions {
		for _, number := range append(e.weights[:], e.drop, e.supply) {
			byteCount += len(binary.AppendUvarint(nil, number))
		}
	}
	if len(editions) > maxEditions || byteCount > maxPackBytes {
		return "too_many_editions"
	}
	m.packDrafts[key] = editions
	return ""
}

// hasSpareEdition reports whether the editions of slot, without the largest, have an item for each draw that may take one.
func hasSpareEdition(editions []edition, slot int, packCount uint64) bool {
	var supplies []uint64
	competingSlots := map[int]bool{}
	for _, e := range editions {
		if e.weights[slot] > 0 {
			supplies = append(supplies, e.supply)
			for other, weight := range e.weights {
				if weight > 0 {
					competingSlots[other] = true
				}
			}
		}
	}
	if slices.Sort(supplies); len(supplies) < 2 {
		return false
	}
	drawCount, total := new(big.Int).SetUint64(packCount), new(big.Int)
	drawCount.Mul(drawCount, big.NewInt(int64(len(competingSlots))))
	for _, supply := range supplies[:len(supplies)-1] {
		total.Add(total, new(big.Int).SetUint64(supply))
	}
	return drawCount.IsUint64() && total.Cmp(drawCount) >= 0
}

func (m *model) findPack(dropID uint64) *pack {
	if source := m.drops[dropID]; source != nil {
		return source.pack
	}
	return nil
}

func (m *model) openPack(record *Record) string {
	key, p := itemKey{record.Drop, record.Serial}, m.findPack(record.Drop)
	if code := m.checkOwnership(record.Account, key); code != "" {
		return code
	}
	if p == nil {
		return "wrong_drop_kind"
	}
	if len(p.rounds) == 0 || p.rounds[len(p.rounds)-1].height != record.Height {
		p.rounds = append(p.rounds, round{height: record.Height, firstOpening: uint64(len(p.openings))})
	}
	p.rounds[len(p.rounds)-1].openingCount++
	p.openings, m.items[key] = append(p.openings, opening{account: record.Account}), item{isBurned: true}
	return ""
}

// revealPacks takes the validity of the first seal of a height from the claimed code, as drawSeed does.
func (m *model) revealPacks(record *Record) string {
	p, known := m.findPack(record.Drop), m.sealSignatures[record.OpenHeight]
	seal, _ := hex.DecodeString(record.Seal)
	height, _ := binary.Uvarint(seal[min(1, len(seal)):])
	signature := seal[max(len(seal)-signatureBytes, 0):]
	switch {
	case p == nil:
		return "wrong_drop_kind"
	case height != record.OpenHeight || height == 0 || len(seal) < signatureBytes || record.Code == "wrong_seal",
		known != nil && !slices.Equal(known, signature):
		return "wrong_seal"
	}
	if m.sealSignatures[height] = signature; p.revealHeight != record.Height {
		p.earlierCount, p.revealHeight = p.revealedCount, record.Height
	}
	m.computeRounds(record.Drop, p)
	p.revealedCount = min(p.revealedCount+roundsPerReveal, p.computedCount)
	return ""
}

// computeRounds draws each round of p whose seal, and that of every earlier round, is known.
func (m *model) computeRounds(dropID uint64, p *pack) {
	for ; p.computedCount < len(p.rounds) && m.sealSignatures[p.rounds[p.computedCount].height] != nil; p.computedCount++ {
		r := &p.rounds[p.computedCount]
		r.seed = sha256.Sum256(append(binary.BigEndian.AppendUint64([]byte(seedDomain), dropID), m.sealSignatures[r.height]...))
		random, nextSerials := rand.NewChaCha8(r.seed), p.drawnCounts
		var counts [maxSlots][maxEditions]uint64
		for draw := range int(r.openingCount) * p.slotCount {
			index := p.drawEdition(draw%p.slotCount, random.Uint64())
			counts[draw%p.slotCount][index]++
			p.drawnCounts[index]++
		}
		r.items = make([][]packItem, p.slotCount)
		for slot := range r.items {
			for index, e := range p.editions {
				for range counts[slot][index] {
					r.items[slot] = append(r.items[slot], packItem{e.drop, nextSerials[index]})
					nextSerials[index]++
				}
			}
		}
	}
}

// drawEdition returns the index of the edition that random selects for slot, among those that have not run out.
func (p *pack) drawEdition(slot int, random uint64) int {
	var total uint64
	bounds := make([]uint64, len(p.editions))
	for index, e := range p.editions {
		if p.drawnCounts[index] < e.supply {
			total += e.weights[slot]
		}
		bounds[index] = total
	}
	ticket, _ := bits.Mul64(random, total)
	return slices.IndexFunc(bounds, func(bound uint64) bool { return ticket < bound })
}

// findItem applies the swap-or-not shuffle of slot to position.
func (r *round) findItem(slot int, position uint64) packItem {
	const increment, stepCount = 0x9e3779b97f4a7c15, 64
	mix := func(x uint64) uint64 {
		x ^= x >> 30
		x *= 0xbf58476d1ce4e5b9
		x ^= x >> 27
		x *= 0x94d049bb133111eb
		return x ^ x>>31
	}
	for step := range stepCount {
		key := mix(binary.BigEndian.Uint64(r.seed[:]) + uint64(slot*stepCount+step+1)*increment)
		pivot, _ := bits.Mul64(key, r.openingCount)
		if partner := (pivot + r.openingCount - position) % r.openingCount; mix(key+max(position, partner)*increment)%2 == 1 {
			position = partner
		}
	}
	return r.items[slot][position]
}

func (m *model) deliverPack(record *Record) string {
	p := m.findPack(record.Drop)
	switch {
	case p == nil || record.Opening >= uint64(len(p.openings)):
		return "unknown_opening"
	case p.openings[record.Opening].isDelivered:
		return "already_delivered"
	}
	m.computeRounds(record.Drop, p)
	drawnCount := p.revealedCount
	if p.revealHeight == record.Height {
		drawnCount = p.earlierCount
	}
	index, isFound := slices.BinarySearchFunc(p.rounds, record.OpenHeight, func(r round, height uint64) int {
		return int(int64(r.height - height))
	})
	if !isFound || index >= p.computedCount || index >= drawnCount && record.Code == "not_drawn" {
		return "not_drawn"
	}
	r, contents := &p.rounds[index], record.Contents.decodeElements()
	position := record.Opening - r.firstOpening
	if position >= r.openingCount || record.To != p.openings[record.Opening].account || len(contents) != p.slotCount {
		return "wrong_contents"
	}
	for slot, content := range contents {
		if content != r.findItem(slot, position) {
			return "wrong_contents"
		}
	}
	for _, content := range contents {
		m.items[itemKey{content.Drop, content.Serial}] = item{owner: record.To}
		m.drops[content.Drop].minted++
	}
	p.openings[record.Opening].isDelivered = true
	return ""
}

// savePackState is the part of saveState for packs. A reveal_packs is always the only operation of its transaction.
func (m *model) savePackState(undo *undoLog, operation *Record) {
	saveEntry(undo, m.packDrafts, purchaseKey{operation.Pack.Value, operation.Account})
	p := m.findPack(operation.Drop)
	if p == nil {
		return
	}
	if saveValue(undo, p); len(p.rounds) > 0 {
		saveValue(undo, &p.rounds[len(p.rounds)-1].openingCount)
	}
	if operation.Opening < uint64(len(p.openings)) {
		saveValue(undo, &p.openings[operation.Opening])
	}
	for _, content := range operation.Contents.decodeElements() {
		if saveEntry(undo, m.items, itemKey{content.Drop, content.Serial}); m.drops[content.Drop] != nil {
			saveValue(undo, m.drops[content.Drop])
		}
	}
}
