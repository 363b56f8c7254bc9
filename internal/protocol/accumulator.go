package protocol

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

const (
	// MaxSkippedResults bounds the heights between the seal of a block and the SealedHeight of its parent, from Rules6 on.
	MaxSkippedResults = 64
	// MaxOmittedHeights bounds the heights between the last block of an epoch and its SealedHeight, from Rules6 on. No accumulator
	// ever has those, so an AncestryProof of the lowest holds them all.
	MaxOmittedHeights = MaxAncestryResults / 4
)

// Attachments holds what voters need to check a proposed block. It is not stored, because a notarization shows that honest
// nodes have checked it.
type Attachments struct {
	// BatchCertificates holds the availability certificate of each batch of the block.
	BatchCertificates []Certificate
	// SkippedResults holds, from Rules6 on, the results between the parent's SealedHeight and the block's seal, in ascending order.
	SkippedResults []ResultHeader
	// IsAttested stands in for SkippedResults once f+1 nodes have voted for the block. It is not encoded.
	IsAttested bool
}

// Code implements wire.Coder.
func (a *Attachments) Code(c *wire.Codec) {
	wire.List(c, &a.BatchCertificates, MaxBlockBatches)
	wire.List(c, &a.SkippedResults, MaxSkippedResults)
}

// GetAccumulator returns the accumulator whose leaf h-1 is the result ID of height h, up to SealedHeight (I21). The
// leaves of the heights that AccumulatorRules.ListOmittedHeights names are zero.
func (s *ChainState) GetAccumulator() merkle.Accumulator {
	if len(s.ResultPeaks) != bits.OnesCount64(s.SealedHeight) {
		return merkle.Accumulator{}.AppendZeros(s.SealedHeight)
	}
	return merkle.Accumulator{LeafCount: s.SealedHeight, Peaks: s.ResultPeaks}
}

// IsEnabled reports whether the blocks of the epoch have ResultPeaks.
func (r AccumulatorRules) IsEnabled() bool { return r.committee.Parameters.RulesVersion >= Rules6 }

// ComputeResultPeaks returns the ResultPeaks of a child of the block with parent. seal is the child's, and may be nil.
// It checks that skipped holds exactly the ancestors of seal above the parent's SealedHeight.
func (r AccumulatorRules) ComputeResultPeaks(parent *ChainState, seal *Seal, skipped []ResultHeader) ([]Hash, error) {
	if seal == nil || !r.IsEnabled() {
		if len(skipped) > 0 {
			return nil, newInvalidError("proposal: %d skipped results, expected none", len(skipped))
		}
		return parent.ResultPeaks, nil
	}
	accumulator := parent.GetAccumulator()
	var previousID Hash
	for index, header := range append(slices.Clip(skipped), seal.Header) {
		if header.Height != accumulator.LeafCount+1 || index > 0 && header.Parent != previousID {
			return nil, newInvalidError("skipped results: they do not lead from height %d to the seal of height %d", parent.SealedHeight, seal.Header.Height)
		}
		previousID = header.ComputeID()
		accumulator = accumulator.AppendLeaf(previousID)
	}
	return accumulator.Peaks, nil
}

// CanEndEpoch reports whether a child of parent with sealedHeight may be the last block of the epoch.
func (r AccumulatorRules) CanEndEpoch(parent *BlockHeader, sealedHeight uint64) bool {
	return !r.IsEnabled() || parent.Height <= sealedHeight+MaxOmittedHeights
}

// computeFirstPeaks returns the ResultPeaks of the first block of an epoch other than 0.
func (r AccumulatorRules) computeFirstPeaks() []Hash {
	if !r.IsEnabled() {
		return nil
	}
	last, base := &r.committee.Transition.Block.Header, r.committee.GetBaseSeal()
	return last.ChainState.GetAccumulator().AppendZeros(last.Height - 1).AppendLeaf(base.Header.ComputeID()).Peaks
}

// ListOmittedHeights yields, in descending order, each range of heights whose leaves are zero in the accumulators of the epoch.
// Those are the heights before Rules6, and the last ones of each epoch, which no transition holds. The leaf above a range proves
// it by parent IDs.
func (r AccumulatorRules) ListOmittedHeights(yield func(first, last uint64) bool) {
	if !r.IsEnabled() {
		yield(1, math.MaxUint64)
		return
	}
	for c := r.committee; c.Previous != nil && c.Accumulator().IsEnabled(); c = c.Previous {
		first, last := c.Transition.Block.Header.ChainState.SealedHeight+1, c.GetBaseHeight()-1
		if !c.Previous.Accumulator().IsEnabled() {
			first = 1
		}
		if first <= last && !yield(first, last) {
			return
		}
	}
}

// GetFirstHeight returns the lowest height that an AncestryProof covers, or math.MaxUint64 before Rules6.
func (r AccumulatorRules) GetFirstHeight() uint64 {
	firstHeight := uint64(math.MaxUint64)
	for c := r.committee; c != nil && c.Accumulator().IsEnabled(); c = c.Previous {
		firstHeight = max(c.GetBaseHeight(), 1)
	}
	return firstHeight
}

// Clients of earlier releases decode block headers strictly, so ResultPeaks is encoded among the Voids. Each of a peak's
// elements has 8 of its bytes as Height, and 3 as the low bytes of BatchIndex. The 33rd byte is zero.
const (
	voidsPerPeak = 3
	voidBytes    = 11
	peakMarker   = 1 << 24
	maxPeakVoids = voidsPerPeak * merkle.MaxPeaks
)

func appendPeakVoids(voids []Void, peaks []Hash) []Void {
	for _, peak := range peaks {
		var padded [voidsPerPeak * voidBytes]byte
		copy(padded[:], peak[:])
		for piece := range slices.Chunk(padded[:], voidBytes) {
			voids = append(voids, Void{binary.BigEndian.Uint64(piece), peakMarker | int(binary.BigEndian.Uint32(piece[7:])%peakMarker)})
		}
	}
	return voids
}

// cutPeakVoids reverses appendPeakVoids.
func cutPeakVoids(c *wire.Codec, voids []Void) (rest []Void, peaks []Hash) {
	start := slices.IndexFunc(voids, func(void Void) bool { return void.BatchIndex >= peakMarker })
	if start < 0 {
		return voids, nil
	}
	for elements := range slices.Chunk(voids[start:], voidsPerPeak) {
		var padded [voidsPerPeak * voidBytes]byte
		for index, void := range elements {
			binary.BigEndian.PutUint32(padded[index*voidBytes+7:], uint32(void.BatchIndex))
			binary.BigEndian.PutUint64(padded[index*voidBytes:], void.Height)
		}
		peaks = append(peaks, Hash(padded[:]))
	}
	if len(peaks) > merkle.MaxPeaks || !slices.Equal(appendPeakVoids(nil, peaks), voids[start:]) {
		c.Reject("the %d elements from void %d on do not encode at most %d peaks", len(voids)-start, start, merkle.MaxPeaks)
	}
	return voids[:start], peaks
}
