package client

import (
	"fmt"
	"sync/atomic"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/wire"
)

// ForkError reports two valid seals of different results at one height. They prove that two ledgers have this genesis, such
// as a network and its clone, but not which of them is the original. Every pending and later call of the Client therefore
// fails with this error. A submission's outcome stays open.
type ForkError struct {
	Height uint64
	// Seals holds the seal that the Client verified first, and then the other.
	Seals [2]ForkedSeal
}

// ForkedSeal is one of the seals of a ForkError.
type ForkedSeal struct {
	ResultID Hash
	// Encoding is the seal, or a later one with the path to this result. VerifySeal of any other Client accepts it.
	Encoding []byte
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("the ledger has forked: height %d has valid seals of the results %x and %x",
		e.Height, e.Seals[0].ResultID[:], e.Seals[1].ResultID[:])
}

// forkDetector compares each verified seal with those of the most recently verified heights.
type forkDetector struct {
	seals *cache.Generational[uint64, *protocol.ProofSeal]
	// fork is nil, or the first one found.
	fork atomic.Pointer[ForkError]
}

// recordSeal retains the verified seal, and returns the first fork found so far, or nil.
func (d *forkDetector) recordSeal(seal *protocol.ProofSeal) *ForkError {
	first := d.seals.GetOrCreate(seal.Header.Height, func() *protocol.ProofSeal { return seal })
	if first != seal && first.Header.ComputeID() != seal.Header.ComputeID() {
		d.fork.CompareAndSwap(nil, &ForkError{Height: seal.Header.Height, Seals: [2]ForkedSeal{
			{first.Header.ComputeID(), wire.Encode(first)}, {seal.Header.ComputeID(), wire.Encode(seal)},
		}})
	}
	return d.fork.Load()
}
