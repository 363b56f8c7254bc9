package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	holdingsInterval = time.Second
	// maxGatewayHolders bounds the gateways whose claims an executor keeps, each for holdingsLease.
	maxGatewayHolders = 32
	holdingsLease     = 5 * holdingsInterval
)

// holder is a peer with its latest claim.
type holder struct {
	id          peer.ID
	claimed     heights.Set
	hasReported bool
}

// holders tracks which sealed heights the other executors and, on an executor, the gateways claim.
type holders struct {
	env                 node.Env
	ledger              *ledger
	executors, gateways []*holder
	leases              *node.Leases[struct{}]
	bans                node.BanList
	// onReport is called after an executor's first claim.
	onReport func()
}

func newHolders(env node.Env, committee *protocol.Committee, l *ledger, onReport func()) *holders {
	h := &holders{env: env, ledger: l, leases: node.NewLeases[struct{}](env, holdingsLease, maxGatewayHolders), onReport: onReport}
	for _, id := range committee.ListIDs(peer.Executor) {
		if id != env.Self() {
			h.executors = append(h.executors, &holder{id: id})
		}
	}
	node.Handle(env, h.handleHoldings, peer.Executor, peer.Gateway)
	return h
}

func (h *holders) sendHoldings(recipient peer.ID, isRequest bool) {
	held := h.ledger.listHeldHeights()
	h.env.Send(&Holdings{Heights: held[max(0, len(held)-maxHeldRanges):], IsRequest: isRequest}, recipient)
}

// exchangeHoldings asks the executors for their claims if isRequest. A gateway always sends its own,
// because an executor cannot find it otherwise.
func (h *holders) exchangeHoldings(isRequest bool) {
	h.removeExpiredGateways()
	if isRequest || h.env.Self().Role == peer.Gateway {
		for _, executor := range h.executors {
			h.sendHoldings(executor.id, isRequest)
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
		if h.leases.RenewLease(sender, struct{}{}) && !slices.ContainsFunc(h.gateways, isSender) {
			h.removeExpiredGateways()
			h.gateways = append(h.gateways, &holder{id: sender, hasReported: true})
		}
		known = h.gateways
	}
	if index := slices.IndexFunc(known, isSender); index >= 0 {
		from := known[index]
		if from.claimed = message.Heights; !from.hasReported {
			from.hasReported = true
			h.onReport()
		}
	}
}

// selectHolder returns a random one of candidates that is not banned and for whose claim
// selectRange finds heights, with those heights. The gateways of one address count as one candidate.
func (h *holders) selectHolder(candidates []*holder, selectRange func(claimed heights.Set) (heights.Range, bool)) (*holder, heights.Range) {
	var selected *holder
	var selectedSpan heights.Range
	parties := map[node.Party]bool{}
	for _, index := range h.env.Random().Perm(len(candidates)) {
		candidate := candidates[index]
		if h.bans.IsBanned(h.env, candidate.id) || candidate.id.Role == peer.Executor && !h.env.GetLink(candidate.id).Up {
			continue
		}
		party := node.GetParty(h.env, candidate.id)
		if span, found := selectRange(candidate.claimed); found && !parties[party] {
			if parties[party] = true; h.env.Random().IntN(len(parties)) == 0 {
				selected, selectedSpan = candidate, span
			}
		}
	}
	return selected, selectedSpan
}

// checkUnavailable returns an error if more than toleratedCount executors may hold any of missing.
func (h *holders) checkUnavailable(missing heights.Set, toleratedCount int) error {
	var claiming, silent []peer.ID
	for _, executor := range h.executors {
		if !executor.hasReported {
			silent = append(silent, executor.id)
		} else if len(executor.claimed.IntersectSet(missing)) > 0 {
			claiming = append(claiming, executor.id)
		}
	}
	if len(missing) == 0 || len(claiming)+len(silent) <= toleratedCount {
		return nil
	}
	return fmt.Errorf("backfilling heights %s: %v claim some of them, and %v have not answered", missing, claiming, silent)
}
