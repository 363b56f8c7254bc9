package aggregation

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/selector"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A verifier is silent once its next report is overdue by silenceMarginPercent of the announced gap.
	silenceMarginPercent = 80
	// Cores are idle while the median verifier is less busy than this. Spare verifiers add about a third.
	maxIdleBusyPercent = 60
	// The first ejection lasts minEjection, and each further one ejectionFactor times as long.
	minEjection, maxEjection, ejectionFactor = 4 * time.Second, 64 * time.Second, 4
)

type verifierRecord struct {
	// The verifier is silent after silentAt. reportedAt and approvedAt time its latest report and approval.
	silentAt, reportedAt, approvedAt time.Time
	// reliefEnd is the end of its latest relief: a demotion that lasts until it has worked off its backlog.
	reliefEnd   time.Time
	routes      []protocol.ExecutorRoute
	busyPercent uint8
}

// roster is what one executor knows about all verifiers. It has no clock.
type roster struct {
	interval      time.Duration
	executorCount int
	records       []verifierRecord
	ejections     *selector.Selector[int]
	// faulty holds the verifiers that sent an invalid signature.
	faulty bitmap.Bitmap
}

func newRoster(committee *protocol.Committee, now time.Time) *roster {
	r := &roster{
		interval:      scheduling.GetReportInterval(committee),
		executorCount: len(committee.Executors),
		records:       make([]verifierRecord, len(committee.Verifiers)),
		ejections: selector.New(selector.Config[int]{
			MinEjection: minEjection, MaxEjection: maxEjection, EjectionFactor: ejectionFactor,
		}),
	}
	for verifier := range r.records {
		report := &protocol.VerifierReport{}
		for _, executor := range scheduling.ShuffleExecutors(verifier, r.executorCount) {
			report.Routes = append(report.Routes, protocol.ExecutorRoute{Executor: executor})
		}
		r.recordReport(now, verifier, report)
	}
	return r
}

// recordReport ignores a report unless it has a route for each executor.
func (r *roster) recordReport(now time.Time, verifier int, report *protocol.VerifierReport) {
	isUnknown := func(route protocol.ExecutorRoute) bool { return route.Executor >= r.executorCount }
	if len(report.Routes) != r.executorCount || slices.ContainsFunc(report.Routes, isUnknown) {
		return
	}
	record := &r.records[verifier]
	record.reportedAt = now
	record.silentAt = now.Add(scheduling.GetReportGap(r.interval, report) * (100 + silenceMarginPercent) / 100)
	record.routes, record.busyPercent = report.Routes, report.BusyPercent
}

// isProgressing reports whether verifier has approved a chunk in the last timeout.
func (r *roster) isProgressing(now time.Time, verifier int, timeout time.Duration) bool {
	return now.Sub(r.records[verifier].approvedAt) < timeout
}

// eject reports whether it has started an ejection of verifier, whose check has been due for timeout. One that has
// reported in that time but approves nothing skips the shortest, because no failure of a machine explains that.
func (r *roster) eject(now time.Time, verifier int, timeout time.Duration) bool {
	isNew, least := !r.ejections.IsEjected(now, verifier), minEjection
	if now.Sub(r.records[verifier].reportedAt) < timeout && !r.isProgressing(now, verifier, r.interval) {
		least *= ejectionFactor
	}
	r.ejections.EjectAtLeast(now, verifier, least)
	return isNew
}

// assessment is the state of the verifiers at one time. Its sets are read-only.
type assessment struct {
	// failed holds the silent, the ejected and the faulty verifiers. relieved holds none of them.
	silent, failed, relieved bitmap.Bitmap
	// demotableCount is the number of further verifiers that could be demoted while cores stay idle. It is
	// negative if none are idle.
	demotableCount int
}

func (a assessment) hasIdleCores() bool { return a.demotableCount >= 0 }

// assess finds nobody silent while most verifiers are, because the cause is then probably this executor.
func (r *roster) assess(now time.Time, demoted bitmap.Bitmap) (a assessment) {
	busyPercents := make([]uint8, 0, len(r.records))
	for verifier, record := range r.records {
		switch {
		case now.After(record.silentAt):
			a.silent.Set(verifier)
		case r.ejections.IsEjected(now, verifier) || r.faulty.Has(verifier):
			a.failed.Set(verifier)
		case now.Before(record.reliefEnd):
			a.relieved.Set(verifier)
		case !demoted.Has(verifier):
			busyPercents = append(busyPercents, record.busyPercent)
		}
	}
	if 2*a.silent.Count() > len(r.records) {
		a.silent = nil
	}
	a.failed = a.failed.Union(a.silent)
	slices.Sort(busyPercents)
	medianPercent := 0
	if len(busyPercents) > 0 {
		medianPercent = int(busyPercents[len(busyPercents)/2])
	}
	a.demotableCount = countAffordable(len(r.records), demoted.Count(), medianPercent) - a.failed.Count()
	return a
}

// countAffordable returns the number of demoted verifiers with which the median one would just have idle cores,
// if it has busyPercent while demotedCount are demoted. Its load grows with the inverse square of the active
// verifiers, because fewer of them share larger samples.
func countAffordable(verifierCount, demotedCount, busyPercent int) int {
	activeCount := float64(verifierCount-demotedCount) * math.Sqrt(float64(busyPercent)/maxIdleBusyPercent)
	return min(verifierCount-int(math.Ceil(activeCount)), peer.ComputeFaultBound(verifierCount))
}

// relieve starts the relief of the latest of lags, until maxCount verifiers are relieved, and returns those. A
// relief lasts as long as the lag. Checks that were drawn before it had ended on the chain start no further one.
func (r *roster) relieve(now time.Time, a assessment, lags []lag, maxCount int) bitmap.Bitmap {
	relieved := a.relieved.Clone()
	slices.SortStableFunc(lags, func(x, y lag) int { return x.dueAt.Compare(y.dueAt) })
	for _, late := range lags {
		record := &r.records[late.verifier]
		if relieved.Count() < maxCount && !a.failed.Has(late.verifier) && late.dueAt.Sub(record.reliefEnd) > r.interval {
			record.reliefEnd = now.Add(now.Sub(late.dueAt))
			relieved.Set(late.verifier)
		}
	}
	return relieved
}

// selectReplaced returns the verifiers on which no chunk should count: the silent, and the failed and the late unless
// they make progress. With isAffordable, progress does not matter.
func (r *roster) selectReplaced(now time.Time, a assessment, late bitmap.Bitmap, isAffordable bool) bitmap.Bitmap {
	replaced := a.silent.Clone()
	for verifier := range a.failed.Union(late).All() {
		if isAffordable || !r.isProgressing(now, verifier, r.interval) {
			replaced.Set(verifier)
		}
	}
	return replaced
}

// selectFlagged returns at most f verifiers: the silent, then the otherwise failed by the remaining time of their
// ejection, then the relieved.
func (r *roster) selectFlagged(now time.Time, a assessment) bitmap.Bitmap {
	ejected := slices.Collect(a.failed.Without(a.silent).All())
	r.ejections.Rank(now, ejected)
	slices.Reverse(ejected)
	flagged := slices.Concat(slices.Collect(a.silent.All()), ejected, slices.Collect(a.relieved.All()))
	return bitmap.New(flagged[:min(len(flagged), peer.ComputeFaultBound(len(r.records)))]...)
}
