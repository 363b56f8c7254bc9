package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/storage"
)

const (
	// The miss score is a moving average with missWeight. Two misses in a row, or one in every three
	// requests, reach silentScore. A silent verifier needs 2 to 4 answers to fall to responsiveScore.
	missWeight      = 0.3
	silentScore     = 0.45
	responsiveScore = 0.25

	// suspectAbsenceCount is the number of consecutive absences from approved results at which a
	// verifier is suspected. A slow verifier is absent only if its chunk is among the last to pass.
	suspectAbsenceCount = 3

	// maxExcusedAbsences is the number of consecutive absences up to which a miss that delayed no chunk
	// is excused. A slow verifier skips the chunks that pass without it, but approves others.
	maxExcusedAbsences = 12

	reportInterval = time.Second
	reportLifetime = 5 * time.Second

	minProbeInterval = time.Second
	maxProbeInterval = 16 * time.Second
	// maxResultProbes bounds the probes of one aggregation.
	maxResultProbes = 64
)

// verifierRecord is this node's view of one verifier.
type verifierRecord struct {
	missScore float64
	// absenceCount is the number of consecutive first samples in which the verifier did not approve.
	absenceCount int
	// silentSince is zero unless the verifier counts as silent.
	silentSince time.Time
	probeAt     time.Time
	// probeCount is the number of probes since the last answer.
	probeCount int
}

type receivedReport struct {
	report     protocol.SilenceReport
	receivedAt time.Time
}

// silenceTracker scores the verifiers and exchanges silence reports.
type silenceTracker struct {
	sealer    *Sealer
	verifiers []verifierRecord
	// demoted is the Demoted of the tip.
	demoted bitmap.Bitmap
	// reports holds the latest report of each consensus node, by index.
	reports []receivedReport
	// reportAt and proposeAt are the earliest times of the next report and the next change.
	reportAt, proposeAt time.Time
}

func newSilenceTracker(s *Sealer) *silenceTracker {
	t := &silenceTracker{
		sealer: s, verifiers: make([]verifierRecord, len(s.committee.Verifiers)), reports: make([]receivedReport, len(s.committee.Consensus)),
	}
	t.adoptDemoted(s.tip.Standing.Demoted)
	node.Handle(s.env, t.handleNotice, peer.Consensus)
	return t
}

func (t *silenceTracker) isSilent(verifier int) bool {
	return !t.verifiers[verifier].silentSince.IsZero()
}

// isExcluded reports whether an aggregator should not count on an approval of verifier.
func (t *silenceTracker) isExcluded(verifier int) bool {
	return t.verifiers[verifier].absenceCount > 0 && t.isSilent(verifier) || t.sealer.faulty[peer.ID{Role: peer.Verifier, Index: verifier}]
}

// isSuspected reports whether verifier is excluded, or absent from recent results. It may only be busy.
func (t *silenceTracker) isSuspected(verifier int) bool {
	return t.verifiers[verifier].absenceCount >= suspectAbsenceCount || t.isExcluded(verifier)
}

// isExcusable reports whether verifier has recently contributed to an approved result.
func (t *silenceTracker) isExcusable(verifier int) bool {
	return t.verifiers[verifier].absenceCount < maxExcusedAbsences && !t.isSilent(verifier)
}

// recordApprovers counts the absences in a verified approved result. A node sees every height this
// way, but aggregates only a few. Absences alone demote nobody, because they ignore late approvals
// and a faulty aggregator can cause them.
func (t *silenceTracker) recordApprovers(approved *protocol.ApprovedResult, late bitmap.Bitmap) {
	if len(approved.Approvals) == 0 {
		return
	}
	assignment := t.sealer.committee.AssignVerifiers(&approved.Result.Header, approved.Draw)
	for chunkIndex, approval := range approved.Approvals {
		for _, verifier := range assignment.GetSample(chunkIndex, 0) {
			if t.verifiers[verifier].absenceCount++; late.Has(verifier) {
				t.verifiers[verifier].absenceCount = 0
			}
		}
		for verifier := range approval.Signers.All() {
			t.verifiers[verifier].absenceCount = 0
		}
	}
}

// recordOutcome scores an approval that this node awaited. One miss confirms a suspicion.
func (t *silenceTracker) recordOutcome(verifier int, answered bool) {
	record := &t.verifiers[verifier]
	record.missScore *= 1 - missWeight
	if answered {
		record.probeAt, record.probeCount = time.Time{}, 0
		if t.demoted.Has(verifier) {
			record.absenceCount = 0
		}
	} else {
		record.missScore += missWeight
		if t.isSuspected(verifier) {
			record.missScore = max(record.missScore, silentScore)
		}
	}
	if record.missScore <= responsiveScore {
		record.silentSince = time.Time{}
	} else if record.missScore >= silentScore && record.silentSince.IsZero() {
		record.silentSince = t.sealer.env.Now()
	}
}

