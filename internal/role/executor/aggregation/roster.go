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
	// A backlog of up to maxBacklogIntervals report intervals falls at most maxDrainRate times as fast as time passes.
	// The delay of a late check would otherwise end with the next report of a verifier that claims none.
	maxBacklogIntervals, maxDrainRate = 20, 2
	// The load follows the median check of about delayResultCount results.
	delayResultCount = 4
	// The lowest weights may displace 1/reserveDivisor of the verifiers from the f that a block can demote.
	reserveDivisor = 48
	// The first ejection lasts minEjection, and each further one ejectionFactor times as long.
	minEjection, maxEjection, ejectionFactor = 4 * time.Second, 64 * time.Second, 4
)

type verifierRecord struct {
	heartbeat
	speed
	progress
	// suspendedUntil is shortly after the verifier has answered all checks that it missed because of earlier ones.
	suspendedUntil time.Time
	// isOnProbation holds from an ejection until the first approval after it without a long backlog.
	isOnProbation bool
	// The other fields are from the latest report.
	reportedAt     time.Time
	routes         []protocol.ExecutorRoute
	busyPercent    uint8
	check, backlog time.Duration
}

// progress is the latest approval of a verifier.
type progress struct {
	height     uint64
	approvedAt time.Time
}

// getProgressTime returns the time of the approval if its check may have delayed one at height, and otherwise zero.
func (p progress) getProgressTime(height uint64) time.Time {
	if p.height > height {
		return time.Time{}
	}
	return p.approvedAt
}

// roster is what one executor knows about all verifiers. It has no clock.
type roster struct {
	interval      time.Duration
	executorCount int
	records       []verifierRecord
	ejections     *selector.Selector[int]
	// faulty holds the verifiers that sent an invalid signature.
	faulty bitmap.Bitmap
	// medianDelay averages the median checks of the latest results.
	medianDelay time.Duration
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

// recordApproval notes that verifier has approved a check at height.
func (r *roster) recordApproval(now time.Time, verifier int, height uint64, typical reference) {
	record := &r.records[verifier]
	record.progress = progress{height, now}
	record.addSample(now, record.check, typical)
	record.isOnProbation = record.isOnProbation && (r.ejections.IsEjected(now, verifier) || record.backlog > r.interval)
}

func (r *roster) addMedianDelay(delay time.Duration) {
	r.medianDelay += (delay - r.medianDelay) / delayResultCount
}

// eject reports whether it has started an ejection of verifier.
func (r *roster) eject(now time.Time, verifier int) bool {
	isNew := !r.ejections.IsEjected(now, verifier)
	r.ejections.Eject(now, verifier)
	r.records[verifier].isOnProbation = true
	return isNew
}

// assessment is the state of the verifiers at one time. It is read-only.
type assessment struct {
	// failed holds the silent, the suspended, the ejected and the faulty verifiers.
	silent, failed bitmap.Bitmap
	// onProbation holds the others that are on probation. They get checks, but no chunk counts on them.
	onProbation bitmap.Bitmap
	reference   reference
	// weights is 0 for the failed verifiers, and positive for all others.
	weights []int
	// restingCount is the mean number of the others that rest in a block.
	restingCount int
	// slow holds the verifiers of a positive weight up to maxSlowWeight, whose checks will probably be late.
	slow bitmap.Bitmap
}

// assess finds nobody silent while most verifiers are, because the cause is then probably this executor.
func (r *roster) assess(now time.Time, demoted bitmap.Bitmap) (a assessment) {
	var busyPercents []int
	var checks, backlogs []time.Duration
	for verifier := range r.records {
		switch record := &r.records[verifier]; {
		case now.After(record.silentAt):
			a.silent.Set(verifier)
		case r.ejections.IsEjected(now, verifier) || r.faulty.Has(verifier) || now.Before(record.suspendedUntil):
			a.failed.Set(verifier)
		default:
			busyPercents, backlogs = append(busyPercents, int(record.busyPercent)), append(backlogs, record.backlog)
			if record.isOnProbation {
				a.onProbation.Set(verifier)
			}
			if record.check > 0 {
				checks = append(checks, record.check)
			}
		}
	}
	if 2*a.silent.Count() > len(r.records) {
		a.silent = nil
	}
	a.failed = a.failed.Union(a.silent)
	load := r.computeLoad(computeTrimmedMean(busyPercents), len(r.records)-demoted.Count(), len(r.records)-a.failed.Count())
	a.reference = reference{r.interval, computeTrimmedMean(checks), computeTrimmedMean(backlogs), r.medianDelay, load}
	a.weights = make([]int, len(r.records))
	for verifier := range r.records {
		if record := &r.records[verifier]; !a.failed.Has(verifier) {
			a.weights[verifier] = a.reference.computeWeight(record.getSlowdown(now), record.backlog)
			if record.isOnProbation { // Each of its checks costs a hedge.
				a.weights[verifier] = min(a.weights[verifier], max(int(protocol.FullWeight*computeHeadroom(load)), 1))
			}
			if a.weights[verifier] <= maxSlowWeight {
				a.slow.Set(verifier)
			}
			a.restingCount += protocol.FullWeight - a.weights[verifier]
		}
	}
	a.restingCount /= protocol.FullWeight
	return a
}

// computeLoad returns the load that follows from the busyPercent of activeCount verifiers if at most workingCount remain.
// It grows with the inverse square of that count, because fewer verifiers share larger samples.
//
// Shared cores and the suppliers saturate long before each verifier is busy. That delays the median check, so the load
// is at least a geometric mean of the busy share and, with twice its weight, that delay in half report intervals.
func (r *roster) computeLoad(busyPercent, activeCount, workingCount int) float64 {
	busyShare, delayShare := float64(busyPercent)/100, 2*float64(r.medianDelay)/float64(r.interval)
	growth := max(float64(activeCount)/float64(max(workingCount, 1)), 1)
	return min(max(busyShare, math.Cbrt(busyShare*delayShare*delayShare))*growth*growth, 1)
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
