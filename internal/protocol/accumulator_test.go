package protocol

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// resultChain holds linked results by height. The last is of block, whose accumulator ends 3 heights earlier.
type resultChain struct {
	results  []ResultHeader
	block    BlockHeader
	subtrees map[merkle.Subtree]Hash
}

func makeResultChain(lastHeight uint64) *resultChain {
	c := &resultChain{results: make([]ResultHeader, 1), subtrees: map[merkle.Subtree]Hash{}}
	var accumulator merkle.Accumulator
	for height := uint64(1); height <= lastHeight; height++ {
		c.block = BlockHeader{Height: height, ChainState: ChainState{SealedHeight: accumulator.LeafCount, ResultPeaks: accumulator.Peaks}}
		c.results = append(c.results, ResultHeader{Height: height, Parent: c.results[height-1].ComputeID(), BlockID: c.block.ComputeID()})
		if height+3 <= lastHeight {
			accumulator = accumulator.AppendLeaf(c.results[height].ComputeID())
		}
	}
	return c
}

func (c *resultChain) getSubtree(subtree merkle.Subtree) (Hash, error) {
	if subtree.Level == 0 {
		return c.results[subtree.Index+1].ComputeID(), nil
	}
	if _, isKnown := c.subtrees[subtree]; !isKnown {
		left, right := subtree.GetChildren()
		leftHash, _ := c.getSubtree(left)
		rightHash, _ := c.getSubtree(right)
		c.subtrees[subtree] = merkle.HashChildren(leftHash, rightHash)
	}
	return c.subtrees[subtree], nil
}

func (c *resultChain) getSealed() *ResultHeader { return &c.results[len(c.results)-1] }

func (c *resultChain) proveHeights(heights ...uint64) (*AncestryProof, error) {
	var results []ResultHeader
	for _, height := range heights {
		results = append(results, c.results[height])
	}
	return NewAncestryProof(c.getSealed(), &c.block, results, c.getSubtree)
}

func TestAncestryProofProvesOnlyAncestors(t *testing.T) {
	c := makeResultChain(100)
	heights := []uint64{99, 98, 70, 69, 33, 1}
	valid, err := c.proveHeights(heights...)
	require.NoError(t, err)
	proven, err := valid.Verify(c.getSealed())
	require.NoError(t, err)
	require.Len(t, proven, len(heights)+1)
	for _, height := range heights {
		require.Equal(t, &c.results[height], proven[height])
	}
	for name, alter := range map[string]func(*AncestryProof){
		"parent of the seal":      func(p *AncestryProof) { p.Results[0].TimeMs++ },
		"leaf":                    func(p *AncestryProof) { p.Results[4].TimeMs++ },
		"parent of a leaf":        func(p *AncestryProof) { p.Results[3].TimeMs++ },
		"leaf above SealedHeight": func(p *AncestryProof) { p.Results = p.Results[1:] },
		"ascending heights":       func(p *AncestryProof) { slices.Reverse(p.Results) },
		"repeated height":         func(p *AncestryProof) { p.Results = append(p.Results, p.Results[5]) },
		"height 0":                func(p *AncestryProof) { p.Results = append(p.Results, c.results[0]) },
		"sibling":                 func(p *AncestryProof) { p.Siblings[2][0]++ },
		"missing sibling":         func(p *AncestryProof) { p.Siblings = p.Siblings[:len(p.Siblings)-1] },
		"surplus sibling":         func(p *AncestryProof) { p.Siblings = append(p.Siblings, Hash{}) },
		"no block":                func(p *AncestryProof) { p.Block = nil },
		"block of another result": func(p *AncestryProof) { p.Block.TimeMs++ },
	} {
		var altered AncestryProof
		require.NoError(t, wire.Decode(wire.Encode(valid), &altered))
		alter(&altered)
		_, err := altered.Verify(c.getSealed())
		require.ErrorIs(t, err, ErrInvalid, name)
	}
	parents, err := c.proveHeights(99, 98)
	require.NoError(t, err)
	require.Nil(t, parents.Block)
}

