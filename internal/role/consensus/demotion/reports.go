// Package demotion is the part of a consensus node that finds the verifiers to demote, and exchanges the
// silence reports from which a block does so. The sampling bound holds for any demoted set, so nothing
// here affects safety.
//
// A verifier is silent if most executors have stopped hearing it, or if it repeatedly declines or fails to answer
// in the results that this node aggregates. One that plans skip as slow is not demoted.
package demotion

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// repeatIntervals is the number of the verifiers' report intervals after which a report is repeated.
const repeatIntervals = 5

// Notice carries the sender's silence report.
type Notice struct {
	Report protocol.SilenceReport
}

// Spec implements node.Message.
func (*Notice) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 99, MaxBytes: 1 << 10} }

// Code implements wire.Coder.
func (m *Notice) Code(c *wire.Codec) { m.Report.Code(c) }

// Config holds the dependencies of a Tracker.
type Config struct {
	Committee *protocol.Committee
	// CanSign is false until the node knows that its stores are current.
	CanSign func() bool
	// PublishReport signs and syncs the report of notice, and sends it to all consensus nodes.
	PublishReport func(notice *Notice)
	// MarkFaulty receives the sender of a report with an invalid signature.
	MarkFaulty func(id peer.ID, reason string)
}

type receivedReport struct {
	report     protocol.SilenceReport
	receivedAt time.Time
}

// Tracker scores the verifiers and exchanges silence reports. Its methods run on the event loop.
type Tracker struct {
	env            node.Env
	config         Config
	repeatInterval time.Duration
	// chainState and tipHeight are those of the highest finalized block.
	chainState protocol.ChainState
	tipHeight  uint64

	// verifiers, claims and reports are indexed by verifier, executor and consensus node.
	verifiers []verifierRecord
	claims    []executorClaim
	reports   []receivedReport
	// checkTimes limits the rate of signature checks for each consensus node.
	checkTimes []time.Time
	// reported is the set of this node's report at reportedAt.
	reported              bitmap.Bitmap
	reportedAt, changedAt time.Time
	// readmissionAt is the earliest return of the next verifier that awaits its turn.
	readmissionAt time.Time
	// excessSince is the time since which every result had an excess of declines, or zero.
	excessSince time.Time

	silentGauge prometheus.Gauge
}

// New returns a Tracker at the finalized tip, and registers its message handlers.
func New(env node.Env, config Config, tip *protocol.BlockHeader) *Tracker {
	committee := config.Committee
	t := &Tracker{
		env: env, config: config, repeatInterval: repeatIntervals * scheduling.GetReportInterval(committee),
		chainState: tip.ChainState, tipHeight: tip.Height,
		verifiers: make([]verifierRecord, len(committee.Verifiers)), claims: make([]executorClaim, len(committee.Executors)),
		reports: make([]receivedReport, len(committee.Consensus)), checkTimes: make([]time.Time, len(committee.Consensus)),
		silentGauge: node.NewGauge(env, "remint_sealing_silent_verifiers", "Verifiers that this node finds silent."),
	}
	node.Handle(env, t.handleNotice, peer.Consensus)
	node.Handle(env, t.handleSilentVerifiers, peer.Executor)
	return t
}

// HandleFinalized reports the next finalized block.
func (t *Tracker) HandleFinalized(block *protocol.Block) {
	t.tipHeight = block.Header.Height
	if t.adoptChainState(&block.Header.ChainState); len(block.Payload.SilenceReports) > 0 {
		clear(t.reports)
		t.changedAt = t.env.Now()
	}
}

// isRecent reports whether a message from receivedAt still counts. It outlasts a few lost repeats.
func (t *Tracker) isRecent(receivedAt time.Time) bool {
	return t.env.Now().Sub(receivedAt) < 5*t.repeatInterval
}

// BroadcastReport reports if this node disagrees with the demoted set, or if f+1 others do and need its
// report for their quorum. It is called periodically.
func (t *Tracker) BroadcastReport() {
	age := t.env.Now().Sub(t.reportedAt).Abs()
	if age < t.repeatInterval/repeatIntervals || !t.config.CanSign() {
		return
	}
	silent := t.listSilent()
	if silent.Equal(t.reported) && t.reportedAt.After(t.changedAt) && age < t.repeatInterval {
		return
	}
	disagreeing := slices.DeleteFunc(t.listRecentReports(), func(report protocol.SilenceReport) bool { return report.Silent.Equal(t.chainState.Demoted) })
	if !silent.Equal(t.chainState.Demoted) || len(disagreeing) > t.config.Committee.GetFaultBound(peer.Consensus) {
		t.reported, t.reportedAt = silent, t.env.Now()
		t.config.PublishReport(&Notice{Report: protocol.SilenceReport{Height: t.tipHeight, Silent: silent}})
	}
}

func (t *Tracker) handleNotice(sender peer.ID, notice *Notice) {
	committee, report, now := t.config.Committee, &notice.Report, t.env.Now()
	if report.Signer.Index != sender.Index || now.Sub(t.checkTimes[sender.Index]).Abs() < t.repeatInterval/repeatIntervals/4 {
		return
	}
	t.checkTimes[sender.Index] = now
	if !committee.VerifyNodeSignature(sender, committee.MakeSilenceStatement(report), report.Signer.Signature) {
		t.config.MarkFaulty(sender, "invalid silence report")
		return
	}
	t.reports[sender.Index] = receivedReport{report: *report, receivedAt: now}
}

// listRecentReports returns the reports in ascending order of signer.
func (t *Tracker) listRecentReports() (reports []protocol.SilenceReport) {
	for _, received := range t.reports {
		if t.isRecent(received.receivedAt) {
			reports = append(reports, received.report)
		}
	}
	return reports
}

// ListReports returns nil, or a quorum of reports that changes Demoted in a child of parent.
func (t *Tracker) ListReports(parent *protocol.BlockHeader) []protocol.SilenceReport {
	committee, chainState := t.config.Committee, &parent.ChainState
	if t.env.Now().Sub(t.changedAt).Abs() < t.repeatInterval/repeatIntervals || !chainState.Demoted.Equal(t.chainState.Demoted) {
		return nil
	}
	reports := slices.DeleteFunc(t.listRecentReports(), func(report protocol.SilenceReport) bool {
		return report.Height > parent.Height || parent.Height-report.Height > protocol.MaxReportAge
	})
	if len(reports) < committee.GetQuorum() || committee.ComputeDemoted(reports, chainState.ConvictedVerifiers).Equal(chainState.Demoted) {
		return nil
	}
	return reports
}
