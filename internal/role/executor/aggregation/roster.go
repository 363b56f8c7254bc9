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
	// Cores are idle while the verifiers are less busy than this on average. Spare verifiers add about a third.
	maxIdleBusyPercent = 50
	// A verifier is slow if its latest check took slowFactor times as long as those of two thirds of the verifiers.
	// The median would make the slower of two kinds of machines slow in every overload.
	slowFactor = 3
	// The first ejection lasts minEjection, and each further one ejectionFactor times as long.
	minEjection, maxEjection, ejectionFactor = 4 * time.Second, 64 * time.Second, 4
)

type verifierRecord struct {
	heartbeat
	// approvedAt is the time of the latest approval.
	approvedAt time.Time
	// reliefEnd is the end of its latest relief: a demotion that lasts until it has worked off its backlog.
	reliefEnd   time.Time
	routes      []protocol.ExecutorRoute
	busyPercent uint8
	checkMs     uint16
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
			// All executors have the same jitter, because a demotion needs f+1 of them.
			GetJitter: func(verifier int) float64 { return float64(verifier) / float64(len(committee.Verifiers)) },
		}),
	}
	for verifier := range r.records {
		report := &protocol.VerifierReport{}
		for _, executor := range scheduling.ShuffleExecutors(verifier, r.executorCount) {
			report.Routes = append(report.Routes, protocol.ExecutorRoute{Executor: executor})
		}
		r.recordReport(now, verifier, report)
		r.records[verifier].dueAt = time.Time{} // The wait for a connection is no delay of a report.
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
	record.recordReport(now, scheduling.GetReportGap(r.interval, report), r.interval)
	record.routes, record.busyPercent, record.checkMs = report.Routes, min(report.BusyPercent, 100), report.CheckMs
}

// eject reports whether it has started an ejection of verifier.
func (r *roster) eject(now time.Time, verifier int) bool {
	isNew := !r.ejections.IsEjected(now, verifier)
	r.ejections.Eject(now, verifier)
	return isNew
}

// assessment is the state of the verifiers at one time. Its sets are read-only.
type assessment struct {
	// failed holds the silent, the ejected and the faulty verifiers. relieved holds none of them.
	silent, failed, relieved bitmap.Bitmap
	// progressing holds the verifiers that approved a chunk within stallIntervals, and are not slow.
	slow, progressing bitmap.Bitmap
	// demotableCount is the number of further verifiers that could be demoted while cores stay idle. It is
	// negative if none are idle.
	demotableCount int
}

// assess finds nobody silent while most verifiers are, because the cause is then probably this executor.
func (r *roster) assess(now time.Time, demoted bitmap.Bitmap) (a assessment) {
	var busyPercents, checksMs []int
	for verifier, record := range r.records {
		switch {
		case now.After(record.silentAt):
			a.silent.Set(verifier)
		case r.ejections.IsEjected(now, verifier) || r.faulty.Has(verifier):
			a.failed.Set(verifier)
		case now.Before(record.reliefEnd):
			a.relieved.Set(verifier)
		case !demoted.Has(verifier):
			busyPercents = append(busyPercents, int(record.busyPercent))
			checksMs = append(checksMs, int(record.checkMs))
		}
	}
	if 2*a.silent.Count() > len(r.records) {
		a.silent = nil
	}
	a.failed = a.failed.Union(a.silent)
	meanPercent := computeTrimmedMean(busyPercents)
	a.demotableCount = countAffordable(len(r.records), demoted.Count(), meanPercent) - a.failed.Count()
	maxCheckMs := slowFactor * findQuantile(checksMs, 2.0/3)
	for verifier, record := range r.records {
		if int(record.checkMs) > maxCheckMs {
			a.slow.Set(verifier)
		} else if now.Sub(record.approvedAt) < stallIntervals*r.interval {
			a.progressing.Set(verifier)
		}
	}
	return a
}

// findQuantile sorts values, and returns 0 if there are none. fraction is below 1.
func findQuantile(values []int, fraction float64) int {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(fraction*float64(len(values)-1))]
}

// computeTrimmedMean sorts values, and returns the mean of their middle third, or 0. A faulty third cannot decide it.
// Unlike the median, it does not jump to the faster of two kinds of machines once some slow ones are demoted.
func computeTrimmedMean(values []int) int {
	slices.Sort(values)
	middle, sum := values[len(values)/3:len(values)-len(values)/3], 0
	for _, value := range middle {
		sum += value
	}
	return sum / max(len(middle), 1)
}

// countAffordable returns the number of demoted verifiers with which the average one would just have idle cores,
// if it has busyPercent while demotedCount are demoted. Its load grows with the inverse square of the active
// verifiers, because fewer of them share larger samples.
func countAffordable(verifierCount, demotedCount, busyPercent int) int {
	activeCount := float64(verifierCount-demotedCount) * math.Sqrt(float64(busyPercent)/maxIdleBusyPercent)
	return min(verifierCount-int(math.Ceil(activeCount)), peer.ComputeFaultBound(verifierCount))
}

// relieve starts the relief of the slow verifiers of lags, and of the latest others until maxCount of those are
// relieved. It returns all that are. A relief lasts as long as the lag, and is renewed unless the verifier makes
// progress. Checks that were drawn before it had ended on the chain start no further one.
func (r *roster) relieve(now time.Time, a assessment, lags []lag, maxCount int) bitmap.Bitmap {
	relieved := a.relieved.Clone()
	slices.SortStableFunc(lags, func(x, y lag) int { return x.dueAt.Compare(y.dueAt) })
	for _, late := range lags {
		record := &r.records[late.verifier]
		isNew := !a.failed.Has(late.verifier) && late.dueAt.Sub(record.reliefEnd) > r.interval
		isRenewed := a.relieved.Has(late.verifier) && !a.progressing.Has(late.verifier)
		if isRenewed {
			record.reliefEnd = now.Add(max(now.Sub(late.dueAt), record.reliefEnd.Sub(now)))
		} else if isNew && (a.slow.Has(late.verifier) || relieved.Without(a.slow).Count() < maxCount) {
			record.reliefEnd = now.Add(now.Sub(late.dueAt))
			relieved.Set(late.verifier)
		}
	}
	return relieved
}

// selectFlagged returns at most f verifiers: the few with the longest relief, the silent, the otherwise failed by the
// remaining time of their ejection, and the other relieved. The first few displace failed verifiers, for which
// executors hedge at the draw. Without any relief, the slowest machine would bound the rate while f have failed.
func (r *roster) selectFlagged(now time.Time, a assessment) bitmap.Bitmap {
	ejected := slices.Collect(a.failed.Without(a.silent).All())
	r.ejections.Rank(now, ejected)
	slices.Reverse(ejected)
	relieved := slices.SortedStableFunc(a.relieved.All(), func(x, y int) int {
		return r.records[y].reliefEnd.Compare(r.records[x].reliefEnd)
	})
	firstCount := min(len(relieved), r.countBacklogShare())
	flagged := slices.Concat(relieved[:firstCount], slices.Collect(a.silent.All()), ejected, relieved[firstCount:])
	return bitmap.New(flagged[:min(len(flagged), peer.ComputeFaultBound(len(r.records)))]...)
}
