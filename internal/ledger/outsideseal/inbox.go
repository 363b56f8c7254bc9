package outsideseal

import (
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
	// maxGatewayReports bounds the verified reports, and the unverified ones of gateways that have left.
	maxGatewayReports = 256
	// rejectionPollInterval is the time between reads of the operator's rejection.
	rejectionPollInterval = 500 * time.Millisecond
)

// InboxConfig configures an Inbox.
type InboxConfig struct {
	Committee *protocol.Committee
	NodeKey   eddsa.PublicKey
	// EarlierUptime is at most the time for which the process ran the node before it switched to this binary.
	EarlierUptime time.Duration
	// LoadRejection, if not nil, returns the rejection of the node's operator, or nil. It runs off the loop.
	LoadRejection func() (*Rejection, error)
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
	// A gateway's report stays in verified until its next one has passed its check, also after the gateway has left.
	verified, unverified reportList
	// checked is nil, or the report that is being verified.
	checked  *receivedReport
	isClosed bool
	bans     node.BanList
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
	node.Handle(env, b.handleReport, peer.Gateway)
	if config.LoadRejection != nil {
		b.pollRejection("")
	}
	return b
}

// Close drops all reports, also later ones. The process calls it once it has resumed.
func (b *Inbox) Close() { b.verified, b.unverified, b.isClosed = nil, nil, true }

// AddSeal treats seal, which sender has shown in another message, like the report of a gateway.
func (b *Inbox) AddSeal(sender peer.ID, seal protocol.Seal) {
	b.handleReport(sender, &gatewayReport{State: &evidence{Seal: seal}})
}

func (b *Inbox) handleReport(sender peer.ID, report *gatewayReport) {
	isWaiting := b.unverified.findReport(sender) != nil || b.checked != nil && b.checked.sender == sender
	if b.isClosed || isWaiting || b.bans.IsBanned(b.env, sender) {
		return
	}
	if known := b.verified.findReport(sender); known != nil && known.listSeals().isEqual(report.listSeals()) {
		return
	}
	if len(b.unverified) >= maxGatewayReports {
		// An unverified report proves nothing that could rank it, so only the transport's limit on connections excludes a gateway.
		b.unverified = slices.DeleteFunc(b.unverified, func(queued *receivedReport) bool { return !b.env.GetLink(queued.sender).Up })
	}
	b.unverified = append(b.unverified, &receivedReport{
		gatewayReport: *report, sender: sender, address: b.env.GetLink(sender).Address, isAwaited: b.remainingTickCount > 0,
	})
	b.verifyNextReport()
}

// verifyNextReport checks one report at a time, so that gateways can take no more than one core.
func (b *Inbox) verifyNextReport() {
	if b.checked != nil || len(b.unverified) == 0 {
		return
	}
	report := b.unverified[0]
	b.checked, b.unverified = report, slices.Delete(b.unverified, 0, 1)
	var err error
	b.env.Go(func() { err = report.listSeals().verifySeals(b.config.Committee, nil) }, func() {
		if b.checked = nil; err != nil {
			b.verified.removeReport(report.sender)
			b.bans.BanPeer(b.env, report.sender, node.TemporaryBan, err)
		} else if !b.isClosed {
			b.verified.addReport(report)
		}
		b.verifyNextReport()
	})
}

// isListening reports whether a report that arrives or has arrived in time may still be verified. Later ones delay nothing.
func (b *Inbox) isListening() bool {
	return b.remainingTickCount > 0 || b.checked != nil && b.checked.isAwaited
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

// PredatesEpoch reports whether the process was running the node, with any binary, when the epoch before that of committee ended. No seal of
// the epoch can then be older than the process, whatever its disk was restored from.
func (b *Inbox) PredatesEpoch(committee *protocol.Committee) bool {
	// The monotonic clock corrects startedAt, in case the wall clock was set after the start.
	now := b.env.Now()
	startTimeMs := uint64(now.Add(-now.Sub(b.startedAt) - b.config.EarlierUptime).UnixMilli())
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
