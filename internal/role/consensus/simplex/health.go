package simplex

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A running node sends Votes more often than once in maxSilenceTimeouts view timeouts.
	maxSilenceTimeouts = 2
	// A replaced leader is ranked down for penaltyViews.
	penaltyViews = 16 * maxPeriodViews
	// A node is central if its mean round trip exceeds the (f+1)th lowest by at most centralityMargin.
	centralityMargin = 15 * time.Millisecond
	// A node whose votes take at most 1/fastVoteDivisor of the block interval is never slow.
	fastVoteDivisor = 6
	// maxOmittingBlocks exceeds the blocks that are finalized while a seal reaches the leader and its block is finalized.
	maxOmittingBlocks = 2 * lookahead
)

// health ranks a node as a leader or a combiner. A higher value is better.
type health uint8

const (
	// healthAbsent is that of a peer that is disconnected or has long been silent. No other node can cause that.
	healthAbsent health = iota
	// healthPenalized is that of the most recently replaced leaders, of which there are at most f with the absent peers.
	healthPenalized
	// healthLagging is that of a peer that is slow, catching up, or has failed too recently to be absent.
	healthLagging
	// healthSlow is that of a node that claims long round trips or slow votes, or lacks a seal that the chain needs.
	healthSlow
	healthGood
)

// healthTracker is the one judgement of the nodes, from which leaders and combiners are chosen. It affects only speed (I2).
type healthTracker struct {
	*localNode
	views     *viewTable
	peers     *peerTable
	pacemaker *pacemaker
	// penaltyEnds holds, by node, the first view without its penalty.
	penaltyEnds []protocol.View
	// sealedHeight is the chain's, and omittedSinceHeight the tip's since when a node has claimed a higher one.
	sealedHeight, omittedSinceHeight uint64
	// notarizations holds the latest ones, oldest first.
	notarizations []notarizationTime
}

// notarizationTime is when the node learned of the notarization of view.
type notarizationTime struct {
	view protocol.View
	at   time.Time
}

// recordNotarization is called with each new highest notarized view. A failing view says nothing about the nodes
// that did not vote there, because its leader may have sent them another block.
func (h *healthTracker) recordNotarization(view protocol.View) {
	if h.views.isFailing(view) || h.views.hasCast(Ballot{Kind: Nullify, View: view}) {
		return
	}
	kept := h.notarizations[max(len(h.notarizations)-lookahead, 0):]
	h.notarizations = append(kept, notarizationTime{view, h.env.Now()})
}

func (h *healthTracker) penalizeNode(index int) {
	h.penaltyEnds[index] = h.views.current + penaltyViews
}

func (h *healthTracker) clearPenalties() {
	clear(h.penaltyEnds)
	h.notarizations = nil
}

func (h *healthTracker) getMaxSilence() time.Duration {
	return maxSilenceTimeouts * h.pacemaker.getTimeout()
}

func (h *healthTracker) findAbsentPeers() bitmap.Bitmap {
	return h.peers.findAbsentPeers(h.getMaxSilence())
}

// lacksQuorum reports whether more than f peers are absent or rejoining.
func (h *healthTracker) lacksQuorum() bool { return h.peers.lacksQuorum(h.findAbsentPeers()) }

// rateNodes returns the health of each node, this one included.
func (h *healthTracker) rateNodes() []health {
	absent := h.findAbsentPeers()
	penalized, lagging, preferred := h.findPenalizedNodes(absent), h.findLaggingPeers(), h.findPreferredNodes(absent)
	if h.isSealOmitted() {
		preferred = h.findSealHolders()
	}
	ratings := make([]health, len(h.penaltyEnds))
	for index := range ratings {
		switch {
		case absent.Has(index):
			ratings[index] = healthAbsent
		case penalized.Has(index):
			ratings[index] = healthPenalized
		case lagging.Has(index):
			ratings[index] = healthLagging
		case !preferred.Has(index):
			ratings[index] = healthSlow
		default:
			ratings[index] = healthGood
		}
	}
	return ratings
}

