package simplex

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/chain"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// peerVoteInterval is the number of views between the stored votes of one peer. Such a vote reveals
// an older backup of the peer's disk even after every node has restarted.
const peerVoteInterval = 16

// peerTable holds what a node knows about the others, including the votes that their rejoins need.
type peerTable struct {
	*localNode
	views *viewTable
	// states is indexed by node.
	states []peerState
	// bans holds the senders of invalid votes, each of which costs several pairings.
	bans node.BanList
}

type peerState struct {
	// view is the one that the peer last claimed to be in.
	view protocol.View
	// heardAt, abstainsThroughView, meanRoundTrip, voteDelay and sealedHeight are those of the peer's latest Votes.
	heardAt             time.Time
	abstainsThroughView protocol.View
	meanRoundTrip       time.Duration
	voteDelay           time.Duration
	sealedHeight        uint64
	latestVotes         [kindCount]Vote
	// isRejoining is true from a rejoinRequest of the peer until its next Votes.
	isRejoining bool
	// nextStoredView is the lowest view of a vote that replaces the peer's stored one.
	nextStoredView protocol.View
	// launchSignature is the synced, unverified signature of the peer on launchBallot, or nil.
	launchSignature *bls.Signature
	// supportLimiter is separate, so that the queries of a catch-up displace no fetch.
	requestLimiter, supportLimiter *rate.Limiter
}

func newPeerTable(local *localNode, views *viewTable) *peerTable {
	p := &peerTable{localNode: local, views: views}
	for range local.Committee.Consensus {
		p.states = append(p.states, peerState{
			heardAt: local.env.Now(), requestLimiter: rate.NewLimiter(requestsPerSecond, requestsPerSecond),
			supportLimiter: rate.NewLimiter(supportRequestsPerSecond, supportRequestsPerSecond),
		})
	}
	return p
}

// peerVoteRecord is the stored, unverified vote of a peer.
type peerVoteRecord struct {
	voter int
	vote  Vote
}

func (r *peerVoteRecord) Code(c *wire.Codec) {
	wire.Uint(c, &r.voter)
	r.vote.Code(c)
}

// rememberVote keeps vote for the rejoin of voter, if it is the highest of its kind.
func (p *peerTable) rememberVote(voter int, vote Vote) {
	state := &p.states[voter]
	if vote.View > state.latestVotes[vote.Kind].View {
		state.latestVotes[vote.Kind] = vote
	}
	if vote.View >= state.nextStoredView && p.views.isInWindow(vote.View, voteWindow) {
		state.nextStoredView = vote.View + peerVoteInterval
		var batch storage.Batch
		batch.Set(storage.MakeKey(peerVoteTable, uint64(voter)), chain.EncodeRecord(&peerVoteRecord{voter, vote}))
		p.applyBatch(&batch)
	}
}

func (p *peerTable) indexPeerVote(record *peerVoteRecord) {
	state := &p.states[record.voter]
	state.latestVotes[record.vote.Kind], state.nextStoredView = record.vote, record.vote.View+peerVoteInterval
}

// findAbstainers returns the peers that have said that they sign no Notarize vote in view.
func (p *peerTable) findAbstainers(view protocol.View) (abstainers bitmap.Bitmap) {
	for index := range p.states {
		if p.states[index].abstainsThroughView >= view {
			abstainers.Set(index)
		}
	}
	return abstainers
}

// countAbsentPeers returns the number of peers that are disconnected or rejoining, other than those of findAbstainers.
func (p *peerTable) countAbsentPeers(view protocol.View) (count int) {
	for _, id := range p.others {
		state := &p.states[id.Index]
		if state.abstainsThroughView < view && (state.isRejoining || !p.env.GetLink(id).Up) {
			count++
		}
	}
	return count
}

// findAbsentPeers returns the peers that are disconnected or have sent no Votes for maxSilence. No other node can
// make a peer absent.
func (p *peerTable) findAbsentPeers(maxSilence time.Duration) (absent bitmap.Bitmap) {
	for _, id := range p.others {
		if !p.env.GetLink(id).Up || p.env.Now().Sub(p.states[id.Index].heardAt) > maxSilence {
			absent.Set(id.Index)
		}
	}
	return absent
}

// lacksQuorum reports whether more than f peers are in absent or rejoining.
func (p *peerTable) lacksQuorum(absent bitmap.Bitmap) bool {
	count := 0
	for index := range p.states {
		if absent.Has(index) || p.states[index].isRejoining {
			count++
		}
	}
	return count > p.getFaultBound()
}

func (p *peerTable) allowSupportRequest(sender peer.ID) bool {
	return p.states[sender.Index].supportLimiter.AllowN(p.env.Now(), 1)
}

func (p *peerTable) allowRequest(sender peer.ID) bool {
	return p.states[sender.Index].requestLimiter.AllowN(p.env.Now(), 1)
}
