package sealing

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
)

// recentSealCount is the number of sealed heights at which a late, wrong result still convicts.
const recentSealCount = 64

// voteForSeal votes for the live result r if it is approved and the rules allow it.
// The approved result is stored as the vote, so that it survives a restart of every node.
func (s *Sealer) voteForSeal(state *heightState, r *resultState) {
	if r.approved == nil || r.voteSigning || !s.commitments.CastVote(s.getChain(), &r.result.Header) {
		return
	}
	r.voteSigning = true
	batch := s.makeHeightBatch(state, kindVote, r.id, r.approved)
	s.signDurably(batch, s.config.Identity.ShareKey, s.committee.MakeSealStatement(r.id), func(share bls.Signature) {
		r.vote = &sealVote{Height: state.height, ResultID: r.id, Share: share, Hint: share.ComputeHint()}
		s.env.Send(r.vote, slices.DeleteFunc(s.committee.ListCombiners(state.height), func(id peer.ID) bool { return id == s.env.Self() })...)
		trace.Record(s.env, trace.SealVote, state.height)
		s.combiner.handleSealVote(s.env.Self(), r.vote)
	})
}

// commitSeals appends the consecutive heights whose block, seal and evidence are known.
func (s *Sealer) commitSeals() {
	for s.getSealedHeight() < s.tip.Height {
		state := s.heights[s.getSealedHeight()+1]
		if state == nil || state.seal == nil {
			return
		}
		r := state.findResult(state.seal.ResultID)
		if r == nil || r.approved == nil || !s.appendSeal(&protocol.SealRecord{Approved: *r.approved, Signature: state.seal.Signature}) {
			return
		}
	}
}

// appendSeal stores and publishes the verified record of the lowest unsealed height. It stops the
// node and returns false if the record forks the sealed chain, which takes over f faulty nodes.
func (s *Sealer) appendSeal(record *protocol.SealRecord) bool {
	header := &record.Approved.Result.Header
	if header.Parent != s.sealedID {
		s.env.Fail(fmt.Errorf("seal at height %d has parent %s, expected the sealed result %s", header.Height, header.Parent, s.sealedID))
		return false
	}
	state := s.getHeight(header.Height)
	s.saveSeal(record, state)
	s.setSeal(record.GetSeal())
	s.record = record
	s.commitments.HandleSealed(header)
	delete(s.heights, state.height)
	now := s.env.Now()
	trace.Record(s.env, trace.Sealed, state.height)
	observeSince(s.metrics.finalizedToSealed, state.finalizedAt, now)
	for _, r := range state.results {
		if r.id == s.sealedID {
			observeSince(s.metrics.approvedToSealed, r.approvedAt, now)
		} else if r.result.Header.HasSameInput(header) {
			s.convictSigners(r)
		}
	}
	if s.config.OnSeal != nil {
		s.config.OnSeal(record)
	}
	return true
}

func (s *Sealer) setSeal(seal protocol.Seal) {
	s.seal, s.sealedID = seal, seal.Header.ComputeID()
	s.recentSealed = append(s.recentSealed[max(len(s.recentSealed)+1-recentSealCount, 0):], seal.Header)
	s.restartStallTimers()
	s.metrics.sealedHeight.Set(float64(seal.Header.Height))
}
