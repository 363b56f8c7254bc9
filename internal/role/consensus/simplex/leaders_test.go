package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// finalizeView gets a block of the current view finalized, without the votes of the peer with silentIndex.
func (f *fixture) finalizeView(t *testing.T, silentIndex int) {
	view := f.engine.views.current
	if f.engine.elector.getLeader(view) != f.engine.self {
		proposal := f.makeProposal(f.engine.Chain.GetTip())
		proposal.Block.Header.View, proposal.Block.Header.TimeMs = view, uint64(f.Now().UnixMilli())
		f.sendProposal(proposal)
	}
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Notarize, view) }, time.Second))
	blockID := f.engine.views.getRound(view).proposal.id
	f.sendVotes(Ballot{Kind: Notarize, View: view, BlockID: blockID}, silentIndex)
	f.sendVotes(Ballot{Kind: Finalize, View: view, BlockID: blockID}, silentIndex)
}

func TestOnlyLateProposalsOrMoreThanFTimeoutsCauseBackoff(t *testing.T) {
	for _, test := range []struct {
		timeoutCount, proposedTimeoutCount int
		expected                           time.Duration
	}{{21, 0, 100}, {22, 0, 150}, {2, 1, 100}, {2, 2, 150}} {
		p := pacemaker{faultBound: 21, timeoutCount: test.timeoutCount, proposedTimeoutCount: test.proposedTimeoutCount}
		require.Equal(t, test.expected, p.applyBackoff(100), "%+v", test)
	}
	f := newFixture(t)
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Nullify, 1) }, time.Minute))
	require.Zero(t, f.engine.pacemaker.proposedTimeoutCount)
	f.sendProposal(f.makeProposal(f.engine.Chain.GetTip()))
	require.Equal(t, 1, f.engine.pacemaker.proposedTimeoutCount)
}

func TestFinalizationEndsTheBackoff(t *testing.T) {
	f := newFixture(t)
	p := f.engine.pacemaker
	p.timeoutCount, p.proposedTimeoutCount = 10, 10
	f.finalizeView(t, -1)
	require.Equal(t, p.getBaseTimeout(), p.getTimeout())
}
