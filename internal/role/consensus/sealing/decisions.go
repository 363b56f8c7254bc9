package sealing

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxOpenedBallots bounds the ballots that exist because of one peer's vote, apart from those of canOpenBallot.
	maxOpenedBallots = 256
	// voteRepeatInterval is the time between repeats of the node's undecided votes.
	voteRepeatInterval = time.Second
	// minVoteInterval is the least time between two broadcasts of new votes. One broadcast for each of f
	// convictions would delay the messages of ordering by seconds.
	minVoteInterval = 100 * time.Millisecond
)

// ballot collects the votes for one decision.
type ballot struct {
	decision protocol.Decision
	// opener is the index of the first voter.
	opener int
	tally  bls.Tally
	// voted is set when the node's own vote is written, and ownVote once it is synced.
	voted       bool
	ownVote     *decisionVote
	aggregating bool
	certified   *protocol.CertifiedDecision
}

// decisionPool holds the ballots of the decisions that the finalized tip allows.
type decisionPool struct {
	*localNode
	*chainPosition
	commitments *safety.Commitments
	voteKey     *bls.PrivateKey
	// onCertified is Config.OnDecision.
	onCertified func()
	// mayBeSealed is heightTable.mayBeSealed.
	mayBeSealed func(height uint64) bool

	ballots map[protocol.Decision]*ballot
	// ordered holds the ballots in order of creation.
	ordered      []*ballot
	openedCounts map[int]int
	// deferred holds the stored votes and those decided before Start.
	deferred []protocol.Decision
	repeatAt time.Time
	// unsent holds the new votes that wait while isThrottled.
	unsent      []decisionVote
	isThrottled bool
}

func newDecisionPool(local *localNode, chain *chainPosition, commitments *safety.Commitments, voteKey *bls.PrivateKey, onCertified func()) *decisionPool {
	p := &decisionPool{
		localNode: local, chainPosition: chain, commitments: commitments, voteKey: voteKey, onCertified: onCertified,
		ballots: map[protocol.Decision]*ballot{}, openedCounts: map[int]int{},
	}
	node.Handle(p.env, p.handleVotes, peer.Consensus)
	return p
}

func isConviction(decision protocol.Decision) bool {
	return decision.Kind >= protocol.ConvictWrongResult && decision.Kind <= protocol.ConvictWrongApproval
}

// isUndecided reports whether decision is in range and allowed by the finalized tip.
func (p *decisionPool) isUndecided(decision protocol.Decision) bool {
	if !p.tip.ChainState.Allows(decision) {
		return false
	}
	switch decision.Kind {
	case protocol.VoidBatch, protocol.KeepHeight:
		return decision.Height > p.getSealedHeight() && decision.Height-p.getSealedHeight() <= maxPendingHeights
	case protocol.EndEpoch, protocol.SettleDraws, protocol.RenewDraws:
		return true
	case protocol.ConvictWrongResult:
		return decision.Height == 0 && decision.Index < len(p.committee.Executors)
	default:
		return decision.Height == 0 && decision.Index < len(p.committee.Verifiers)
	}
}

// canOpenBallot reports whether a vote of the node with index voter may open the ballot of the undecided decision. The
// lowest unsealed height is exempt from maxOpenedBallots, because only its seal frees the ballots of later heights, and
// so are convictions. MaxBlockBatches and the sizes of the roles bound those.
func (p *decisionPool) canOpenBallot(decision protocol.Decision, voter int) bool {
	return decision.Height == p.getSealedHeight()+1 || isConviction(decision) || p.openedCounts[voter] < maxOpenedBallots
}

func (p *decisionPool) openBallot(decision protocol.Decision, opener int) *ballot {
	b := p.ballots[decision]
	if b == nil {
		b = &ballot{decision: decision, opener: opener}
		p.ballots[decision], p.ordered = b, append(p.ordered, b)
		p.openedCounts[opener]++
	}
	return b
}

func (p *decisionPool) hasVoted(decision protocol.Decision) bool {
	b := p.ballots[decision]
	return b != nil && b.voted
}

func (p *decisionPool) countVotes(decision protocol.Decision) int {
	if b := p.ballots[decision]; b != nil {
		return b.tally.Count()
	}
	return 0
}

// canRepeatVote reports whether the node may sign decision again, for which it has a stored vote.
func (p *decisionPool) canRepeatVote(decision protocol.Decision) bool {
	return decision.Kind != protocol.VoidBatch ||
		!p.mayBeSealed(decision.Height) && p.commitments.CanAttest(p.getChain(), decision.Height, p.countVotes(decision))
}

// isDisputed reports whether any node may have an undecided attestation at height. A node that must not repeat its
// attestation sends only its KeepHeight vote.
func (p *decisionPool) isDisputed(height uint64) bool {
	for batchIndex := range p.commitments.GetAttested(height).All() {
		if p.isUndecided(protocol.Decision{Kind: protocol.VoidBatch, Height: height, Index: batchIndex}) {
			return true
		}
	}
	// Only voids, keeps and settlements have a height.
	return slices.ContainsFunc(p.ordered, func(b *ballot) bool {
		return b.decision.Height == height && b.decision.Kind != protocol.SettleDraws
	})
}

func (p *decisionPool) voteToConvict(kind protocol.DecisionKind, index int) {
	p.castVote(protocol.Decision{Kind: kind, Index: index})
}

func (p *decisionPool) castVotes(decisions []protocol.Decision) {
	for _, decision := range decisions {
		p.castVote(decision)
	}
}