func TestResultPeaksNeedEverySkippedResult(t *testing.T) {
	c, committee := makeResultChain(20), &Committee{Genesis: Genesis{Parameters: Parameters{RulesVersion: Rules6}}}
	peaks, err := committee.Accumulator().ComputeResultPeaks(&ChainState{}, &Seal{Header: c.results[5]}, c.results[1:5])
	require.NoError(t, err)
	parent, seal := &ChainState{SealedHeight: 5, ResultPeaks: peaks}, &Seal{Header: c.results[17]}
	peaks, err = committee.Accumulator().ComputeResultPeaks(parent, seal, c.results[6:17])
	require.NoError(t, err)
	require.Equal(t, c.block.ChainState.ResultPeaks, peaks)

	altered := slices.Clone(c.results[6:17])
	altered[0].StateRoot[0]++
	for _, skipped := range [][]ResultHeader{nil, c.results[7:17], c.results[5:17], c.results[6:16], altered} {
		_, err := committee.Accumulator().ComputeResultPeaks(parent, seal, skipped)
		require.ErrorIs(t, err, ErrInvalid)
	}
	committee.Parameters.RulesVersion = Rules5
	peaks, err = committee.Accumulator().ComputeResultPeaks(&ChainState{}, seal, nil)
	require.NoError(t, err)
	require.Nil(t, peaks)
}

func TestChainStateWithPeaksHasTheEarlierLayout(t *testing.T) {
	s := ChainState{SealedHeight: 1<<64 - 1, EndHeight: 7, ResultPeaks: make([]Hash, merkle.MaxPeaks)}
	for index := 1; index < len(s.ResultPeaks); index++ {
		s.ResultPeaks[index] = HashBytes(DomainResultHeader, []byte{byte(index)})
	}
	for height := uint64(1); s.Allows(Decision{Kind: VoidBatch, Height: height}); height++ {
		s = s.ApplyDecision(Decision{Kind: VoidBatch, Height: height}, 0)
	}
	var decoded ChainState
	require.NoError(t, wire.Decode(wire.Encode(&s), &decoded))
	require.Equal(t, s, decoded)

	var voids []Void
	codeEarlier := wire.Func(func(c *wire.Codec) {
		wire.Uint(c, &decoded.SealedHeight)
		wire.Uint(c, &decoded.KeptHeight)
		wire.List(c, &voids, MaxVoids+1)
		c.Fixed(make([]byte, 3))
	})
	require.NoError(t, wire.Decode(wire.Encode(&s), codeEarlier))
	require.Equal(t, Void{7, endMarker}, voids[len(voids)-1])

	for _, voids = range [][]Void{
		{{1, peakMarker}}, {{1, peakMarker}, {1, 0}, {1, peakMarker}}, {{1, peakMarker}, {1, peakMarker}, {1, peakMarker + 1}},
		{{1, 2 * peakMarker}, {1, peakMarker}, {1, peakMarker}},
	} {
		require.ErrorIs(t, wire.Decode(wire.Encode(codeEarlier), &ChainState{}), wire.ErrMalformed)
	}
}

func BenchmarkVerifyAncestryProof(b *testing.B) {
	c := makeResultChain(1<<20 - 1)
	for _, count := range []uint64{1, 100} {
		var heights []uint64
		for index := range count {
			heights = append(heights, 1_000_000-index*9973)
		}
		proof, err := c.proveHeights(heights...)
		require.NoError(b, err)
		b.Run(fmt.Sprint("heights=", count), func(b *testing.B) {
			for b.Loop() {
				_, err = proof.Verify(c.getSealed())
			}
			require.NoError(b, err)
			b.ReportMetric(float64(len(wire.Encode(proof))), "B/proof")
		})
	}
}

// BenchmarkResultPeaks measures a voter's work for a block that skips one result, with the mean number of peaks at the age of a year.
func BenchmarkResultPeaks(b *testing.B) {
	committee := &Committee{Genesis: Genesis{Parameters: Parameters{RulesVersion: Rules6}}}
	parent := ChainState{SealedHeight: 0x2aaaaaa9}
	for index := range 15 {
		parent.ResultPeaks = append(parent.ResultPeaks, HashBytes(DomainResultHeader, []byte{byte(index)}))
	}
	skipped := []ResultHeader{{Height: parent.SealedHeight + 1}}
	seal := &Seal{Header: ResultHeader{Height: parent.SealedHeight + 2, Parent: skipped[0].ComputeID()}}
	for b.Loop() {
		_, err := committee.Accumulator().ComputeResultPeaks(&parent, seal, skipped)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(len(wire.Encode(&parent))-len(wire.Encode(&ChainState{SealedHeight: parent.SealedHeight}))), "B/header")
}
