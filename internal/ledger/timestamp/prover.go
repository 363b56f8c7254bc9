package timestamp

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// MaxBatchChallenges bounds the challenges that wait for the next batch.
const MaxBatchChallenges = 1 << 14

// maxClockOffset is the greatest difference from the consensus nodes' median clock at which a Prover relies on its own.
const maxClockOffset = protocol.TimeTolerance / 4

// The errors of Prover.ProveTime.
var (
	ErrBatchFull = errors.New("too many challenges wait for a time proof")
	ErrNoQuorum  = errors.New("no quorum of consensus nodes has signed the present time")
)

// attempt is one request for the signature of a batch.
type attempt struct {
	request     protocol.TimeRequest
	shares      bls.Tally
	isCombining bool
}

// challenge waits for its proof.
type challenge struct {
	value        protocol.Hash
	callback     func(protocol.TimeProof, error)
	isOfFollower bool
}

// batch is the challenges that share one signature.
type batch struct {
	challenges []challenge
	tree       *merkle.Tree
	// attempts holds the request with the local time, and then at most one with a corrected time. Either may yield the proof.
	attempts []*attempt
	// clockOffsetsMs holds each reported clock minus the local one, by the index of the consensus node.
	clockOffsetsMs map[int]int64
}

// Prover collects time proofs for a gateway's clients. At most one batch is in flight, so the load of the
// consensus nodes does not depend on the number of clients. It may be used only from the loop.
type Prover struct {
	env       node.Env
	committee *protocol.Committee
	next      []challenge
	// current is the batch in flight, or nil. isBusy also holds for batchInterval after it.
	current *batch
	isBusy  bool

	listUpstreams func() []peer.ID
	// relayed is nil, or the open request to an upstream. unrelayed waits for the next one.
	relayed   *relayedBatch
	unrelayed []challenge
	// followerCounts counts the open challenges of followers, and followerTotal is their sum.
	followerCounts map[node.Party]int
	followerTotal  int
}

// NewProver returns a Prover for the epoch of committee. It asks a result of listUpstreams, if there is one, in place of the consensus nodes.
func NewProver(env node.Env, committee *protocol.Committee, listUpstreams func() []peer.ID) *Prover {
	p := &Prover{env: env, committee: committee, listUpstreams: listUpstreams, followerCounts: map[node.Party]int{}}
	node.Handle(env, p.handleRelayRequest, peer.Gateway)
	node.Handle(env, p.handleRelayReply, peer.Gateway)
	node.Handle(env, p.handleShare, peer.Consensus)
	node.Handle(env, p.handleClockReport, peer.Consensus)
	return p
}

// EnterEpoch returns a Prover for committee that continues the open challenges of p's clients, whose Env must have stopped.
func (p *Prover) EnterEpoch(env node.Env, committee *protocol.Committee) *Prover {
	successor, open := NewProver(env, committee, p.listUpstreams), slices.Concat(p.next, p.unrelayed)
	if p.current != nil {
		open = append(open, p.current.challenges...)
	}
	if p.relayed != nil {
		open = append(open, p.relayed.challenges...)
	}
	successor.next = slices.DeleteFunc(open, func(c challenge) bool { return c.isOfFollower })
	successor.sendBatch()
	return successor
}

// ProveTime calls callback once with the proof for value or with an error.
func (p *Prover) ProveTime(value protocol.Hash, callback func(protocol.TimeProof, error)) {
	if len(p.next)+len(p.unrelayed) >= MaxBatchChallenges+p.followerTotal {
		callback(protocol.TimeProof{}, ErrBatchFull)
		return
	}
	p.addChallenge(challenge{value: value, callback: callback})
	p.sendRelayed()
	p.sendBatch()
}

func (p *Prover) addChallenge(added challenge) {
	if len(p.listUpstreams()) > 0 {
		p.unrelayed = append(p.unrelayed, added)
	} else {
		p.next = append(p.next, added)
	}
}

func (p *Prover) sendBatch() {
	if p.isBusy || len(p.next) == 0 {
		return
	}
	leaves := make([]protocol.Hash, len(p.next))
	for index, open := range p.next {
		leaves[index] = merkle.HashLeaf(open.value[:])
	}
	b := &batch{challenges: p.next, tree: merkle.NewTree(leaves), clockOffsetsMs: map[int]int64{}}
	p.next, p.current, p.isBusy = nil, b, true
	p.startAttempt(b, 0)
	p.env.After(protocol.TimeTolerance, func() {
		if p.current == b {
			last := b.attempts[len(b.attempts)-1]
			err := fmt.Errorf("%w: %d shares, expected %d", ErrNoQuorum, last.shares.Count(), p.committee.GetQuorum())
			p.finishBatch(last.request, bls.Signature{}, err)
		}
	})
}

func (p *Prover) startAttempt(b *batch, clockOffsetMs int64) {
	a := &attempt{request: protocol.TimeRequest{Root: b.tree.Root(), TimeMs: uint64(p.env.Now().UnixMilli() + clockOffsetMs)}}
	b.attempts = append(b.attempts, a)
	p.env.Send(&a.request, p.committee.ListIDs(peer.Consensus)...)
}

// handleClockReport starts the second attempt if the local clock is wrong. The median of a quorum is between two honest clocks.
func (p *Prover) handleClockReport(sender peer.ID, report *protocol.ClockReport) {
	b := p.current
	if b == nil || report.Root != b.tree.Root() || len(b.attempts) > 1 {
		return
	}
	b.clockOffsetsMs[sender.Index] = int64(report.TimeMs) - p.env.Now().UnixMilli()
	if len(b.clockOffsetsMs) < p.committee.GetQuorum() {
		return
	}
	medianMs := slices.Sorted(maps.Values(b.clockOffsetsMs))[len(b.clockOffsetsMs)/2]
	if max(medianMs, -medianMs) > maxClockOffset.Milliseconds() {
		p.startAttempt(b, medianMs)
	}
}

func (p *Prover) handleShare(sender peer.ID, share *protocol.TimeShare) {
	if p.current == nil {
		return
	}
	for _, a := range p.current.attempts {
		if share.Request == a.request && a.shares.Add(sender.Index, share.Signature) {
			p.combineShares(p.current, a)
		}
	}
}

func (p *Prover) combineShares(b *batch, a *attempt) {
	committee := p.committee
	if a.isCombining || a.shares.Count() < committee.GetQuorum() {
		return
	}
	a.isCombining = true
	shares, statement := a.shares.Shares(), committee.Statements().EncodeTime(a.request)
	var signature bls.Signature
	var isValid bool
	var invalid []int
	p.env.Go(func() {
		signature, isValid, invalid = bls.CombineValid(
			committee.SealKey, committee.ShareKeys, committee.GetQuorum(), statement, shares)
	}, func() {
		a.isCombining = false
		a.shares.Reject(invalid)
		switch {
		case p.current != b:
		case isValid:
			p.finishBatch(a.request, signature, nil)
		case len(invalid) > 0:
			p.combineShares(b, a)
		}
	})
}

func (p *Prover) finishBatch(request protocol.TimeRequest, signature bls.Signature, err error) {
	b := p.current
	p.current = nil
	p.env.After(batchInterval, func() {
		p.isBusy = false
		p.sendBatch()
	})
	for index, open := range b.challenges {
		open.callback(protocol.TimeProof{Request: request, Signature: signature, Path: b.tree.Prove(index)}, err)
	}
}