// castVote signs decision, once. Only attestVoid may decide on a VoidBatch, and it stores that.
func (p *decisionPool) castVote(decision protocol.Decision) {
	if !p.isUndecided(decision) || p.hasVoted(decision) {
		return
	}
	if !p.commitments.IsStarted() {
		if !slices.Contains(p.deferred, decision) {
			p.deferred = append(p.deferred, decision)
		}
		return
	}
	b := p.openBallot(decision, p.env.Self().Index)
	b.voted = true
	p.env.Logger().Info("voting for decision", "kind", decision.Kind.String(), "height", decision.Height, "index", decision.Index)
	batch := makeBatch(makeDecisionKey(decision), &decision)
	p.signDurably(batch, p.voteKey, p.committee.Statements().EncodeDecision(decision), func(signature bls.Signature) {
		b.ownVote = &decisionVote{Decision: decision, Signature: signature}
		if p.unsent = append(p.unsent, *b.ownVote); !p.isThrottled {
			p.sendNewVotes()
		}
		p.handleVotes(p.env.Self(), &decisionVotes{Votes: []decisionVote{*b.ownVote}})
	})
}

func (p *decisionPool) sendNewVotes() {
	if p.isThrottled = len(p.unsent) > 0; !p.isThrottled {
		return
	}
	for votes := range slices.Chunk(p.unsent, maxMessageVotes) {
		p.env.Send(&decisionVotes{Votes: votes}, p.peers...)
	}
	p.unsent = nil
	p.env.After(minVoteInterval, p.sendNewVotes)
}

func (p *decisionPool) handleVotes(sender peer.ID, message *decisionVotes) {
	if p.faulty.hasPeer(sender) {
		return
	}
	for _, vote := range message.Votes {
		if !p.isUndecided(vote.Decision) || (p.ballots[vote.Decision] == nil && !p.canOpenBallot(vote.Decision, sender.Index)) {
			continue
		}
		b := p.openBallot(vote.Decision, sender.Index)
		if !b.tally.Add(sender.Index, vote.Signature) {
			continue
		}
		// Senders are authenticated, so f+1 of them include an honest node that saw the proof.
		if isConviction(b.decision) && b.tally.Count() > p.committee.GetFaultBound(peer.Consensus) {
			p.joinConviction(b)
		}
		p.certifyBallot(b)
	}
}

func (p *decisionPool) certifyBallot(b *ballot) {
	if b.certified != nil || b.aggregating || b.tally.Count() < p.committee.GetQuorum() {
		return
	}
	b.aggregating = true
	shares := b.tally.Shares()
	var signature bls.Signature
	var signers bitmap.Bitmap
	var invalid []int
	p.env.Go(func() {
		signature, signers, invalid = bls.AggregateValid(p.committee.ConsensusKeys, p.committee.Statements().EncodeDecision(b.decision), shares)
	}, func() {
		b.aggregating = false
		b.tally.Reject(invalid)
		for _, index := range invalid {
			p.faulty.addPeer(peer.ID{Role: peer.Consensus, Index: index}, "invalid decision vote")
		}
		if signers.Count() < p.committee.GetQuorum() {
			p.certifyBallot(b)
			return
		}
		b.certified = &protocol.CertifiedDecision{Decision: b.decision, Quorum: protocol.QuorumSignature{Signers: signers, Signature: signature}}
		if p.onCertified != nil {
			p.onCertified()
		}
	})
}

// listCertified lists voids and keeps before convictions, because only they hold up sealing.
func (p *decisionPool) listCertified() []protocol.CertifiedDecision {
	var blocking, convictions []protocol.CertifiedDecision
	for _, b := range p.ordered {
		switch {
		case b.certified == nil || b.decision.Height > p.tip.Height:
		case isConviction(b.decision):
			convictions = append(convictions, *b.certified)
		default:
			blocking = append(blocking, *b.certified)
		}
	}
	slices.SortStableFunc(blocking, func(a, b protocol.CertifiedDecision) int { return cmp.Compare(a.Decision.Height, b.Decision.Height) })
	return append(blocking, convictions...)
}

// pruneBallots drops the ballots that the chain has decided.
func (p *decisionPool) pruneBallots() {
	p.ordered = slices.DeleteFunc(p.ordered, func(b *ballot) bool {
		if p.isUndecided(b.decision) {
			return false
		}
		delete(p.ballots, b.decision)
		p.openedCounts[b.opener]--
		if b.voted {
			p.deleteVote(b.decision)
		}
		return true
	})
}

func (p *decisionPool) deleteVote(decision protocol.Decision) {
	var batch storage.Batch
	batch.Delete(makeDecisionKey(decision))
	p.env.Persist(p.store, &batch, nil)
}

// resendVotes casts the deferred votes and repeats the node's votes until the chain decides them.
func (p *decisionPool) resendVotes() {
	if !p.commitments.IsStarted() || p.env.Now().Before(p.repeatAt) {
		return
	}
	p.repeatAt = p.env.Now().Add(voteRepeatInterval)
	for _, decision := range p.deferred {
		if p.isUndecided(decision) && p.canRepeatVote(decision) {
			p.castVote(decision)
		} else {
			p.deleteVote(decision)
		}
	}
	p.deferred = nil
	var votes []decisionVote
	for _, b := range p.ordered {
		if b.ownVote != nil {
			votes = append(votes, *b.ownVote)
		}
	}
	for part := range slices.Chunk(votes, maxMessageVotes) {
		p.env.Send(&decisionVotes{Votes: part}, p.peers...)
	}
}
