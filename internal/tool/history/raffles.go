package history

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

const (
	maxEntryWindowMs = 30 * 24 * 3600 * 1000
	drawWindowMs     = 30 * 24 * 3600 * 1000
	shuffleRounds    = 90
	signatureBytes   = 48
	// The prefixes of the hashes of a seed and of the shuffle.
	seedDomain    = "remint\x01\x0f"
	shuffleDomain = "remint\x01\x10"
)

// raffle is the part of a drop that only a raffle has.
type raffle struct {
	endTimeMs, closeHeight uint64
	// seed is nil until the draw.
	seed    []byte
	entries []entry
}

func (r *raffle) isExpired(timeMs uint64) bool {
	return r.seed == nil && timeMs >= r.endTimeMs && timeMs-r.endTimeMs >= drawWindowMs
}

type entry struct {
	account   uint64
	isSettled bool
}

func (m *model) createRaffle(operation *Operation) string {
	firstTimeMs := max(operation.StartTimeMs, m.minTimeMs)
	if operation.EndTimeMs <= firstTimeMs || operation.EndTimeMs-firstTimeMs > maxEntryWindowMs {
		return "invalid_argument"
	}
	code := m.createDrop(operation)
	if code == "" {
		m.drops[operation.Drop].raffle = &raffle{endTimeMs: operation.EndTimeMs}
	}
	return code
}

func (m *model) enterRaffle(record *Record) string {
	target, code := m.chargePurchase(record)
	if code == "" {
		m.escrow += target.price
		target.raffle.entries = append(target.raffle.entries, entry{account: record.Account})
	}
	return code
}

// updateRaffle executes one of the operations that follow the entries.
func (m *model) updateRaffle(record *Record) string {
	switch target := m.drops[record.Drop]; {
	case target == nil:
		return "unknown_drop"
	case target.raffle == nil:
		return "wrong_drop_kind"
	case (record.Op == "close_raffle" || record.Op == "draw_raffle") && (target.isEnded || target.raffle.isExpired(m.minTimeMs)):
		return "drop_ended"
	case record.Op == "close_raffle":
		return m.closeRaffle(target, record.Height)
	case record.Op == "draw_raffle":
		return target.raffle.drawSeed(record)
	default:
		return m.settleEntry(target, &record.Operation)
	}
}

func (m *model) closeRaffle(target *drop, height uint64) string {
	switch {
	case m.minTimeMs < target.raffle.endTimeMs:
		return "raffle_open"
	case target.raffle.closeHeight != 0:
		return "raffle_closed"
	}
	target.raffle.closeHeight = height
	return ""
}

// drawSeed takes the validity of the seal's signature from the claimed code. A seal starts with a version
// byte and its height, and ends with its signature.
func (r *raffle) drawSeed(record *Record) string {
	seal, _ := hex.DecodeString(record.Seal)
	height, _ := binary.Uvarint(seal[min(1, len(seal)):])
	switch {
	case r.closeHeight == 0:
		return "raffle_open"
	case r.seed != nil:
		return "already_drawn"
	case height != r.closeHeight || len(seal) < signatureBytes || record.Code == "wrong_seal":
		return "wrong_seal"
	}
	seed := sha256.Sum256(append(binary.BigEndian.AppendUint64([]byte(seedDomain), record.Drop), seal[len(seal)-signatureBytes:]...))
	r.seed = seed[:]
	return ""
}

// computeRank applies the swap-or-not shuffle to index.
func (r *raffle) computeRank(index uint64) uint64 {
	count := uint64(len(r.entries))
	for round := range byte(shuffleRounds) {
		hashNumber := func(number uint64) uint64 {
			hash := sha256.Sum256(slices.Concat([]byte(shuffleDomain), r.seed, binary.BigEndian.AppendUint64([]byte{round}, number)))
			return binary.BigEndian.Uint64(hash[:])
		}
		if partner := (hashNumber(count)%count + count - index) % count; hashNumber(max(index, partner))&1 == 1 {
			index = partner
		}
	}
	return index
}

func (m *model) settleEntry(target *drop, operation *Operation) string {
	entries := target.raffle.entries
	switch {
	case operation.Entry >= uint64(len(entries)):
		return "unknown_entry"
	case entries[operation.Entry].isSettled:
		return "already_settled"
	case target.raffle.seed == nil && !target.isEnded:
		return "not_drawn"
	}
	rank, owner := target.supply, entries[operation.Entry].account
	if !target.isEnded {
		rank = target.raffle.computeRank(operation.Entry)
	}
	switch {
	case operation.Op == "refund_entry" && rank >= target.supply:
		m.balances[owner] += target.price
	case operation.Op == "award_entry" && rank < target.supply && rank == operation.Serial:
		m.balances[target.creator] += target.price
		m.items[itemKey{operation.Drop, rank}] = item{owner: owner}
		target.minted++
	default:
		return "wrong_settlement"
	}
	m.escrow -= target.price
	entries[operation.Entry].isSettled = true
	return ""
}
