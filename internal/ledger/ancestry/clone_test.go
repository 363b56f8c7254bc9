package ancestry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// The node has committed the heights of a clone, and then takes a snapshot, which compares no parent ID.
func TestTracingStopsANodeThatHasCommittedTheResultsOfAClone(t *testing.T) {
	const cloneHeight, baseHeight = 10, 30
	own, clone := newTestChain(t, 1, protocol.Rules6), newTestChain(t, 2, protocol.Rules6)
	own.appendBlocks(baseHeight)
	clone.appendBlocks(cloneHeight)
	var s *Store
	world := simulation.NewWorld(1, simulation.Options{})
	world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) (err error) {
		s, err = Open(env)
		return err
	})
	clone.commitHeights(s, 1)
	s.AddSealed(own.results[cloneHeight+1 : cloneHeight+5])
	require.Equal(t, heights.MakeSet(1, cloneHeight), s.GetStored(), "the next seals do not continue the stored results")

	s.AddCommitted(own.results[baseHeight:], nil)
	gaps := s.ListGaps()
	_, err := s.AddAncestors(own.listDescending(gaps[0]))
	require.ErrorContains(t, err, "another ledger with this genesis")
	require.NotErrorIs(t, err, ErrOtherChain, "the added headers are of this chain")
	world.RunFor(traceInterval)
	require.ErrorIs(t, world.Err(), err)
	require.Equal(t, gaps, s.ListGaps(), "a restart must find the conflict again")
}
