package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/consensus/chain"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/storage"
)

const (
	// rejoinRetryDelay is the first interval between rejoin requests.
	rejoinRetryDelay = 200 * time.Millisecond
	// launchTimeout is how long a quorum waits for the other nodes of a new network. A node that
	// first starts after the first certificate cannot tell that from a lost disk, and must abstain.
	launchTimeout = 3 * time.Second
)

// rejoinState collects the replies to one nonce.
type rejoinState struct {
	nonce uint64
	retry retrier
	// informed is the part of responders that keeps a history.
	responders, informed bitmap.Bitmap
	// highest and finalized are the highest verified certificate and finalization.
	highest, finalized *Certificate
	revealedVote       bool
	// awaitingLaunch is true for launchTimeout after the node found the network to be new.
	awaitingLaunch bool
	// isCheckingEpoch is true until CheckEpochUnsealed has answered.
	isCheckingEpoch bool
}

func (e *Engine) startRejoin() {
	state := e.rejoin
	state.nonce, state.highest, state.finalized = e.env.Random().Uint64(), e.getHighestCertificate(), e.finalized
	e.sendRejoinRequests()
	if state.isCheckingEpoch = e.record == nil && e.CheckEpochUnsealed != nil; state.isCheckingEpoch {
		e.CheckEpochUnsealed(func(isUnsealed bool) {
			// A seal has the same effect as a vote: the node may have signed before.
			state.isCheckingEpoch, state.revealedVote = false, state.revealedVote || !isUnsealed
			e.finishRejoinIfDecided()
		})
	}
	// A network of one node needs no reply.
	e.env.After(0, e.finishRejoinIfDecided)
}

// sendRejoinRequests asks each node repeatedly, until it gives an informed reply.
func (e *Engine) sendRejoinRequests() {
	state := e.rejoin
	state.retry.update(e.env, state.nonce, 0, rejoinRetryDelay, func() {
		recipients := slices.DeleteFunc(slices.Clone(e.others), func(id peer.ID) bool { return state.informed.Has(id.Index) })
		e.env.Send(&rejoinRequest{Nonce: state.nonce, LaunchSignature: e.signLaunchBallot()}, recipients...)
	})
}

func (e *Engine) getHighestCertificate() *Certificate {
	highest := e.notarized
	if e.record != nil && e.record.floor != nil && e.record.floor.View > highest.View {
		highest = e.record.floor
	}
	for view, r := range e.rounds {
		if view > highest.View && r.certificates[Nullify] != nil {
			highest = r.certificates[Nullify]
		}
	}
	return highest
}

// handleRejoinRequest answers also during this node's own rejoin, so that all can restart at once.
func (e *Engine) handleRejoinRequest(sender peer.ID, request *rejoinRequest) {
	if e.allowRequest(sender) {
		e.persistLaunchVote(sender.Index, request.LaunchSignature, func() { e.sendRejoinReply(sender, request.Nonce) })
	}
}

func (e *Engine) sendRejoinReply(requester peer.ID, nonce uint64) {
	reply := &rejoinReply{Nonce: nonce, Informed: e.record != nil}
	for _, certificate := range slices.Compact([]*Certificate{e.finalized, e.getHighestCertificate()}) {
		if certificate.View > 0 {
			reply.Certificates = append(reply.Certificates, *certificate)
		}
	}
	for _, vote := range e.peers[requester.Index].latestVotes {
		if vote.View > 0 {
			reply.Votes = append(reply.Votes, vote)
		}
	}
	if signature := e.peers[requester.Index].launchSignature; signature != nil {
		reply.Votes = append(reply.Votes, Vote{launchBallot, *signature})
	}
	e.env.Send(reply, requester)
}

func (e *Engine) handleRejoinReply(sender peer.ID, reply *rejoinReply) {
	state := e.rejoin
	if state == nil || reply.Nonce != state.nonce || state.informed.Has(sender.Index) || e.peers[sender.Index].verifyingRejoin {
		return
	}
	// Only what could change the outcome costs a pairing.
	votes := slices.DeleteFunc(reply.Votes, func(vote Vote) bool { return state.revealedVote || !e.isMissingVote(vote.Ballot) })
	certificates := slices.DeleteFunc(reply.Certificates, func(c Certificate) bool {
		isHigher := c.View > state.highest.View || c.Kind == Finalize && c.View > state.finalized.View
		return !isHigher && (state.revealedVote || !e.revealsMissingVote(&c))
	})
	e.peers[sender.Index].verifyingRejoin = true
	var valid bool
	e.env.Go(func() { valid = e.verifyRejoinEvidence(votes, certificates) }, func() {
		e.peers[sender.Index].verifyingRejoin = false
		if !valid || e.rejoin == nil || reply.Nonce != state.nonce {
			return
		}
		state.responders.Set(sender.Index)
		if reply.Informed {
			state.informed.Set(sender.Index)
		}
		e.addRejoinEvidence(votes, certificates)
		e.finishRejoinIfDecided()
	})
}

