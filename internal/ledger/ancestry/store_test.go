package ancestry

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// testChain holds the blocks and results of several epochs by height. Its seals lag and skip heights at random.
type testChain struct {
	testing.TB
	random    *rand.Rand
	committee *protocol.Committee
	blocks    []protocol.BlockHeader
	results   []protocol.ResultHeader
}

func newTestChain(t testing.TB, seed uint64, rules protocol.RulesVersion) *testChain {
	c := &testChain{TB: t, random: rand.New(rand.NewPCG(seed, 0)), committee: &protocol.Committee{}}
	c.committee.Consensus = make([]protocol.Member, 4)
	c.committee.Parameters.RulesVersion = rules
	c.blocks, c.results = make([]protocol.BlockHeader, 1), make([]protocol.ResultHeader, 1)
	return c
}

func (c *testChain) getHeight() uint64 { return uint64(len(c.blocks) - 1) }

func (c *testChain) appendBlock(block protocol.BlockHeader) {
	c.blocks, c.results = append(c.blocks, block), append(c.results, protocol.NewResult(&c.results[c.getHeight()], &block, nil, nil).Header)
}

func (c *testChain) appendBlocks(count int) {
	for range count {
		parent := &c.blocks[c.getHeight()].ChainState
		block := protocol.BlockHeader{Height: c.getHeight() + 1, TimeMs: c.random.Uint64N(1 << 41), ChainState: *parent}
		if height := c.getHeight() - min(c.getHeight(), c.random.Uint64N(20)); height > parent.SealedHeight {
			block.ChainState = parent.ApplySeal(height)
		}
		if height := block.ChainState.SealedHeight; height > parent.SealedHeight && c.committee.Accumulator().IsEnabled() {
			var err error
			block.ChainState.ResultPeaks, err = c.committee.Accumulator().ComputeResultPeaks(parent, &protocol.Seal{Header: c.results[height]}, c.results[parent.SealedHeight+1:height])
			require.NoError(c, err)
		}
		c.appendBlock(block)
	}
}

func (c *testChain) startEpoch(rules protocol.RulesVersion) {
	transition := &protocol.Transition{Block: protocol.Block{Header: c.blocks[c.getHeight()]}}
	transition.Record.Approved.Result.Header = c.results[c.getHeight()]
	c.committee = &protocol.Committee{Epoch: c.committee.Epoch + 1, Previous: c.committee, Transition: transition}
	c.committee.Parameters.RulesVersion, c.committee.Consensus = rules, c.committee.Previous.Consensus
	c.appendBlock(c.committee.MakeFirstBlock().Header)
}

// commitHeights commits the heights from firstHeight on, each under the committee of its epoch.
func (c *testChain) commitHeights(s *Store, firstHeight uint64) {
	for height := firstHeight; height <= c.getHeight(); height++ {
		if committee := c.committee.FindByHeight(height); height == firstHeight || height == committee.GetBaseHeight()+1 {
			s.EnterEpoch(committee, protocol.ResultHeader{})
		}
		s.AddCommitted(c.results[height:height+1], &c.blocks[height].ChainState)
	}
}

func (c *testChain) listDescending(span heights.Range) []protocol.ResultHeader {
	headers := slices.Clone(c.results[span.First : span.Last+1])
	slices.Reverse(headers)
	return headers
}

// checkProofs proves random heights from firstHeight on against random later ones.
func (c *testChain) checkProofs(s *Store, firstHeight uint64) {
	for range 100 {
		sealedHeight := firstHeight + c.random.Uint64N(c.getHeight()-firstHeight+1)
		var selected []uint64
		for range c.random.IntN(8) {
			selected = append(selected, firstHeight+c.random.Uint64N(sealedHeight-firstHeight+1))
		}
		proof, err := s.ProveAncestors(&c.results[sealedHeight], &c.blocks[sealedHeight], selected)
		require.NoError(c, err)
		var decoded protocol.AncestryProof
		require.NoError(c, wire.Decode(wire.Encode(proof), &decoded))
		proven, err := decoded.Verify(&c.results[sealedHeight])
		require.NoError(c, err)
		for _, height := range selected {
			if height >= c.committee.Accumulator().GetFirstHeight() || height == sealedHeight {
				require.Equal(c, &c.results[height], proven[height])
			} else {
				require.Nil(c, proven[height])
			}
		}
	}
}