// takeDueProbes returns the silent verifiers of demoted whose backoff has elapsed, and restarts it.
func (t *silenceTracker) takeDueProbes(demoted bitmap.Bitmap) []int {
	now := t.sealer.env.Now()
	var due []int
	for verifier := range demoted.All() {
		if verifier < len(t.verifiers) && t.isSilent(verifier) && !now.Before(t.verifiers[verifier].probeAt) &&
			!t.sealer.tip.Standing.ConvictedVerifiers.Has(verifier) {
			due = append(due, verifier)
		}
	}
	slices.SortStableFunc(due, func(a, b int) int { return t.verifiers[a].probeAt.Compare(t.verifiers[b].probeAt) })
	due = due[:min(len(due), maxResultProbes)]
	for _, verifier := range due {
		record := &t.verifiers[verifier]
		record.probeAt = now.Add(computeBackoff(minProbeInterval, record.probeCount, maxProbeInterval))
		record.probeCount++
	}
	return due
}

// adoptDemoted counts each newly demoted verifier as silent, so that only answers readmit it.
func (t *silenceTracker) adoptDemoted(demoted bitmap.Bitmap) {
	for verifier := range demoted.All() {
		if record := &t.verifiers[verifier]; !t.demoted.Has(verifier) && record.silentSince.IsZero() {
			record.missScore, record.silentSince = silentScore, t.sealer.env.Now()
		}
	}
	t.demoted = demoted
}

func (t *silenceTracker) handleFinalized(block *protocol.Block) {
	if len(block.Payload.SilenceReports) > 0 {
		t.adoptDemoted(block.Header.Standing.Demoted)
		clear(t.reports)
		t.proposeAt = t.sealer.env.Now().Add(reportInterval)
	}
}

// listSilent returns at most f verifiers: the convicted, then the most recently silent.
func (t *silenceTracker) listSilent() bitmap.Bitmap {
	convicted := t.sealer.tip.Standing.ConvictedVerifiers
	var silent []int
	for verifier := range t.verifiers {
		if t.isSilent(verifier) && !convicted.Has(verifier) {
			silent = append(silent, verifier)
		}
	}
	t.sealer.metrics.silentVerifiers.Set(float64(len(silent)))
	slices.SortStableFunc(silent, func(a, b int) int { return t.verifiers[b].silentSince.Compare(t.verifiers[a].silentSince) })
	silent = append(slices.Collect(convicted.All()), silent...)
	var set bitmap.Bitmap
	for _, verifier := range silent[:min(len(silent), t.sealer.committee.GetFaultBound(peer.Verifier))] {
		set.Set(verifier)
	}
	return set
}

// broadcastReport reports if this node disagrees with the demoted set, or if f+1 others do and need
// its report for their quorum.
func (t *silenceTracker) broadcastReport() {
	s, now := t.sealer, t.sealer.env.Now()
	if !s.started || now.Before(t.reportAt) {
		return
	}
	t.reportAt = now.Add(reportInterval / 4)
	disagreeing := slices.DeleteFunc(t.listRecentReports(), func(report protocol.SilenceReport) bool { return report.Silent.Equal(t.demoted) })
	notice := &silenceNotice{Report: protocol.SilenceReport{Height: s.tip.Height, Silent: t.listSilent()}}
	if notice.Report.Silent.Equal(t.demoted) && len(disagreeing) <= s.committee.GetFaultBound(peer.Consensus) {
		return
	}
	t.reportAt = now.Add(reportInterval)
	signature := s.config.Identity.NodeKey.Sign(s.committee.MakeSilenceStatement(&notice.Report))
	notice.Report.Signer = protocol.NodeSignature{Index: s.env.Self().Index, Signature: signature}
	s.env.Persist(s.store, makeBatch(storage.MakeKey(tableReport), notice), func() {
		s.env.Send(notice, s.peers...)
		t.handleNotice(s.env.Self(), notice)
	})
}

func (t *silenceTracker) handleNotice(sender peer.ID, notice *silenceNotice) {
	s, report, now := t.sealer, &notice.Report, t.sealer.env.Now()
	if s.faulty[sender] || report.Signer.Index != sender.Index || now.Sub(t.reports[sender.Index].receivedAt) < reportInterval/4 {
		return
	}
	if !s.committee.VerifyNodeSignature(sender, s.committee.MakeSilenceStatement(report), report.Signer.Signature) {
		s.markFaulty(sender, "invalid silence report")
		return
	}
	t.reports[sender.Index] = receivedReport{report: *report, receivedAt: now}
}

// listRecentReports returns the reports within reportLifetime, in ascending order of signer.
func (t *silenceTracker) listRecentReports() []protocol.SilenceReport {
	oldest := t.sealer.env.Now().Add(-reportLifetime)
	var reports []protocol.SilenceReport
	for _, received := range t.reports {
		if received.receivedAt.After(oldest) {
			reports = append(reports, received.report)
		}
	}
	return reports
}

func (t *silenceTracker) listReports(parent *protocol.BlockHeader) []protocol.SilenceReport {
	committee, standing := t.sealer.committee, &parent.Standing
	if t.sealer.env.Now().Before(t.proposeAt) || !standing.Demoted.Equal(t.demoted) {
		return nil
	}
	reports := slices.DeleteFunc(t.listRecentReports(), func(report protocol.SilenceReport) bool {
		return report.Height > parent.Height || parent.Height-report.Height > protocol.MaxReportAge
	})
	if len(reports) < committee.GetQuorum() || committee.ComputeDemoted(reports, standing.ConvictedVerifiers).Equal(standing.Demoted) {
		return nil
	}
	return reports
}
