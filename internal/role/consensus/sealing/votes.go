package sealing

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/trace"
)

// voter signs and sends the draw shares and seal votes that the commitments allow, each after its sync (I4).
type voter struct {
	*heightTable
	shareKey *bls.PrivateKey
	// combiner gets the node's own seal votes.
	combiner *combiner
	// searcher is only read.
	searcher *batchSearcher
	// copies is that of Config, and drawnHeight the highest height at which verifiers have approved a live result.
	copies      CopyTracker
	drawnHeight uint64
	// reliesOnIntactNodes is that of Config.
	reliesOnIntactNodes bool
	// awaitsCopy is true if a vote has waited for copies since Sealer.HandleCopiedHeight.
	awaitsCopy bool
}

// preparedShare is a draw share whose attempts are synced. It stays in memory until shareDraw releases it.
type preparedShare struct {
	share *protocol.DrawShare
	// signatures holds those of the executors whose attempts are synced.
	signatures []protocol.NodeSignature
}

// expectsVoid reports whether the draws of height should wait, because the DrawBudget would soon pay for them. It needs
// a recent void, so that one faulty executor's reports delay nothing. The lowest unsealed height never waits.
func (v *voter) expectsVoid(height uint64) bool {
	chainState := &v.tip.ChainState
	hasRecentVoid := len(chainState.Voids)+len(chainState.Draws.Charges) > 0
	if !hasRecentVoid || height <= v.getSealedHeight()+1 || v.committee.Parameters.RulesVersion < protocol.Rules6 {
		return false
	}
	return v.searcher.isSearching(height) || v.commitments.HasUndecidedAttestation(v.getChain(), height)
}

// shareDraw sends the draw share of the valid result r, if its signers have the attempts.
func (v *voter) shareDraw(state *heightState, r *resultState) {
	if r.shared || len(r.result.Chunks) == 0 || v.expectsVoid(state.height) {
		return
	}
	sendShare := func(share *protocol.DrawShare) {
		r.drawShare = share
		v.env.Send(share, v.executors...)
		trace.Record(v.env, trace.DrawShared, state.height)
	}
	// A conviction or an abstention may have come since the share was prepared.
	if r.prepared != nil && v.commitments.SpendAttempts(v.getChain(), &r.result.Header, r.prepared.signatures) != nil {
		r.shared = true
		sendShare(r.prepared.share)
		return
	}
	record := v.commitments.SpendAttempts(v.getChain(), &r.result.Header, r.signatures)
	if record != nil {
		r.shared = true
		v.signDraw(state, r, record, sendShare)
	}
}

// signDraw calls done with the draw share of r once record is synced.
func (v *voter) signDraw(
	state *heightState, r *resultState, record *safety.AttemptRecord, done func(*protocol.DrawShare),
) {
	batch := v.makeHeightBatch(state, kindAttempt, r.id, record)
	v.signDurably(batch, v.shareKey, v.committee.Statements().EncodeDraw(r.id), func(share bls.Signature) {
		done(&protocol.DrawShare{Height: state.height, ResultID: r.id, Share: share, Hint: share.ComputeHint()})
	})
}

// prepareShare signs the draw of a result of the accepted block while that awaits its notarization, so that
// the share can leave ahead of the Finalize vote. The attempts for an abandoned block are refunded only
// with the seal of its height, so a node prepares one share per height.
func (v *voter) prepareShare(height uint64) {
	state := v.getHeight(height)
	if state == nil || v.expectsVoid(height) {
		return
	}
	for _, r := range state.results {
		if state.hasPreparedShare || r.shared || r.result.Header.BlockID != state.acceptedID ||
			len(r.result.Chunks) == 0 {
			continue
		}
		record := v.commitments.SpendAttempts(v.getChain(), &r.result.Header, r.signatures)
		if record != nil {
			state.hasPreparedShare = true
			signatures := slices.DeleteFunc(slices.Clone(r.signatures), func(signature protocol.NodeSignature) bool {
				return !record.Executors.Has(signature.Index)
			})
			v.signDraw(state, r, record, func(share *protocol.DrawShare) {
				r.prepared = &preparedShare{share, signatures}
			})
		}
	}
}

// voteForSeal votes for the live result r if it is approved and the rules allow it.
// The approved result is stored as the vote, so that it survives a restart of every node.
func (v *voter) voteForSeal(state *heightState, r *resultState) {
	if r.approved == nil || r.voteSigning || v.deferUntilCopied(r) || !v.commitments.CastVote(v.getChain(), &r.result.Header) {
		return
	}
	r.voteSigning = true
	batch := v.makeHeightBatch(state, kindVote, r.id, r.approved)
	v.signDurably(batch, v.shareKey, v.committee.Statements().EncodeSeal(r.id), func(share bls.Signature) {
		r.vote = &sealVote{Height: state.height, ResultID: r.id, Share: share, Hint: share.ComputeHint()}
		v.env.Send(r.vote, v.listVoteRecipients(&r.result.Header)...)
		trace.Record(v.env, trace.SealVote, state.height)
		v.combiner.handleSealVote(v.env.Self(), r.vote)
	})
}

// repeatVote repeats the node's vote for the approved result r, and forwards the approved result
// to the peers that have not voted for it.
func (v *voter) repeatVote(state *heightState, r *resultState) {
	if state.seal != nil || v.env.Now().Sub(r.approvedAt) < probeInterval/2 {
		return
	}
	if r.vote != nil {
		v.env.Send(r.vote, v.peers...)
	}
	recipients := slices.DeleteFunc(slices.Clone(v.peers), func(id peer.ID) bool {
		vote := state.votes[id.Index]
		return vote != nil && vote.ResultID == r.id
	})
	v.env.Send(&approvedNotice{Approved: *r.approved}, recipients...)
}
