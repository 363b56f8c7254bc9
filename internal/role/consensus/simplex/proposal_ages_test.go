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

// Node 0 is honest and has sent one proposal a minute ago. Node 1 is faulty, and proposes the same time.
func TestAgeCountsAtOnceOnlyIfItsLeaderWasHeardThroughout(t *testing.T) {
	const delay = time.Minute
	for name, test := range map[string]struct {
		silentFrom, silentUntil time.Duration
		isAccepted              bool
	}{
		"lasting delay":                    {0, 0, true},
		"proposal before the queued votes": {0, 2 * delay, false},
		"votes before the queued proposal": {0, delay - 2*time.Second, false},
		"short partition":                  {delay / 2, delay/2 + 10*time.Second, false},
	} {
		f := newFixture(t)
		ages, sentAt := newProposalAges(f.engine.Committee), f.Now()
		timeMs, arrivedAt := uint64(sentAt.UnixMilli()), sentAt.Add(delay)
		for offset := -time.Second; offset <= delay; offset += resendInterval {
			if ages.recordVotes(1, sentAt.Add(offset)); offset < test.silentFrom || offset >= test.silentUntil {
				ages.recordVotes(0, sentAt.Add(offset))
			}
		}
		ages.recordArrival(1, timeMs, arrivedAt)
		require.Error(t, ages.checkAge(1, timeMs, arrivedAt), "%s: f nodes raised the bound", name)
		ages.recordArrival(0, timeMs, arrivedAt)
		require.Equal(t, test.isAccepted, ages.checkAge(1, timeMs, arrivedAt) == nil, name)
	}
}

func TestHoldingAProposalDoesNotMakeItBackdated(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.RunUntil(func() bool { return f.getElection().isContested() }, time.Second))
	const roundTrip = 8 * time.Second
	f.engine.pacemaker.roundTrips.longest = roundTrip
	f.peers[f.getElection().getLeader(0)].Send(f.makeProposal(f.engine.Chain.GetTip()), f.subject.ID())
	require.True(t, f.RunUntil(func() bool { return f.engine.holdsProposal(1) }, time.Second))
	// The node is paused, so that no timeout ends the view.
	f.subject.Pause()
	f.RunFor(roundTrip + time.Second)
	f.subject.Resume()
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Notarize, 1) }, time.Second))
}
