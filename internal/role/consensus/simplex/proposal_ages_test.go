package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader of term 0 is honest, and its proposal waits through a pause of the subject. That of term 1 is faulty.
func TestProposalThatWaitsThroughAPausePermitsNoBackdating(t *testing.T) {
	for _, isBackdated := range []bool{false, true} {
		f := newFixture(t)
		waiting := f.makeProposal(f.engine.Chain.GetTip())
		f.subject.Pause()
		f.sendProposal(waiting)
		f.RunFor(time.Minute)
		f.subject.Resume()
		f.sendQuorum(Ballot{Kind: Nullify, View: 1})
		f.enterTerm(1)
		proposal := f.makeProposal(f.engine.Chain.GetTip())
		if proposal.Block.Header.View = 2; isBackdated {
			proposal.Block.Header.TimeMs = waiting.Block.Header.TimeMs
		}
		f.sendProposal(proposal)
		require.Equal(t, !isBackdated, f.hasSent(Notarize, 2), "isBackdated=%t", isBackdated)
	}
}
