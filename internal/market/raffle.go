package market

import (
	"errors"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Raffle is the progress of a raffle. Its other terms are those of its drop.
type Raffle struct {
	Supply    uint64 `json:"supply"`
	EndTimeMs uint64 `json:"end_time_ms"`
	// IsCanceled is true if the raffle was ended before its close or after its expiry. No entry wins then.
	IsCanceled   bool   `json:"canceled"`
	EntryCount   uint64 `json:"entry_count"`
	SettledCount uint64 `json:"settled_count"`
	// Escrow is the price of all entries that are not settled.
	Escrow uint64 `json:"escrow"`
	// CloseHeight is the height whose seal gives Seed. Each is zero until the raffle is closed, or drawn.
	CloseHeight uint64        `json:"close_height,omitzero"`
	Seed        protocol.Hash `json:"seed,omitzero"`
}

// ListRaffleKeys returns the keys from whose values DecodeRaffle derives a Raffle.
func ListRaffleKeys(drop uint64) []state.Key {
	return []state.Key{MakeDropKey(drop), makeEntryCountKey(drop), makeSettledCountKey(drop), makeCloseHeightKey(drop)}
}

// DecodeRaffle returns nil if the values of ListRaffleKeys are those of another kind of drop.
func DecodeRaffle(values [][]byte) (*Raffle, error) {
	drop, err := DecodeDrop(values[0])
	if err != nil || !drop.IsRaffle() {
		return nil, err
	}
	raffle := &Raffle{Supply: drop.Supply, EndTimeMs: drop.EndTimeMs, IsCanceled: drop.Status == DropEnded, Seed: drop.Draw.Seed}
	for index, counter := range []*uint64{&raffle.EntryCount, &raffle.SettledCount, &raffle.CloseHeight} {
		count, counterErr := contract.DecodeCounter(values[1+index])
		*counter, err = count, errors.Join(err, counterErr)
	}
	raffle.Escrow = (raffle.EntryCount - raffle.SettledCount) * drop.Price
	return raffle, err
}

func (r *Raffle) getDraw() *Draw { return &Draw{r.EntryCount, r.Seed} }

// IsDrawn reports whether the winners are known.
func (r *Raffle) IsDrawn() bool { return r.getDraw().IsDrawn() }

// CountWinners returns the number of winning entries, which is 0 unless IsDrawn.
func (r *Raffle) CountWinners() uint64 {
	if !r.IsDrawn() {
		return 0
	}
	return min(r.Supply, r.EntryCount)
}

// FindSerial returns the serial that entry has won, if it is among the winners.
func (r *Raffle) FindSerial(entry uint64) (serial uint64, isWinner bool) {
	if !r.IsDrawn() || entry >= r.EntryCount {
		return 0, false
	}
	serial = r.getDraw().ComputeRank(entry)
	return serial, serial < r.Supply
}

// FindWinner returns the entry that has won serial, if that is below CountWinners.
func (r *Raffle) FindWinner(serial uint64) (entry uint64, found bool) {
	if serial >= r.CountWinners() {
		return 0, false
	}
	return r.getDraw().ComputeEntry(serial), true
}

// EntryStatus says how an entry was settled. The numbers are part of the format.
type EntryStatus uint8

// The price of a pending entry is in escrow.
const (
	EntryPending EntryStatus = iota
	EntryAwarded
	EntryRefunded
)

func (s EntryStatus) String() string { return [...]string{"pending", "awarded", "refunded"}[s] }

// MarshalText implements encoding.TextMarshaler.
func (s EntryStatus) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Entry is the record of a MakeEntryKey.
type Entry struct {
	Account uint64      `json:"account"`
	Status  EntryStatus `json:"status"`
	// A settled entry repeats the price and creator of its drop, so that its write proves the settlement's amounts.
	price, creator uint64
}

// Code implements wire.Coder.
func (e *Entry) Code(c *wire.Codec) {
	wire.Uint(c, &e.Account)
	if wire.Uint(c, &e.Status); e.Status > EntryRefunded {
		c.Reject("Status=%d exceeds %d", e.Status, EntryRefunded)
	} else if e.Status != EntryPending {
		wire.Uint(c, &e.price)
		wire.Uint(c, &e.creator)
	}
}

// DecodeEntry decodes the value of a MakeEntryKey.
func DecodeEntry(value []byte) (Entry, error) { return decodeRecord[Entry]("entry", value) }
