package chaincopy

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	pollInterval = 200 * time.Millisecond
	// maxPolledCollectors bounds the connections that a start opens. If a third of the collectors is faulty or
	// restored, that many random ones include no other with probability 2^-25.
	maxPolledCollectors = 16
)

// Evidence is the verified content of the replies to a Poll.
type Evidence struct {
	// ExecutorTip and CollectorTip are the highest of their roles, or nil. Only executors also hold the blocks.
	ExecutorTip, CollectorTip *Tip
	// SealedHeight is the highest height that a seal or a tip proves to be sealed, or 0.
	SealedHeight uint64
}

// Poll asks the executors and some collectors what they hold of the chain. Its methods run on the loop.
type Poll struct {
	Evidence
	env       node.Env
	committee *protocol.Committee
	nonce     uint64
	// onChange is nil before Start and after Stop.
	onChange func()
	// received holds, by role, the nodes whose one reply was taken, and answered those whose reply was valid.
	received, answered [peer.Gateway]bitmap.Bitmap
}

// NewPoll registers the handler of the replies.
func NewPoll(env node.Env, committee *protocol.Committee) *Poll {
	p := &Poll{env: env, committee: committee, nonce: env.Random().Uint64()}
	node.Handle(env, p.handleReply, peer.Executor, peer.Collector)
	return p
}

// Start repeats the requests until Stop, and calls onChange after each valid reply.
func (p *Poll) Start(onChange func()) {
	p.onChange = onChange
	p.sendRequests()
}

// Stop ends the poll, after which its Evidence is constant.
func (p *Poll) Stop() { p.onChange = nil }

// CheckComplete returns nil once executorCount executors and enough collectors have answered. Its error names
// the executors that have not.
func (p *Poll) CheckComplete(executorCount int) error {
	count := p.answered[peer.Executor].Count()
	if count < executorCount {
		return fmt.Errorf("%d executors have reported their copy of the chain, expected %d: waiting for %v",
			count, executorCount, p.listUnanswered(peer.Executor))
	}
	count = p.answered[peer.Collector].Count()
	if count < p.getCollectorCount() {
		return fmt.Errorf("%d collectors have reported their latest block, expected %d", count, p.getCollectorCount())
	}
	return nil
}

func (p *Poll) getCollectorCount() int {
	return min(p.committee.GetFaultBound(peer.Collector)+1, maxPolledCollectors)
}

func (p *Poll) listUnanswered(role peer.Role) []peer.ID {
	return slices.DeleteFunc(p.committee.ListIDs(role), func(id peer.ID) bool { return p.answered[role].Has(id.Index) })
}

func (p *Poll) sendRequests() {
	if p.onChange == nil {
		return
	}
	recipients := p.listUnanswered(peer.Executor)
	if p.answered[peer.Collector].Count() < p.getCollectorCount() {
		collectors := p.listUnanswered(peer.Collector)
		for _, offset := range p.env.Random().Perm(len(collectors))[:min(len(collectors), maxPolledCollectors)] {
			recipients = append(recipients, collectors[offset])
		}
	}
	p.env.Send(&TipRequest{Nonce: p.nonce}, recipients...)
	p.env.After(pollInterval, p.sendRequests)
}

func (p *Poll) handleReply(sender peer.ID, reply *TipReply) {
	if p.onChange == nil || reply.Nonce != p.nonce || p.received[sender.Role].Has(sender.Index) {
		return
	}
	p.received[sender.Role].Set(sender.Index)
	// Only what raises the evidence costs a pairing.
	tip, seal := reply.Tip, reply.Seal
	if tip.GetHeight() <= (*p.selectTip(sender.Role)).GetHeight() {
		tip = nil
	}
	if seal != nil && seal.Header.Height <= p.SealedHeight {
		seal = nil
	}
	var err error
	p.env.Go(func() { err = p.verifyProofs(tip, seal) }, func() {
		if err != nil {
			node.BlamePeer(p.env, sender, err)
		} else if p.onChange != nil {
			p.addProofs(sender, tip, seal)
			p.onChange()
		}
	})
}

func (p *Poll) selectTip(role peer.Role) **Tip {
	if role == peer.Executor {
		return &p.ExecutorTip
	}
	return &p.CollectorTip
}

// verifyProofs runs off the loop. tip and seal may be nil.
func (p *Poll) verifyProofs(tip *Tip, seal *protocol.Seal) error {
	if tip != nil {
		err := p.committee.VerifyFinalization(&tip.Header, tip.Finalization)
		if err != nil {
			return err
		}
	}
	if seal != nil {
		return p.committee.VerifySeal(seal)
	}
	return nil
}

func (p *Poll) addProofs(sender peer.ID, tip *Tip, seal *protocol.Seal) {
	p.answered[sender.Role].Set(sender.Index)
	highest := p.selectTip(sender.Role)
	if tip.GetHeight() > (*highest).GetHeight() {
		*highest = tip
		p.SealedHeight = max(p.SealedHeight, tip.Header.ChainState.SealedHeight)
	}
	if seal != nil {
		p.SealedHeight = max(p.SealedHeight, seal.Header.Height)
	}
}
