package aggregation

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// JoinLaterRounds makes this node an aggregator of the low heights that its round has reached. It is
// called periodically.
func (a *Aggregator) JoinLaterRounds() {
	now, sealedHeight := a.env.Now(), a.sealer.GetSealedHeight()
	for height := sealedHeight + 1; height <= sealedHeight+activeHeights/2; height++ {
		in := a.heights[height]
		if in == nil || in.isFirst || in.hasJoined || !slices.ContainsFunc(in.draws, a.isAwaited) {
			continue
		}
		if in.waitingSince.IsZero() {
			in.waitingSince = now
		}
		if in.hasJoined = a.hasRoundStarted(in, now.Sub(in.waitingSince)); in.hasJoined {
			a.StartAggregations(height)
		}
	}
}

func (a *Aggregator) isAwaited(draw receivedDraw) bool {
	result, _ := a.sealer.FindAwaited(draw.Height, draw.ResultID)
	return result != nil
}

// hasRoundStarted reports whether waitTime covers the growing timeouts of the rounds before this
// node's. A round whose aggregators are all disconnected has no timeout.
func (a *Aggregator) hasRoundStarted(in *intake, waitTime time.Duration) bool {
	// A further round costs only messages, so a reported backlog, which may be false, delays it little.
	timeout := min(a.getRepeatInterval(in), 2*minTimeoutIntervals*a.interval)
	for round := 0; waitTime >= 0; round++ {
		aggregators := a.committee.ListAggregators(in.height, round)
		if slices.Contains(aggregators, a.env.Self()) {
			return true
		}
		if slices.ContainsFunc(aggregators, func(id peer.ID) bool { return a.env.GetLink(id).Up && !a.sealer.IsFaulty(id) }) {
			waitTime -= timeout
			timeout += timeout / 2
		}
	}
	return false
}
