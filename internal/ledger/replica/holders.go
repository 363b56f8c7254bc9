package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	holdingsInterval = time.Second
	// maxGatewayHolders bounds the gateways whose claims an executor keeps, each for holdingsLease. A gateway relies on
	// an executor's claim for as long.
	maxGatewayHolders = 32
	holdingsLease     = 5 * holdingsInterval
)

// rangeSelector chooses the heights of a request from those that a source has.
type rangeSelector func(available heights.Set) (span heights.Range, found bool)

// holder is a peer with its latest claim.
type holder struct {
	id peer.ID
	// claimed holds the heights on the peer's disk, and served also those in its external archive.
	claimed, served               heights.Set
	hasReported, isArchiveUnknown bool
	reportedAt                    time.Time
	// localHeight is this node's sealed height at the time of the claim, which denies no height above that.
	localHeight uint64
	// lastHeight is the highest height of any of its claims.
	lastHeight uint64
}

func getClaimed(h *holder) heights.Set { return h.claimed }
func getServed(h *holder) heights.Set  { return h.served }

// getUndenied returns the heights that h may have, also after an outage of its archive.
func getUndenied(h *holder) heights.Set {
	if h.isArchiveUnknown {
		return heights.MakeSet(1, unknownHeight)
	}
	return h.served
}

// holders tracks which sealed heights the other executors and some gateways claim: on an executor any gateway, and on a gateway its upstreams.
type holders struct {
	env node.Env
	backfillConfig
	executors, gateways []*holder
	leases              *node.Leases[struct{}]
	// faultBound is that of the executors.
	faultBound int
	// recentHeights holds the sealed height at each holdingsInterval of the last holdingsLease, oldest first.
	recentHeights []uint64
	// onReport is called after an executor's first claim.
	onReport func()
}

func newHolders(env node.Env, config backfillConfig, onReport func()) *holders {
	committee := config.committee
	h := &holders{
		env: env, backfillConfig: config, onReport: onReport,
		faultBound: committee.GetFaultBound(peer.Executor), recentHeights: []uint64{config.ledger.getHeight()},
		leases: node.NewLeases[struct{}](env, holdingsLease, maxGatewayHolders),
	}
	for _, id := range committee.ListIDs(peer.Executor) {
		if id != env.Self() {
			h.executors = append(h.executors, &holder{id: id})
		}
	}
	node.Handle(env, h.handleHoldings, peer.Executor, peer.Gateway)
	if len(h.upstreams.ListConfigured()) > 0 {
		node.Handle(env, h.handleRelayedHoldings, peer.Gateway)
	}
	return h
}

func (h *holders) sendHoldings(recipient peer.ID, isRequest bool) {
	listNewest := func(set heights.Set) heights.Set { return set[max(0, len(set)-maxHeldRanges):] }
	archived := h.archiver.ListAvailableHeights().IntersectSet(heights.MakeSet(1, h.ledger.getHeight()))
	holdings := &Holdings{
		Heights: listNewest(h.ledger.store.ListHeldHeights()), Archived: listNewest(archived),
		IsArchiveUnknown: h.archiver.IsUnknown(), IsRequest: isRequest,
	}
	if h.nodeKey != nil && recipient.Role == peer.Gateway {
		holdings.Signature = h.nodeKey.Sign(holdings.makeStatement(h.committee))
	}
	h.env.Send(holdings, recipient)
}

// exchangeHoldings asks the executors for their claims if isMissing. A gateway always does, because an executor
// cannot find it otherwise, and because it must know which of its blocks have other copies.
func (h *holders) exchangeHoldings(isMissing bool) {
	h.removeExpiredGateways()
	h.recordHeight()
	if upstreams := h.upstreams.ListActive(); len(upstreams) > 0 {
		h.exchangeThroughUpstreams(upstreams)
	} else if isMissing || h.env.Self().Role == peer.Gateway {
		for _, executor := range h.executors {
			h.sendHoldings(executor.id, true)
		}
	}
}

func (h *holders) removeExpiredGateways() {
	leased := h.leases.ListHolders(nil)
	h.gateways = slices.DeleteFunc(h.gateways, func(gateway *holder) bool { return !slices.Contains(leased, gateway.id) })
}

