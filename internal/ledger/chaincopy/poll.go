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
	// VerifierTip is the latest by its time, or nil.
	VerifierTip *Tip
	// SealedHeight is the highest height that a seal or a tip proves to be sealed, or 0.
	SealedHeight uint64
	// Drawn is the latest result with a draw, or nil.
	Drawn *DrawnResult
	// RestoredExecutors lists those whose reply had MayBeRestored.
	RestoredExecutors []peer.ID
}

// Poll asks the executors, some collectors and the verifiers what they hold of the chain. Its methods run on the loop.
type Poll struct {
	Evidence
	env       node.Env
	committee *protocol.Committee
	nonce     uint64
	// isExecutorsOnly is set by NewExecutorPoll.
	isExecutorsOnly bool
	// onChange is nil before Start and after Stop.
	onChange func()
	// received holds, by role, the nodes whose one reply was taken, and answered those whose reply was valid.
	received, answered [peer.Gateway]bitmap.Bitmap
	// verifierCount is the number of verifiers in answered that the latest draw or tip does not exclude.
	verifierCount int
}

// NewPoll registers the handler of the replies.
func NewPoll(env node.Env, committee *protocol.Committee) *Poll {
	p := &Poll{env: env, committee: committee, nonce: env.Random().Uint64()}
	node.Handle(env, p.handleReply, peer.Executor, peer.Collector, peer.Verifier)
	return p
}

// NewExecutorPoll is NewPoll for a gateway, and asks only the executors.
func NewExecutorPoll(env node.Env, committee *protocol.Committee) *Poll {
	p := NewPoll(env, committee)
	p.isExecutorsOnly = true
	return p
}

// CountAnswers returns the number of nodes of role whose reply was valid.
func (p *Poll) CountAnswers(role peer.Role) int { return p.answered[role].Count() }

// Start repeats the requests until Stop, and calls onChange after each valid reply.
func (p *Poll) Start(onChange func()) {
	p.onChange = onChange
	p.sendRequests()
}

// Stop ends the calls of onChange. Only the verifiers are still asked, until CheckVerifiers returns nil.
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

// CheckVerifiers returns nil once all but f verifiers have answered. They include one of the f+1 that have synced an
// offered tip. The approvals of a sealed chunk come from the other f with probability at most 2^-30 (I9). The stages count
// each excluded verifier among those f, so its answer does not count.
func (p *Poll) CheckVerifiers() error {
	expected := len(p.committee.Verifiers) - p.committee.GetFaultBound(peer.Verifier)
	if p.verifierCount < expected {
		return fmt.Errorf("%d verifiers have reported their latest draw, expected %d", p.verifierCount, expected)
	}
	return nil
}

// updateVerifierCount never lowers a sufficient count, because the requests have ended then.
func (p *Poll) updateVerifierCount() {
	if p.CheckVerifiers() == nil {
		return
	}
	var demoted bitmap.Bitmap
	if p.VerifierTip.GetTimeMs() > p.Drawn.GetTimeMs() {
		demoted = p.VerifierTip.Header.ChainState.Demoted
	} else if p.Drawn != nil {
		demoted = p.Drawn.Header.Demoted
	}
	p.verifierCount = p.answered[peer.Verifier].Without(p.committee.Sampling().DecodePopulation(demoted).Excluded).Count()
}

// GetDrawnTime returns the block time of the latest draw, or 0, and whether enough verifiers have answered.
func (p *Poll) GetDrawnTime() (timeMs uint64, isKnown bool) {
	return p.Drawn.GetTimeMs(), p.CheckVerifiers() == nil
}

func (p *Poll) getCollectorCount() int {
	return min(p.committee.GetFaultBound(peer.Collector)+1, maxPolledCollectors)
}

func (p *Poll) listUnanswered(role peer.Role) []peer.ID {
	return slices.DeleteFunc(p.committee.ListIDs(role), func(id peer.ID) bool { return p.answered[role].Has(id.Index) })
}

// sampleUnanswered returns at most maxCount random nodes of role that have not answered.
func (p *Poll) sampleUnanswered(role peer.Role, maxCount int) []peer.ID {
	ids := p.listUnanswered(role)
	var sample []peer.ID
	for _, offset := range p.env.Random().Perm(len(ids))[:min(len(ids), maxCount)] {
		sample = append(sample, ids[offset])
	}
	return sample
}