// openTestStore returns a node whose start opens *s.
func openTestStore(s **Store) *simulation.Node {
	return simulation.NewWorld(1, simulation.Options{}).AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) (err error) {
		*s, err = Open(env)
		return err
	})
}

func makeEpochs(t *testing.T, seed uint64) *testChain {
	c := newTestChain(t, seed, protocol.Rules5+protocol.RulesVersion(seed%2))
	c.appendBlocks(1 + c.random.IntN(150))
	for range 3 {
		c.startEpoch(protocol.Rules6)
		c.appendBlocks(c.random.IntN(150))
	}
	return c
}

func TestCommittedHeightsAreProvenAcrossEpochsAndARestart(t *testing.T) {
	for seed := range uint64(20) {
		var s *Store
		n, c := openTestStore(&s), makeEpochs(t, seed)
		c.commitHeights(s, 1)
		require.NoError(t, s.Sync())
		n.Restart()
		s.EnterEpoch(c.committee, c.results[c.getHeight()])
		c.checkProofs(s, 1)
	}
}

func TestHeightsAroundASnapshotAreProvenAsTheyAreTraced(t *testing.T) {
	for seed := range uint64(20) {
		var s *Store
		openTestStore(&s)
		c := makeEpochs(t, seed)
		c.appendBlocks(100)
		baseHeight := c.getHeight() - 50
		c.commitHeights(s, baseHeight+1)
		for lastHeight := baseHeight; lastHeight > 0; {
			span := heights.Range{First: lastHeight - c.random.Uint64N(min(lastHeight, 60)), Last: lastHeight}
			if lastHeight == baseHeight {
				span.First = lastHeight - 40
			}
			count, err := s.AddAncestors(c.listDescending(span))
			require.NoError(t, err)
			require.EqualValues(t, span.CountHeights(), count)
			if lastHeight == baseHeight {
				c.checkProofs(s, baseHeight+1)
			}
			lastHeight = span.First - 1
		}
		c.checkProofs(s, 1)
	}
}

func TestOnlyAncestorsAreAdded(t *testing.T) {
	var s *Store
	openTestStore(&s)
	own, clone := newTestChain(t, 1, protocol.Rules5), newTestChain(t, 2, protocol.Rules5)
	own.appendBlocks(30)
	clone.appendBlocks(30)
	own.commitHeights(s, 21)
	require.ErrorIs(t, s.CheckResult(&own.results[19]), ErrUnproven)
	require.NoError(t, s.CheckResult(&own.results[20]))
	require.ErrorIs(t, s.CheckResult(&clone.results[20]), ErrOtherChain)

	_, err := s.AddAncestors(own.listDescending(heights.Range{First: 1, Last: 19}))
	require.ErrorIs(t, err, ErrUnproven)
	_, err = s.AddAncestors(clone.listDescending(heights.Range{First: 1, Last: 20}))
	require.ErrorIs(t, err, ErrOtherChain)
	spliced := append(own.listDescending(heights.Range{First: 11, Last: 20}), clone.listDescending(heights.Range{First: 1, Last: 10})...)
	count, err := s.AddAncestors(spliced)
	require.ErrorIs(t, err, ErrOtherChain)
	require.Equal(t, 10, count)
	require.Equal(t, heights.MakeSet(11, 30), s.GetStored())

	s.AddSealed(clone.results[30:])
	require.NoError(t, s.CheckResult(&own.results[30]))
	clone.commitHeights(s, 25)
	require.Equal(t, heights.MakeSet(25, 30), s.GetStored(), "the store of another ledger is emptied")
	require.ErrorIs(t, s.CheckResult(&own.results[15]), ErrUnproven)
}

// BenchmarkStore uses a store in memory.
func BenchmarkStore(b *testing.B) {
	const heightCount = 100_000
	var s *Store
	c := newTestChain(b, 1, protocol.Rules6)
	c.appendBlocks(heightCount)
	b.Run("commit", func(b *testing.B) {
		for b.Loop() {
			openTestStore(&s)
			c.commitHeights(s, 1)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/heightCount, "ns/height")
	})
	var selected []uint64
	for range 100 {
		selected = append(selected, 1+c.random.Uint64N(heightCount))
	}
	b.Run("prove 100 heights", func(b *testing.B) {
		for b.Loop() {
			_, err := s.ProveAncestors(&c.results[heightCount], &c.blocks[heightCount], selected)
			require.NoError(b, err)
		}
	})
}
