package forwarding

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// bundler collects the reports that an executor forwards.
type bundler struct {
	env            node.Env
	peers          []peer.ID
	heartbeatDelay time.Duration
	// counts holds the reports of each verifier in the current interval.
	counts []int

	pending      bundle
	pendingBytes int
	// sentAt is the time of the last bundle, and dueAt that of the pending one.
	sentAt, dueAt time.Time
	cancelTimer   func()
}

func startBundler(env node.Env, committee *protocol.Committee) *bundler {
	interval := scheduling.GetReportInterval(committee)
	b := &bundler{
		env: env, heartbeatDelay: interval / heartbeatDelayDivisor, counts: make([]int, len(committee.Verifiers)),
		peers:       slices.DeleteFunc(committee.ListIDs(peer.Executor), func(id peer.ID) bool { return id == env.Self() }),
		cancelTimer: func() {},
	}
	env.Connect(b.peers...)
	node.Repeat(env, interval, func() { clear(b.counts) })
	return b
}

// addReport forwards report, unless its verifier has exceeded its share.
func (b *bundler) addReport(report forwardedReport, hasApproval bool) {
	if b.counts[report.verifier]++; b.counts[report.verifier] > 2*maxForwardedReports {
		return
	}
	b.pending.reports = append(b.pending.reports, report)
	b.pendingBytes += len(report.data) + len(report.tags)*len(mac.Tag{})
	now, delay := b.env.Now(), b.heartbeatDelay
	if hasApproval {
		delay = minBundleGap - max(now.Sub(b.sentAt), 0)
	}
	switch dueAt := now.Add(delay); {
	case delay <= 0 || len(b.pending.reports) == maxBundleReports || b.pendingBytes >= fullBundleBytes:
		b.sendBundle()
	case len(b.pending.reports) == 1 || dueAt.Before(b.dueAt):
		b.cancelTimer()
		b.dueAt, b.cancelTimer = dueAt, b.env.After(delay, b.sendBundle)
	}
}

func (b *bundler) sendBundle() {
	b.cancelTimer()
	b.env.Send(&b.pending, b.peers...)
	b.pending, b.pendingBytes, b.sentAt = bundle{}, 0, b.env.Now()
}
