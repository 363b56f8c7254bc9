package follower

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// pollGraceTicks is how long a StatusPoll waits for the other nodes once more than f have answered.
const pollGraceTicks = 2

// StatusPoll asks every consensus node for its status, to bound the heights that were sealed before the poll began. It uses
// no clock. A quorum signs each seal, and only for a block that it has finalized. That block is therefore at most the highest
// tip of any quorum, and at most its highest seal vote, because two quorums share an honest node.
type StatusPoll struct {
	follower   *Follower
	onProgress func()
	// statuses holds the first status of each consensus node, which may be unverified, or nil.
	statuses []*protocol.ChainStatus
	// voteHeights and possibleVoteHeights hold the latest heights of each node that has answered, by index.
	voteHeights, possibleVoteHeights map[int]uint64
	// graceTickCount counts the ticks since more than f nodes have answered.
	graceTickCount int
	quorumHeight   uint64
	hasQuorum      bool
}

// StartPoll polls until StopPoll. onProgress is called after each answer and each tick.
func (f *Follower) StartPoll(onProgress func()) *StatusPoll {
	f.poll = &StatusPoll{
		follower: f, onProgress: onProgress, voteHeights: map[int]uint64{}, possibleVoteHeights: map[int]uint64{},
		statuses: make([]*protocol.ChainStatus, len(f.config.Committee.Consensus)),
	}
	f.poll.requestStatuses()
	return f.poll
}

// StopPoll ends the poll of StartPoll.
func (f *Follower) StopPoll() { f.poll = nil }

// GetQuorumHeight returns the tip's height at the first call after a quorum has answered, or false before that.
func (p *StatusPoll) GetQuorumHeight() (height uint64, hasQuorum bool) {
	if !p.hasQuorum && p.countAnswers() >= p.follower.config.Committee.GetQuorum() {
		p.quorumHeight, p.hasQuorum = p.follower.tip.Height, true
	}
	return p.quorumHeight, p.hasQuorum
}

// ExcludesSealAbove reports whether a quorum has cast no seal vote above height. Nodes that were restored in turn can all deny
// a forgotten vote, so it also requires that those which may have forgotten one, or have not answered, are less than a quorum.
func (p *StatusPoll) ExcludesSealAbove(height uint64) bool {
	committee := p.follower.config.Committee
	return countAtMost(p.voteHeights, height) >= committee.GetQuorum() &&
		len(committee.Consensus)-countAtMost(p.possibleVoteHeights, height) < committee.GetQuorum()
}

func countAtMost(heights map[int]uint64, maxHeight uint64) (count int) {
	for _, height := range heights {
		if height <= maxHeight {
			count++
		}
	}
	return count
}

// IsSettled reports whether more than f nodes have answered, and the others have had time to.
func (p *StatusPoll) IsSettled() bool { return p.graceTickCount >= pollGraceTicks }

// countAnswers returns the number of nodes whose tip and seal the follower has reached.
func (p *StatusPoll) countAnswers() (count int) {
	for _, status := range p.statuses {
		if status != nil && status.Tip.Height <= p.follower.tip.Height && status.Seal.Header.Height <= p.follower.seal.Header.Height {
			count++
		}
	}
	return count
}

// requestStatuses sends a Subscribe without topics, which is answered once. The sources send their statuses anyway.
func (p *StatusPoll) requestStatuses() {
	f := p.follower
	f.env.Send(&protocol.Subscribe{}, slices.DeleteFunc(f.config.Committee.ListIDs(peer.Consensus), f.IsSource)...)
}

func (p *StatusPoll) handleStatus(sender peer.ID, status *protocol.ChainStatus) {
	if p.statuses[sender.Index] == nil {
		p.statuses[sender.Index] = status
	}
	p.voteHeights[sender.Index], p.possibleVoteHeights[sender.Index] = status.SealVoteHeight, status.PossibleVoteHeight
	if !p.follower.IsSource(sender) {
		p.follower.verifyStatus(sender, status, []link{makeBlockLink(&status.Tip)})
	}
	p.onProgress()
}

func (p *StatusPoll) handleTick() {
	if p.countAnswers() > p.follower.config.Committee.GetFaultBound(peer.Consensus) {
		p.graceTickCount++
	}
	p.requestStatuses()
	p.onProgress()
}
