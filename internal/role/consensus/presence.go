package consensus

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A node compares its state with the last heartbeat every heartbeatCheckInterval, and repeats an unchanged one
	// after heartbeatInterval.
	heartbeatCheckInterval = 250 * time.Millisecond
	heartbeatInterval      = 2 * time.Second
	// heartbeatTimeout matters only for a peer whose connection stays up.
	heartbeatTimeout = 3 * heartbeatInterval
	// maxPeerLag is the number of finalized heights by which a present node may lag.
	maxPeerLag = 256
)

// heartbeat is a consensus node's unproven claim about itself. It affects only the diagnosis and readiness.
type heartbeat struct {
	// IsVoting is true if the sender casts every kind of vote.
	IsVoting  bool
	TipHeight uint64
}

func (*heartbeat) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 106, MaxBytes: 16} }

func (m *heartbeat) Code(c *wire.Codec) {
	c.Bool(&m.IsVoting)
	wire.Uint(c, &m.TipHeight)
}

// presence tracks which consensus nodes would complete a quorum. Their votes do not show that, because a distant node
// often skips a vote that is no longer needed.
type presence struct {
	env           node.Env
	others        []peer.ID
	makeHeartbeat func() *heartbeat
	// presentUntil is indexed by node, and is zero for one whose last heartbeat showed it absent.
	presentUntil []time.Time
	wasVoting    bool
	repeatAt     time.Time
}

func startPresence(env node.Env, committee *protocol.Committee, makeHeartbeat func() *heartbeat) *presence {
	p := &presence{env: env, makeHeartbeat: makeHeartbeat, presentUntil: make([]time.Time, len(committee.Consensus))}
	for _, id := range committee.ListIDs(peer.Consensus) {
		if id != env.Self() {
			p.others = append(p.others, id)
		}
	}
	node.Handle(env, p.handleHeartbeat, peer.Consensus)
	node.Repeat(env, heartbeatCheckInterval, p.sendHeartbeat)
	return p
}

func (p *presence) sendHeartbeat() {
	own, now := p.makeHeartbeat(), p.env.Now()
	if own.IsVoting != p.wasVoting || !now.Before(p.repeatAt) {
		p.wasVoting, p.repeatAt = own.IsVoting, now.Add(heartbeatInterval)
		p.env.Send(own, p.others...)
	}
}

func (p *presence) handleHeartbeat(sender peer.ID, message *heartbeat) {
	p.presentUntil[sender.Index] = time.Time{}
	ownHeight := p.makeHeartbeat().TipHeight
	if message.IsVoting && message.TipHeight >= ownHeight-min(ownHeight, maxPeerLag) {
		p.presentUntil[sender.Index] = p.env.Now().Add(heartbeatTimeout)
	}
}

// listAbsent returns the consensus nodes, this one included, that are disconnected, silent, far behind or not voting.
func (p *presence) listAbsent() (absent bitmap.Bitmap) {
	if !p.makeHeartbeat().IsVoting {
		absent.Set(p.env.Self().Index)
	}
	for _, id := range p.others {
		if !p.env.GetLink(id).Up || p.env.Now().After(p.presentUntil[id.Index]) {
			absent.Set(id.Index)
		}
	}
	return absent
}
