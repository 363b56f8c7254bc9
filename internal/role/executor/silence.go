package executor

import (
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// silenceRepeatTicks is the number of ticks after which an unchanged set is sent again.
const silenceRepeatTicks = 5 * scheduling.ReportsPerInterval

// silenceNotifier tells the consensus nodes which verifiers have stopped reporting, so that they demote
// them. It adds verifiers only under load, because the nodes of a new network start at different times.
type silenceNotifier struct {
	env       node.Env
	reports   *scheduling.ReportTable
	consensus []peer.ID
	// loadedTicks is the number of ticks for which the last draw still shows a load.
	loadedTicks int
	// named is the last set that was sent, idleTicks ago.
	named     bitmap.Bitmap
	idleTicks int
}

func startSilenceNotifier(env node.Env, committee *protocol.Committee, reports *scheduling.ReportTable) *silenceNotifier {
	n := &silenceNotifier{env: env, reports: reports, consensus: committee.ListIDs(peer.Consensus)}
	node.Repeat(env, scheduling.GetReportInterval(committee)/scheduling.ReportsPerInterval, n.handleTick)
	return n
}

func (n *silenceNotifier) recordDraw() { n.loadedTicks = silenceRepeatTicks }

func (n *silenceNotifier) handleTick() {
	var silent bitmap.Bitmap
	for verifier := range n.reports.ListLongSilent().All() {
		if n.loadedTicks > 0 || n.named.Has(verifier) {
			silent.Set(verifier)
		}
	}
	n.loadedTicks = max(n.loadedTicks-1, 0)
	if n.idleTicks++; !silent.Equal(n.named) || silent != nil && n.idleTicks >= silenceRepeatTicks {
		n.named, n.idleTicks = silent, 0
		n.env.Send(&protocol.SilentVerifiers{Verifiers: silent}, n.consensus...)
	}
}
