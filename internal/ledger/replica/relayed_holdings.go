package replica

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
)

// relayedClaimAge is the most by which an accepted RelayedHoldings is older than the node's own height shows.
const relayedClaimAge = 2 * holdingsInterval

func (h *holders) isUpstream(from *holder) bool { return h.upstreams.IsActive(from.id) }

// exchangeThroughUpstreams asks an executor only if its relayed claims have stopped. If the executors may have lost blocks that this
// gateway holds, it tells them all, because they know it in no other way.
func (h *holders) exchangeThroughUpstreams(upstreams []peer.ID) {
	for _, id := range upstreams {
		h.sendHoldings(id, true)
	}
	isNeeded := len(h.listUncopiedHeights(h.recentHeights[0]).RemoveRanges(h.archiver.GetStored()...)) > 0
	for _, executor := range h.executors {
		if isNeeded || h.env.Now().Sub(executor.reportedAt) > holdingsLease-holdingsInterval {
			h.sendHoldings(executor.id, true)
		}
	}
}

// handleRelayedHoldings accepts a claim that its executor has signed recently. An honest one cannot claim a height before its seal,
// so the last height dates the claim without a clock, and no upstream can replay an old one. It also ends each cycle of relays.
func (h *holders) handleRelayedHoldings(sender peer.ID, message *RelayedHoldings) {
	if !h.upstreams.IsActive(sender) || message.ExecutorIndex >= len(h.executors) {
		return
	}
	from, claim := h.executors[message.ExecutorIndex], &message.Holdings
	lastHeight, earlierHeight := claim.getLastHeight(), h.recentHeights[max(0, len(h.recentHeights)-int(relayedClaimAge/holdingsInterval))]
	isRecent := h.isCurrent() && lastHeight > from.lastHeight && lastHeight >= earlierHeight && lastHeight+maxReadyLag >= h.getNetworkHeight()
	// A faulty executor may have given an honest upstream a false signature.
	if isRecent && eddsa.Verify(h.committee.Executors[from.id.Index].NodeKey, claim.makeStatement(h.committee), claim.Signature) {
		h.recordClaim(from, claim, h.env.Now().Add(-relayedClaimAge))
		from.localHeight = min(from.localHeight, lastHeight)
	}
}