func (h *holders) handleHoldings(sender peer.ID, message *Holdings) {
	if message.IsRequest {
		h.sendHoldings(sender, false)
	}
	isSender, known := func(candidate *holder) bool { return candidate.id == sender }, h.executors
	if sender.Role == peer.Gateway {
		if h.env.Self().Role == peer.Gateway && !h.upstreams.IsActive(sender) {
			return
		}
		if h.leases.RenewLease(sender, struct{}{}) && !slices.ContainsFunc(h.gateways, isSender) {
			h.removeExpiredGateways()
			h.gateways = append(h.gateways, &holder{id: sender, hasReported: true})
		}
		known = h.gateways
	}
	if index := slices.IndexFunc(known, isSender); index >= 0 {
		h.recordClaim(known[index], message, h.env.Now())
	}
}

// recordClaim stores a claim of from that is not older than reportedAt. A gateway passes that of an executor on.
func (h *holders) recordClaim(from *holder, message *Holdings, reportedAt time.Time) {
	from.claimed, from.served, from.localHeight = message.Heights, message.Heights, h.ledger.getHeight()
	from.reportedAt, from.isArchiveUnknown, from.lastHeight = reportedAt, message.IsArchiveUnknown, max(from.lastHeight, message.getLastHeight())
	for _, archived := range message.Archived {
		from.served = from.served.AddRange(archived)
	}
	if h.env.Self().Role == peer.Gateway && from.id.Role == peer.Executor {
		h.relayHoldings(&RelayedHoldings{ExecutorIndex: from.id.Index, Holdings: *message})
	}
	if !from.hasReported {
		from.hasReported = true
		h.onReport()
	}
}

// listCandidates returns the holders that pass isUsable, in random order but with upstreams first. The gateways of one address count as one candidate.
func (h *holders) listCandidates(isUsable func(*holder) bool) (candidates []*holder) {
	usable := slices.DeleteFunc(slices.Concat(h.executors, h.gateways), func(candidate *holder) bool { return !isUsable(candidate) })
	shuffleSlice(h.env, usable)
	parties := map[node.Party]bool{}
	for _, candidate := range usable {
		if party := node.GetParty(h.env, candidate.id); !parties[party] {
			parties[party], candidates = true, append(candidates, candidate)
		}
	}
	others := slices.DeleteFunc(slices.Clone(shuffleSlice(h.env, candidates)), h.isUpstream)
	return append(slices.DeleteFunc(candidates, func(candidate *holder) bool { return !h.isUpstream(candidate) }), others...)
}

// findHolder returns the holder with id, which must be known.
func (h *holders) findHolder(id peer.ID) *holder {
	known := slices.Concat(h.executors, h.gateways)
	return known[slices.IndexFunc(known, func(candidate *holder) bool { return candidate.id == id })]
}

// BackfillError reports sealed heights that a node lacks and may still obtain.
type BackfillError struct {
	Missing heights.Set
	// Claiming holds the executors that claim some of Missing, and Silent those that have not denied having them.
	Claiming, Silent []peer.ID
}

func (e *BackfillError) Error() string {
	return fmt.Sprintf("backfilling heights %s: %v claim some of them, and %v have not answered", e.Missing, e.Claiming, e.Silent)
}

// checkUnavailable returns a BackfillError if more than toleratedCount executors may have any of missing in getHeights.
func (h *holders) checkUnavailable(
	missing heights.Set, getHeights func(*holder) heights.Set, toleratedCount int,
) error {
	if len(missing) == 0 {
		return nil
	}
	err := &BackfillError{Missing: missing}
	for _, executor := range h.executors {
		if len(getHeights(executor).IntersectSet(missing)) > 0 {
			err.Claiming = append(err.Claiming, executor.id)
		} else if executor.localHeight < missing[len(missing)-1].Last {
			err.Silent = append(err.Silent, executor.id)
		}
	}
	if len(err.Claiming)+len(err.Silent) <= toleratedCount {
		return nil
	}
	return err
}
