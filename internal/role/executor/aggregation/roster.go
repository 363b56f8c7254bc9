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
	// Cores are idle while the verifiers are less busy than maxIdleBusyPercent on average, because spare verifiers add
	// about a third. From minSharedBusyPercent on, their checks must also have been short for idleIntervals report
	// intervals, because verifiers that share cores saturate them long before each is busy.
	maxIdleBusyPercent, minSharedBusyPercent, idleIntervals = 50, 10, 5
	// The others can take the load of a verifier if they would then be less busy than maxBusyPercent on average.
	maxBusyPercent = 80
	// A backlog of up to maxBacklogIntervals report intervals falls at most maxDrainRate times as fast as time passes.
	// A verifier could otherwise delay its misses with a claim that it withdraws before its weight falls.
	maxBacklogIntervals, maxDrainRate = 20, 2
	// The lowest weights may displace 1/reserveDivisor of the verifiers from the f that a block can demote.
	reserveDivisor = 48
	// The first ejection lasts minEjection, and each further one ejectionFactor times as long.
	minEjection, maxEjection, ejectionFactor = 4 * time.Second, 64 * time.Second, 4
)

type verifierRecord struct {
	heartbeat
	speed
	// approvedAt is the time of the latest approval, and the other fields are from the latest report.
	approvedAt     time.Time
	reportedAt     time.Time
	routes         []protocol.ExecutorRoute
	busyPercent    uint8
	check, backlog time.Duration
}

// roster is what one executor knows about all verifiers. It has no clock.
type roster struct {
	interval      time.Duration
	executorCount int
	records       []verifierRecord
	ejections     *selector.Selector[int]
	// faulty holds the verifiers that sent an invalid signature.
	faulty bitmap.Bitmap
	// saturatedAt is the last time at which the typical check showed a lack of cores.
	saturatedAt time.Time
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
	record.routes, record.busyPercent = report.Routes, min(report.BusyPercent, 100)
	record.check = time.Duration(report.CheckMs) * time.Millisecond
	drained := maxDrainRate * min(now.Sub(record.reportedAt), maxBacklogIntervals*r.interval)
	remaining := min(record.backlog, maxBacklogIntervals*r.interval) - drained
	record.backlog, record.reportedAt = max(time.Duration(report.BacklogMs)*time.Millisecond, remaining), now
}

// eject reports whether it has started an ejection of verifier.
func (r *roster) eject(now time.Time, verifier int) bool {
	isNew := !r.ejections.IsEjected(now, verifier)
	r.ejections.Eject(now, verifier)
	return isNew
}

// assessment is the state of the verifiers at one time. It is read-only.
type assessment struct {
	// failed holds the silent, the ejected and the faulty verifiers.
	silent, failed bitmap.Bitmap
	reference      reference
	// weights is 0 for the failed verifiers, and positive for all others.
	weights []int
	// restingCount is the mean number of the others that rest in a block.
	restingCount int
	// demotableCount is the number of further verifiers that could be demoted while cores stay idle. It is
	// negative if none are idle.
	demotableCount int
	// ejectableCount is the number of further verifiers whose load the others could take at all, or negative.
	ejectableCount int
}

// assess finds nobody silent while most verifiers are, because the cause is then probably this executor.
func (r *roster) assess(now time.Time, demoted bitmap.Bitmap) (a assessment) {
	var busyPercents []int
	var checks, backlogs []time.Duration
	for verifier := range r.records {
		switch record := &r.records[verifier]; {
		case now.After(record.silentAt):
			a.silent.Set(verifier)
		case r.ejections.IsEjected(now, verifier) || r.faulty.Has(verifier):
			a.failed.Set(verifier)
		default:
			busyPercents, backlogs = append(busyPercents, int(record.busyPercent)), append(backlogs, record.backlog)
			if record.check > 0 {
				checks = append(checks, record.check)
			}
		}
	}
	if 2*a.silent.Count() > len(r.records) {
		a.silent = nil
	}
	a.failed = a.failed.Union(a.silent)
	a.reference = reference{r.interval, computeTrimmedMean(checks), computeTrimmedMean(backlogs)}
	a.weights = make([]int, len(r.records))
	for verifier := range r.records {
		if record := &r.records[verifier]; !a.failed.Has(verifier) {
			a.weights[verifier] = a.reference.computeWeight(record.getSlowdown(now), record.check, record.backlog)
			a.restingCount += protocol.FullWeight - a.weights[verifier]
		}
	}
	a.restingCount /= protocol.FullWeight
	busyPercent := computeTrimmedMean(busyPercents)
	count, absentCount := len(r.records), a.failed.Count()+a.restingCount
	idleCount := countAffordable(count, demoted.Count(), busyPercent, maxIdleBusyPercent)
	a.demotableCount = min(idleCount, peer.ComputeFaultBound(count)) - absentCount
	a.ejectableCount = countAffordable(count, demoted.Count(), busyPercent, maxBusyPercent) - absentCount
	if busyPercent >= minSharedBusyPercent && !a.reference.isShort() {
		r.saturatedAt = now
	}
	if now.Sub(r.saturatedAt) < idleIntervals*r.interval {
		a.demotableCount, a.ejectableCount = -1, -1
	}
	return a
}

// computeTrimmedMean sorts values, and returns the mean of their middle third, or 0. A faulty third cannot decide it.
// Unlike the median, it does not jump between two kinds of machines.
func computeTrimmedMean[T int | time.Duration](values []T) (sum T) {
	slices.Sort(values)
	middle := values[len(values)/3 : len(values)-len(values)/3]
	for _, value := range middle {
		sum += value
	}
	return sum / T(max(len(middle), 1))
}

// countAffordable returns the number of demoted verifiers with which the average one would just reach limitPercent,
// if it has busyPercent while demotedCount are demoted. Its load grows with the inverse square of the active
// verifiers, because fewer of them share larger samples.
func countAffordable(verifierCount, demotedCount, busyPercent, limitPercent int) int {
	activeCount := float64(verifierCount-demotedCount) * math.Sqrt(float64(busyPercent)/float64(limitPercent))
	return verifierCount - int(math.Ceil(activeCount))
}

// selectWeights returns the weights to report. At most f are 0: those of the silent verifiers, and then of the
// otherwise failed by the remaining time of their ejection. A few of the f are reserved for resting, or the slowest
// machine would bound the rate while f have failed. Executors hedge at the draw for the failed verifiers beyond that.
func (r *roster) selectWeights(now time.Time, a assessment) []int {
	ejected := slices.Collect(a.failed.Without(a.silent).All())
	r.ejections.Rank(now, ejected)
	slices.Reverse(ejected)
	failed, weights := slices.Concat(slices.Collect(a.silent.All()), ejected), slices.Clone(a.weights)
	maxCount := peer.ComputeFaultBound(len(r.records)) - min(a.restingCount, len(r.records)/reserveDivisor)
	for _, verifier := range failed[min(len(failed), maxCount):] {
		weights[verifier] = protocol.FullWeight
	}
	return weights
}