func (p *Poll) isPolled(role peer.Role) bool {
	if p.isExecutorsOnly && role != peer.Executor {
		return false
	}
	return p.onChange != nil || role == peer.Verifier && p.CheckVerifiers() != nil
}

func (p *Poll) sendRequests() {
	if !p.isPolled(peer.Executor) && !p.isPolled(peer.Verifier) {
		return
	}
	var recipients []peer.ID
	if p.isPolled(peer.Executor) {
		recipients = p.listUnanswered(peer.Executor)
	}
	if p.isPolled(peer.Collector) && p.answered[peer.Collector].Count() < p.getCollectorCount() {
		recipients = append(recipients, p.sampleUnanswered(peer.Collector, maxPolledCollectors)...)
	}
	if p.isPolled(peer.Verifier) && p.CheckVerifiers() != nil {
		recipients = append(recipients, p.listUnanswered(peer.Verifier)...)
	}
	p.env.Send(&TipRequest{Nonce: p.nonce}, recipients...)
	p.env.After(pollInterval, p.sendRequests)
}

func (p *Poll) handleReply(sender peer.ID, reply *TipReply) {
	if !p.isPolled(sender.Role) || reply.Nonce != p.nonce || p.received[sender.Role].Has(sender.Index) {
		return
	}
	p.received[sender.Role].Set(sender.Index)
	// Only what raises the evidence costs a pairing.
	proofs := *reply
	if !p.isLaterTip(sender.Role, proofs.Tip) {
		proofs.Tip = nil
	}
	if proofs.Seal != nil && proofs.Seal.Header.Height <= p.SealedHeight {
		proofs.Seal = nil
	}
	if proofs.Drawn.GetTimeMs() <= p.Drawn.GetTimeMs() {
		proofs.Drawn = nil
	}
	var err error
	p.env.Go(func() { err = p.verifyProofs(&proofs) }, func() {
		if err != nil {
			node.BlamePeer(p.env, sender, err)
			return
		}
		p.addProofs(sender, &proofs)
		if p.onChange != nil {
			p.onChange()
		}
	})
}

func (p *Poll) selectTip(role peer.Role) **Tip {
	switch role {
	case peer.Executor:
		return &p.ExecutorTip
	case peer.Verifier:
		return &p.VerifierTip
	default:
		return &p.CollectorTip
	}
}

func (p *Poll) isLaterTip(role peer.Role, tip *Tip) bool {
	if role == peer.Verifier {
		return tip.GetTimeMs() > p.VerifierTip.GetTimeMs()
	}
	return tip.GetHeight() > (*p.selectTip(role)).GetHeight()
}

// verifyProofs runs off the loop.
func (p *Poll) verifyProofs(proofs *TipReply) error {
	if tip := proofs.Tip; tip != nil {
		if err := p.committee.Signatures().VerifyFinalization(&tip.Header, tip.Finalization); err != nil {
			return err
		}
	}
	if drawn := proofs.Drawn; drawn != nil {
		if err := p.committee.Signatures().VerifyDraw(drawn.Header.ComputeID(), drawn.Draw); err != nil {
			return err
		}
	}
	if proofs.Seal != nil {
		return p.committee.Signatures().VerifySeal(proofs.Seal)
	}
	return nil
}

func (p *Poll) addProofs(sender peer.ID, proofs *TipReply) {
	p.answered[sender.Role].Set(sender.Index)
	if sender.Role == peer.Executor && proofs.MayBeRestored {
		p.RestoredExecutors = append(p.RestoredExecutors, sender)
	}
	if p.isLaterTip(sender.Role, proofs.Tip) {
		*p.selectTip(sender.Role) = proofs.Tip
		p.SealedHeight = max(p.SealedHeight, proofs.Tip.Header.ChainState.SealedHeight)
	}
	if proofs.Seal != nil {
		p.SealedHeight = max(p.SealedHeight, proofs.Seal.Header.Height)
	}
	if proofs.Drawn.GetTimeMs() > p.Drawn.GetTimeMs() {
		p.Drawn = proofs.Drawn
	}
	p.updateVerifierCount()
}