// findPenalizedNodes returns the present nodes with the latest penalties. So once each faulty node has failed or is
// absent, only honest ones rank higher.
func (h *healthTracker) findPenalizedNodes(absent bitmap.Bitmap) bitmap.Bitmap {
	var indexes []int
	for index, end := range h.penaltyEnds {
		if end > h.views.current && !absent.Has(index) {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(h.penaltyEnds[b], h.penaltyEnds[a]) })
	return bitmap.New(indexes[:min(max(h.getFaultBound()-absent.Count(), 0), len(indexes))]...)
}

// findLaggingPeers returns the peers that owe both votes for a notarized block, or that have been silent since their
// Finalize vote was due. The latter reveals the nodes that have failed together with a leader, by the time that it is replaced.
// A node that has held the proposal (deferredProposal) may sign only Finalize.
func (h *healthTracker) findLaggingPeers() (lagging bitmap.Bitmap) {
	now := h.env.Now()
	for _, id := range h.others {
		state, delay := &h.peers.states[id.Index], min(h.env.GetLink(id).RoundTrip, h.pacemaker.roundTrips.longest)/2+h.pacemaker.blockInterval
		isOverdue := func(n notarizationTime) bool {
			isSilent := state.heardAt.Sub(n.at) < delay
			return now.Sub(n.at) >= delay && state.latestVotes[Finalize].View < n.view && (state.latestVotes[Notarize].View < n.view || isSilent)
		}
		if state.isRejoining || slices.ContainsFunc(h.notarizations, isOverdue) {
			lagging.Set(id.Index)
		}
	}
	return lagging
}

// watchSeals is called with each new view. A seal that the leader lacks may have no other way to the nodes than a block.
func (h *healthTracker) watchSeals() {
	tip := h.Chain.GetTip()
	if tip.ChainState.SealedHeight != h.sealedHeight || h.findSealHolders().Count() == 0 {
		h.sealedHeight, h.omittedSinceHeight = tip.ChainState.SealedHeight, tip.Height
	}
}

// isSealOmitted reports whether maxOmittingBlocks consecutive blocks have no seal, although a node claims to have one.
func (h *healthTracker) isSealOmitted() bool {
	tip := h.Chain.GetTip()
	return tip.ChainState.SealedHeight == h.sealedHeight && tip.Height >= h.omittedSinceHeight+maxOmittingBlocks
}

// findSealHolders returns the nodes that claim a seal beyond the chain's, other than the absent and the penalized ones.
func (h *healthTracker) findSealHolders() (holders bitmap.Bitmap) {
	sealedHeight := h.Chain.GetTip().ChainState.SealedHeight
	for index := range h.peers.states {
		if h.peers.states[index].sealedHeight > sealedHeight || index == h.self && h.Application.GetSealedHeight() > sealedHeight {
			holders.Set(index)
		}
	}
	if holders.Count() == 0 {
		return nil
	}
	absent := h.findAbsentPeers()
	return holders.Without(absent).Without(h.findPenalizedNodes(absent))
}

// findPreferredNodes returns f+1 or more of the present nodes, by their own claims. One of these is honest, and false claims
// displace no node that is as good as that.
//
// If a message to this node's nearest quorum takes longer than a block interval, they are the central nodes, which are near to the authors
// and the quorums. Faulty nodes cannot cause that. Otherwise they are the quorum that is fastest to sign and sync a vote.
func (h *healthTracker) findPreferredNodes(absent bitmap.Bitmap) (preferred bitmap.Bitmap) {
	isWide := h.pacemaker.roundTrips.quorum/2 > h.pacemaker.blockInterval
	claims := map[int]time.Duration{}
	for index, state := range h.peers.states {
		if index == h.self {
			state.meanRoundTrip, state.voteDelay = h.pacemaker.roundTrips.mean, h.pacemaker.voteDelay
		}
		switch {
		case absent.Has(index):
		case isWide:
			claims[index] = state.meanRoundTrip
		default:
			claims[index] = state.voteDelay
		}
	}
	sorted := slices.Sorted(maps.Values(claims))
	limit := max(sorted[min(h.Committee.GetQuorum(), len(sorted))-1], h.pacemaker.blockInterval/fastVoteDivisor)
	if isWide {
		limit = sorted[min(h.getFaultBound(), len(sorted)-1)] + centralityMargin
	}
	for index, claim := range claims {
		if claim <= limit {
			preferred.Set(index)
		}
	}
	return preferred
}
