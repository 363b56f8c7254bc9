package relay

import "github.com/remint/remint/internal/wire"

// windowSize is the number of bits of sequenceWindow.Mask.
const windowSize = 64

// sequenceWindow is a set of sequence numbers. It includes all that are windowSize or more below the highest.
type sequenceWindow struct {
	Highest uint64
	// Mask has bit i set if the set includes Highest-i.
	Mask uint64
}

func (w *sequenceWindow) Code(c *wire.Codec) {
	wire.Uint(c, &w.Highest)
	wire.Uint(c, &w.Mask)
}

func (w *sequenceWindow) has(sequence uint64) bool {
	return sequence <= w.Highest && (w.Highest-sequence >= windowSize || w.Mask>>(w.Highest-sequence)&1 == 1)
}

func (w *sequenceWindow) add(sequence uint64) {
	if sequence > w.Highest {
		w.Highest, w.Mask = sequence, w.Mask<<(sequence-w.Highest)
	}
	w.Mask |= 1 << (w.Highest - sequence)
}
