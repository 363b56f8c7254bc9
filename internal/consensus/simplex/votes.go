package simplex

import (
	"slices"

	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/storage"
)

// tally collects the unverified votes for one ballot.
type tally struct {
	bls.Tally
	ballot      Ballot
	aggregating bool
}

func (e *Engine) handleVotes(sender peer.ID, message *Votes) {
	state := &e.peers[sender.Index]
	if state.sentInvalidVote {
		return
	}
	state.view = max(state.view, message.View)
	for index, vote := range message.Votes {
		e.rememberVote(sender.Index, vote)
		if e.isInWindow(vote.View, voteWindow) {
			e.countVote(sender.Index, vote, message.getHint(index))
		}
	}
	if e.rejoin == nil {
		e.signVotes()
		if message.View > e.view {
			e.requestMissingCertificates()
		}
	}
}

// countVote adds the first vote of each kind that voter sends in a view.
func (e *Engine) countVote(voter int, vote Vote, hint bls.Hint) {
	r := e.getRound(vote.View)
	if r.certificates[vote.Kind] != nil || r.voters[vote.Kind].Has(voter) {
		return
	}
	r.voters[vote.Kind].Set(voter)
	index := slices.IndexFunc(r.tallies, func(t *tally) bool { return t.ballot == vote.Ballot })
	if index < 0 {
		index, r.tallies = len(r.tallies), append(r.tallies, &tally{ballot: vote.Ballot})
	}
	r.tallies[index].AddShare(bls.Share{Index: voter, Signature: vote.Signature, Hint: hint})
	if e.rejoin == nil {
		e.aggregateVotes(r.tallies[index])
		e.nullifyIfFailing(vote.View)
	}
}

// aggregateVotes turns a quorum of votes into a certificate, normally with one pairing.
func (e *Engine) aggregateVotes(t *tally) {
	if t.aggregating || t.Count() < e.Committee.GetQuorum() || !e.isNew(t.ballot) {
		return
	}
	t.aggregating = true
	shares, certificate := t.Shares(), &Certificate{Ballot: t.ballot}
	var invalid []int
	e.env.Go(func() {
		quorum := &certificate.Quorum
		quorum.Signature, quorum.Signers, invalid = bls.AggregateValid(e.Committee.ConsensusKeys, certificate.MakeStatement(e.Committee), shares)
	}, func() {
		t.aggregating = false
		t.Reject(invalid)
		node.BlamePeers(e.env, peer.Consensus, invalid, "invalid vote")
		for _, index := range invalid {
			e.peers[index].sentInvalidVote = true
		}
		if certificate.Quorum.Signers.Count() < e.Committee.GetQuorum() {
			e.aggregateVotes(t)
			return
		}
		e.addCertificate(certificate)
		e.advance()
	})
}

// isNew reports whether a certificate for ballot would add to what the node knows.
func (e *Engine) isNew(ballot Ballot) bool {
	return ballot.View > e.finalized.View && e.getCertificate(ballot.Kind, ballot.View) == nil
}

// addCertificate stores a verified certificate and casts the vote that it calls for.
func (e *Engine) addCertificate(certificate *Certificate) {
	if !e.isNew(certificate.Ballot) {
		return
	}
	var batch storage.Batch
	putBallotRecord(&batch, certificateTable, certificate.Ballot, certificate)
	switch certificate.Kind {
	case Notarize:
		e.pacemaker.recordNotarization(e.getRound(certificate.View), e.env.Now())
		e.castVote(Ballot{Kind: Finalize, View: certificate.View, BlockID: certificate.BlockID})
	case Nullify:
		e.metrics.nullifiedViews.Inc()
	default:
		e.recordSuccess(certificate.View)
		e.closeViews(&batch, certificate.View)
	}
	e.indexCertificate(certificate)
	e.applyBatch(&batch)
}

func (e *Engine) indexCertificate(certificate *Certificate) {
	if certificate.Kind == Finalize {
		e.finalized = certificate
	} else {
		e.getRound(certificate.View).certificates[certificate.Kind] = certificate
	}
	if certificate.Kind != Nullify && certificate.View >= e.notarized.View {
		if certificate.View > e.notarized.View {
			e.previousNotarizedView, e.pacemaker.isStalled = e.notarized.View, false
		}
		e.notarized = certificate
	}
}

// closeViews drops the rounds up to lastView and adds the deletion of their records to batch.
func (e *Engine) closeViews(batch *storage.Batch, lastView uint64) {
	batch.Delete(makeBallotKey(certificateTable, e.finalized.Ballot))
	for _, view := range e.listViews() {
		if view > lastView {
			break
		}
		r := e.rounds[view]
		for kind := range kindCount {
			if r.cast[kind] != nil {
				batch.Delete(makeBallotKey(voteTable, *r.cast[kind]))
			}
			if r.certificates[kind] != nil {
				batch.Delete(makeBallotKey(certificateTable, r.certificates[kind].Ballot))
			}
		}
		delete(e.rounds, view)
	}
}