// isMissingVote reports whether the disk lacks a record of ballot, should the node have signed it.
func (e *Engine) isMissingVote(ballot Ballot) bool {
	if ballot == launchBallot {
		return e.record == nil
	}
	if ballot.View <= e.finalized.View || e.record.mayHaveForgotten(ballot.Kind, ballot.View) {
		return false
	}
	r := e.rounds[ballot.View]
	return r == nil || r.cast[ballot.Kind] == nil || *r.cast[ballot.Kind] != ballot
}

func (e *Engine) revealsMissingVote(certificate *Certificate) bool {
	return certificate.Quorum.Signers.Has(e.self) && e.isMissingVote(certificate.Ballot)
}

// verifyRejoinEvidence runs off the loop.
func (e *Engine) verifyRejoinEvidence(votes []Vote, certificates []Certificate) bool {
	for _, vote := range votes {
		if !bls.Verify(e.Committee.ConsensusKeys[e.self], vote.MakeStatement(e.Committee), vote.Signature) {
			return false
		}
	}
	return !slices.ContainsFunc(certificates, func(c Certificate) bool { return !c.verify(e.Committee) })
}

func (e *Engine) addRejoinEvidence(missingVotes []Vote, certificates []Certificate) {
	state := e.rejoin
	state.revealedVote = state.revealedVote || len(missingVotes) > 0
	for _, certificate := range certificates {
		state.revealedVote = state.revealedVote || e.revealsMissingVote(&certificate)
		if certificate.View > state.highest.View {
			state.highest = &certificate
		}
		if certificate.Kind == Finalize && certificate.View > state.finalized.View {
			state.finalized = &certificate
		}
	}
	if state.revealedVote && e.record != nil {
		e.env.Logger().Warn("the disk lacks a vote of this node, so it is treated as empty", "finalized_view", e.finalized.View)
		e.record = nil
		var batch storage.Batch
		MarkDiskLost(&batch)
		e.env.Persist(e.Store, &batch, nil)
	}
}

func (e *Engine) finishRejoinIfDecided() {
	state, quorum := e.rejoin, e.Committee.GetQuorum()
	switch {
	case state == nil:
	case e.record != nil:
		isDelayed := state.awaitingLaunch && state.highest.View == 0 && state.informed.Count() < len(e.others)
		if state.informed.Count()+1 >= quorum && !isDelayed {
			e.finishRejoin(e.record)
		}
	case e.mayBeNewNetwork():
		if state.responders.Count()+1 >= quorum && !state.isCheckingEpoch {
			e.awaitLaunch()
		}
	case state.informed.Count() >= e.getIntactCount():
		e.finishRejoin(&rejoinRecord{floor: state.highest})
	}
}

// mayBeNewNetwork reports whether a node that rejoins with an empty disk has seen no sign of a history.
func (e *Engine) mayBeNewNetwork() bool {
	return !e.rejoin.revealedVote && e.rejoin.highest.View == 0 && e.IntactNodeCount == 0
}

// awaitLaunch makes the node informed with an empty history, and delays its first vote.
func (e *Engine) awaitLaunch() {
	state := e.rejoin
	// Earlier replies do not acknowledge the launch vote, so the requests start again.
	state.retry.clear()
	state.nonce, state.informed, state.awaitingLaunch = e.env.Random().Uint64(), nil, true
	e.persistRecord(&rejoinRecord{}, func() {
		e.env.After(launchTimeout, func() {
			state.awaitingLaunch = false
			e.finishRejoinIfDecided()
		})
		e.sendRejoinRequests()
		e.finishRejoinIfDecided()
	})
}

// persistRecord syncs record at once: a power loss that dropped it would count as a lost disk.
func (e *Engine) persistRecord(record *rejoinRecord, durable func()) {
	e.record = record
	var batch storage.Batch
	batch.Set([]byte{rejoinTable}, chain.EncodeRecord(record))
	e.env.Persist(e.Store, &batch, durable)
}

// finishRejoin stores record ahead of everything that a catch-up or a vote will write.
func (e *Engine) finishRejoin(record *rejoinRecord) {
	state := e.rejoin
	state.retry.clear()
	e.rejoin = nil
	e.persistRecord(record, nil)
	e.addCertificate(state.finalized)
	e.addCertificate(state.highest)
	if e.readyView = e.finalized.View; record.floor != nil {
		e.readyView = max(e.readyView, record.floor.View+forgottenViews[Finalize])
	}
	for _, view := range e.listViews() {
		for _, t := range e.rounds[view].tallies {
			e.aggregateVotes(t)
		}
	}
	// A crash may have come between the notarization and the vote.
	e.castVote(Ballot{Kind: Finalize, View: e.notarized.View, BlockID: e.notarized.BlockID})
	e.advance()
	e.resendVotes()
}
