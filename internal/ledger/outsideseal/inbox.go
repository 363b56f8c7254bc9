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
	// gatewayTimeout is how long after its start a process listens for gateways. A running gateway dials again within a second,
	// and reports within reportInterval.
	gatewayTimeout = 1500 * time.Millisecond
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
	// verified counts until pending, which is nil or came at arrivedAt, has passed its check.
	verified  gatewayReport
	pending   *gatewayReport
	arrivedAt time.Time
}

// Inbox holds what a consensus process has received from gateways and from its operator, in any epoch. Its methods run on
// the loop.
type Inbox struct {
	env    node.Env
	config InboxConfig
	// listenUntil is the end of the wait for gateways.
	startedAt, listenUntil time.Time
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
	b := &Inbox{env: env, config: config, startedAt: now, listenUntil: now.Add(gatewayTimeout)}
	if uint64(now.UnixMilli()) <= config.Committee.FindByEpoch(0).TimeMs {
		// Every seal is later than the genesis.
		b.listenUntil = now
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
	received.pending, received.arrivedAt = report, b.env.Now()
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
	return b.env.Now().Before(b.listenUntil) || report != nil && report.arrivedAt.Before(b.listenUntil)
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
