package outsideseal

import (
	"net/netip"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A process listens for gateways during listenTickCount timers in a row, so that a stall of its own uses up only one.
	// A running gateway dials again within a second, and reports within reportInterval.
	listenTickInterval, listenTickCount = 100 * time.Millisecond, 15
	// maxGatewayReports bounds the kept reports, of which each address has an equal share.
	maxGatewayReports = 256
	// reportLifetime outlasts any wait, so that a seal still counts after its gateway has left.
	reportLifetime = 10 * 365 * 24 * time.Hour
	// rejectionPollInterval is the time between reads of the operator's rejection.
	rejectionPollInterval = 500 * time.Millisecond
)

// InboxConfig configures an Inbox.
type InboxConfig struct {
	Committee *protocol.Committee
	NodeKey   eddsa.PublicKey
	// LoadRejection, if not nil, returns the rejection of the node's operator, or nil. It runs off the loop.
	LoadRejection func() (*Rejection, error)
}

// receivedReport is what one gateway has reported.
type receivedReport struct {
	sender  peer.ID
	address netip.Addr
	// verified counts until pending, which may be nil, has passed its check.
	verified gatewayReport
	pending  *gatewayReport
	// isAwaited is true if pending came before the last tick.
	isAwaited bool
}

// Inbox holds what a consensus process has received from gateways and from its operator, in any epoch. Its methods run on
// the loop.
type Inbox struct {
	env       node.Env
	config    InboxConfig
	startedAt time.Time
	// remainingTickCount is the rest of the wait for gateways, which falls once isCountingDown is set.
	remainingTickCount int
	isCountingDown     bool
	// reports is nil after Close.
	reports     *node.Leases[*receivedReport]
	isVerifying bool
	bans        node.BanList
	// rejection is nil, or verified.
	rejection *Rejection
}

// StartInbox takes the Env of the process.
func StartInbox(env node.Env, config InboxConfig) *Inbox {
	now := env.Now()
	b := &Inbox{env: env, config: config, startedAt: now, remainingTickCount: listenTickCount}
	if uint64(now.UnixMilli()) <= config.Committee.FindByEpoch(0).TimeMs {
		// Every seal is later than the genesis.
		b.remainingTickCount = 0
	}
	b.reports = node.NewLeases[*receivedReport](env, reportLifetime, maxGatewayReports)
	node.Handle(env, b.handleReport, peer.Gateway)
	if config.LoadRejection != nil {
		b.pollRejection("")
	}
	return b
}

// Close drops all reports, also later ones. The process calls it once it has resumed.
func (b *Inbox) Close() { b.reports = nil }

func (b *Inbox) listReports() []*receivedReport {
	if b.reports == nil {
		return nil
	}
	return b.reports.ListValues()
}

func (b *Inbox) handleReport(sender peer.ID, report *gatewayReport) {
	if b.reports == nil || b.bans.IsBanned(b.env, sender) {
		return
	}
	reports, received := b.listReports(), &receivedReport{sender: sender, address: b.env.GetLink(sender).Address}
	if index := slices.IndexFunc(reports, func(known *receivedReport) bool { return known.sender == sender }); index >= 0 {
		received = reports[index]
	}
	isKnown := isSameSeal(received.verified.State, report.State) && isSameSeal(received.verified.Archived, report.Archived)
	if isKnown || received.pending != nil {
		return
	}
	received.pending, received.isAwaited = report, b.remainingTickCount > 0
	b.reports.RenewLease(sender, received)
	b.verifyNextReport()
}

// findUnverifiedReport returns the oldest, or nil.
func (b *Inbox) findUnverifiedReport() *receivedReport {
	for _, report := range b.listReports() {
		if report.pending != nil {
			return report
		}
	}
	return nil
}

// verifyNextReport checks one report at a time, so that gateways can take no more than one core.
func (b *Inbox) verifyNextReport() {
	report := b.findUnverifiedReport()
	if b.isVerifying || report == nil {
		return
	}
	b.isVerifying = true
	var err error
	b.env.Go(func() { err = verifySeals(b.config.Committee, report.pending.State, report.pending.Archived) }, func() {
		if b.isVerifying = false; err == nil {
			report.verified, report.pending = *report.pending, nil
		} else if b.reports != nil {
			b.reports.CancelLease(report.sender)
			b.bans.BanPeer(b.env, report.sender, node.TemporaryBan, err)
		}
		b.verifyNextReport()
	})
}

// verifySeals skips the nil elements of seals.
func verifySeals(committee *protocol.Committee, seals ...*protocol.Seal) error {
	for _, seal := range seals {
		if seal == nil {
			continue
		}
		if err := committee.VerifySeal(seal); err != nil {
			return err
		}
	}
	return nil
}

// isListening reports whether a report that arrives or has arrived in time may still be verified. Later ones delay nothing.
func (b *Inbox) isListening() bool {
	report := b.findUnverifiedReport()
	return b.remainingTickCount > 0 || report != nil && report.isAwaited
}

// startCountdown follows a sign that the node is reachable. Its first call leads to a call of onEnd, after the last tick.
func (b *Inbox) startCountdown(onEnd func()) {
	if !b.isCountingDown {
		b.isCountingDown = true
		b.awaitTicks(onEnd)
	}
}

func (b *Inbox) awaitTicks(onEnd func()) {
	if b.remainingTickCount == 0 {
		onEnd()
		return
	}
	b.env.After(listenTickInterval, func() {
		b.remainingTickCount--
		b.awaitTicks(onEnd)
	})
}

// PredatesEpoch reports whether the process was running when the epoch before that of committee ended. No seal of the epoch
// can then be older than the process, whatever its disk was restored from.
func (b *Inbox) PredatesEpoch(committee *protocol.Committee) bool {
	// The monotonic clock corrects startedAt, in case the wall clock was set after the start.
	now := b.env.Now()
	startTimeMs := uint64(now.Add(-now.Sub(b.startedAt)).UnixMilli())
	return committee.Transition != nil && startTimeMs < committee.Transition.Block.Header.TimeMs
}

// pollRejection logs a failure unless its text is previousFailure.
func (b *Inbox) pollRejection(previousFailure string) {
	var rejection *Rejection
	var err error
	b.env.Go(func() {
		if rejection, err = b.config.LoadRejection(); rejection != nil {
			err = rejection.verifySignature(b.config.Committee, b.config.NodeKey)
		}
	}, func() {
		var failure string
		if b.rejection = rejection; err != nil {
			if b.rejection, failure = nil, err.Error(); failure != previousFailure {
				b.env.Logger().Warn("ignoring the operator's rejection of seals", "error", err)
			}
		}
		b.env.After(rejectionPollInterval, func() { b.pollRejection(failure) })
	})
}
