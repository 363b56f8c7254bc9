package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/trace"
)

// tally collects the unverified votes for one ballot.
type tally struct {
	bls.Tally
	ballot      Ballot
	aggregating bool
}

func (e *Engine) handleVotes(sender peer.ID, message *Votes) {
	if e.peers.bans.IsBanned(e.env, sender) {
		return
	}
	state := &e.peers.states[sender.Index]
	endsOutage := state.isRejoining && e.health.lacksQuorum()
	hasNewClaim := e.elector.recordClaims(sender.Index, message, state.isRejoining)
	state.view = e.elector.peers[sender.Index].view
	state.heardAt, state.isRejoining = e.env.Now(), false
	e.proposalAges.recordVotes(sender.Index, state.heardAt)
	state.abstainsThroughView, state.sealedHeight = message.AbstainsThroughView, message.SealedHeight
	state.meanRoundTrip = time.Duration(message.MeanRoundTripMs) * time.Millisecond
	state.voteDelay = time.Duration(message.VoteDelayUs) * time.Microsecond
	for index, vote := range message.Votes {
		e.peers.rememberVote(sender.Index, vote)
		if e.views.isInWindow(vote.View, voteWindow) {
			e.countVote(sender.Index, vote, message.getHint(index))
		}
	}
	if e.phase != phaseRejoining {
		if endsOutage {
			e.endOutage(sender.Index)
		}
		if hasNewClaim {
			e.scheduleElection()
		}
		if message.AbstainsThroughView >= e.views.current {
			e.nullifyFailingViews()
		}
		e.voter.signVotes()
		if lockedView := state.latestVotes[Finalize].View; message.View > e.views.current || e.views.notarized.View < lockedView && lockedView < e.views.current {
			e.fetcher.requestMissingCertificates()
		}
	}
}

// countVote adds the first vote of each kind that voter sends in a view.
func (e *Engine) countVote(voter int, vote Vote, hint bls.Hint) {
	r := e.views.getRound(vote.View)
	if r.certificates[vote.Kind] != nil || r.voters[vote.Kind].Has(voter) {
		return
	}
	r.voters[vote.Kind].Set(voter)
	index := slices.IndexFunc(r.tallies, func(t *tally) bool { return t.ballot == vote.Ballot })
	if index < 0 {
		index, r.tallies = len(r.tallies), append(r.tallies, &tally{ballot: vote.Ballot})
	}
	r.tallies[index].AddShare(bls.Share{Index: voter, Signature: vote.Signature, Hint: hint})
	if e.phase == phaseRejoining {
		return
	}
	e.aggregateVotes(r.tallies[index])
	// No other vote can make a view fail, and the check reads the state of every link.
	if vote.Kind == Nullify || r.countDissenters() > 0 {
		e.nullifyFailingViews()
	}
	if vote.Kind == Notarize && r.cast[Notarize] == nil && r.tallies[index].Count() == e.getFaultBound()+1 {
		e.attestationTimer.set(e.env, 0, e.advance)
	}
}

// aggregateVotes turns a quorum of votes into a certificate, normally with one pairing.
func (e *Engine) aggregateVotes(t *tally) {
	if t.aggregating || t.Count() < e.Committee.GetQuorum() || !e.views.isNew(t.ballot) {
		return
	}
	t.aggregating = true
	e.relay.Flush()
	shares, certificate := t.Shares(), &Certificate{Ballot: t.ballot}
	var invalid []int
	e.env.Go(func() {
		quorum := &certificate.Quorum
		quorum.Signature, quorum.Signers, invalid = bls.AggregateValid(e.Committee.ConsensusKeys, certificate.MakeStatement(e.Committee), shares)
	}, func() {
		t.aggregating = false
		t.Reject(invalid)
		for _, index := range invalid {
			e.peers.bans.BanPeer(e.env, peer.ID{Role: peer.Consensus, Index: index}, node.PermanentBan, "invalid vote")
		}
		if certificate.Quorum.Signers.Count() < e.Committee.GetQuorum() {
			e.aggregateVotes(t)
			return
		}
		e.addCertificate(certificate)
		e.advance()
	})
}

// addCertificate stores a verified certificate. The caller continues with advance.
func (e *Engine) addCertificate(certificate *Certificate) {
	if !e.views.isNew(certificate.Ballot) {
		return
	}
	var batch storage.Batch
	putBallotRecord(&batch, certificateTable, certificate.Ballot, certificate)
	switch certificate.Kind {
	case Notarize:
		e.blocks.traceBlock(trace.Notarized, certificate.BlockID)
		e.pacemaker.recordNotarization(e.views.getRound(certificate.View), e.env.Now())
	case Nullify:
		e.metrics.nullifiedViews.Inc()
	default:
		e.pacemaker.timeoutCount, e.pacemaker.proposedTimeoutCount, e.pacemaker.returnedPeers = 0, 0, nil
		e.recordFinalization()
		e.views.closeViews(&batch, certificate.View)
	}
	if certificate.Kind != Nullify && certificate.View > e.views.notarized.View {
		e.pacemaker.isStalled = false
		e.health.recordNotarization(certificate.View)
		e.elector.recordNotarization(certificate.View)
	}
	e.views.indexCertificate(certificate)
	e.applyBatch(&batch)
}
