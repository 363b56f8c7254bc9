package timestamp

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// MaxBatchChallenges bounds the challenges that wait for the next batch.
const MaxBatchChallenges = 1 << 14

// The errors of Prover.ProveTime.
var (
	ErrBatchFull = errors.New("too many challenges wait for a time proof")
	ErrNoQuorum  = errors.New("no quorum of consensus nodes confirms this gateway's clock")
)

// batch is the challenges that share one signature.
type batch struct {
	leaves    []protocol.Hash
	callbacks []func(protocol.TimeProof, error)

	// The fields below are set once the batch is sent.
	tree        *merkle.Tree
	request     protocol.TimeRequest
	shares      bls.Tally
	isCombining bool
}

// Prover collects time proofs for a gateway's clients. At most one batch is in flight, so the load of the
// consensus nodes does not depend on the number of clients. It may be used only from the loop.
type Prover struct {
	env       node.Env
	committee *protocol.Committee
	next      *batch
	// current is the batch in flight, or nil. isBusy also holds for batchInterval after it.
	current *batch
	isBusy  bool
}

// NewProver returns a Prover for the epoch of committee.
func NewProver(env node.Env, committee *protocol.Committee) *Prover {
	p := &Prover{env: env, committee: committee, next: &batch{}}
	node.Handle(env, p.handleShare, peer.Consensus)
	return p
}

// EnterEpoch returns a Prover for committee that continues the open challenges of p, whose Env must have stopped.
func (p *Prover) EnterEpoch(env node.Env, committee *protocol.Committee) *Prover {
	successor := NewProver(env, committee)
	for _, b := range []*batch{p.current, p.next} {
		for index := 0; b != nil && index < len(b.leaves); index++ {
			successor.addLeaf(b.leaves[index], b.callbacks[index])
		}
	}
	successor.sendBatch()
	return successor
}

// ProveTime calls callback once with the proof for challenge or with an error.
func (p *Prover) ProveTime(challenge protocol.Hash, callback func(protocol.TimeProof, error)) {
	p.addLeaf(merkle.HashLeaf(challenge[:]), callback)
	p.sendBatch()
}

func (p *Prover) addLeaf(leaf protocol.Hash, callback func(protocol.TimeProof, error)) {
	if len(p.next.leaves) == MaxBatchChallenges {
		callback(protocol.TimeProof{}, ErrBatchFull)
		return
	}
	p.next.leaves = append(p.next.leaves, leaf)
	p.next.callbacks = append(p.next.callbacks, callback)
}

func (p *Prover) sendBatch() {
	if p.isBusy || len(p.next.leaves) == 0 {
		return
	}
	b := p.next
	p.next, p.current, p.isBusy = &batch{}, b, true
	b.tree = merkle.NewTree(b.leaves)
	b.request = protocol.TimeRequest{Root: b.tree.Root(), TimeMs: uint64(p.env.Now().UnixMilli())}
	p.env.Send(&b.request, p.committee.ListIDs(peer.Consensus)...)
	p.env.After(protocol.TimeTolerance, func() {
		if p.current == b {
			err := fmt.Errorf("%w: %d shares, expected %d", ErrNoQuorum, b.shares.Count(), p.committee.GetQuorum())
			p.finishBatch(bls.Signature{}, err)
		}
	})
}

func (p *Prover) handleShare(sender peer.ID, share *protocol.TimeShare) {
	b := p.current
	if b != nil && share.Request == b.request && b.shares.Add(sender.Index, share.Signature) {
		p.combineShares(b)
	}
}

func (p *Prover) combineShares(b *batch) {
	committee := p.committee
	if b.isCombining || b.shares.Count() < committee.GetQuorum() {
		return
	}
	b.isCombining = true
	shares, statement := b.shares.Shares(), committee.MakeTimeStatement(b.request)
	var signature bls.Signature
	var isValid bool
	var invalid []int
	p.env.Go(func() {
		signature, isValid, invalid = bls.CombineValid(
			committee.SealKey, committee.ShareKeys, committee.GetQuorum(), statement, shares)
	}, func() {
		b.isCombining = false
		b.shares.Reject(invalid)
		switch {
		case p.current != b:
		case isValid:
			p.finishBatch(signature, nil)
		case len(invalid) > 0:
			p.combineShares(b)
		}
	})
}

func (p *Prover) finishBatch(signature bls.Signature, err error) {
	b := p.current
	p.current = nil
	p.env.After(batchInterval, func() {
		p.isBusy = false
		p.sendBatch()
	})
	for index, callback := range b.callbacks {
		callback(protocol.TimeProof{Request: b.request, Signature: signature, Path: b.tree.Prove(index)}, err)
	}
}
