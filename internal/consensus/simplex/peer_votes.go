package simplex

import (
	"github.com/remint/remint/internal/consensus/chain"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

// peerVoteInterval is the number of views between the stored votes of one peer. Such a vote reveals
// an older backup of the peer's disk even after every node has restarted.
const peerVoteInterval = 16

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
func (e *Engine) rememberVote(voter int, vote Vote) {
	state := &e.peers[voter]
	if vote.View > state.latestVotes[vote.Kind].View {
		state.latestVotes[vote.Kind] = vote
	}
	if vote.View >= state.nextStoredView && e.isInWindow(vote.View, voteWindow) {
		state.nextStoredView = vote.View + peerVoteInterval
		var batch storage.Batch
		batch.Set(storage.MakeKey(peerVoteTable, uint64(voter)), chain.EncodeRecord(&peerVoteRecord{voter, vote}))
		e.applyBatch(&batch)
	}
}

func (e *Engine) indexPeerVote(record *peerVoteRecord) {
	state := &e.peers[record.voter]
	state.latestVotes[record.vote.Kind], state.nextStoredView = record.vote, record.vote.View+peerVoteInterval
}
