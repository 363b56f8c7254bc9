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
	// A report is overdue after overduePercent of its announced gap, and its verifier silent silenceMargins margins later.
	// A backlog delays both, to at most maxOverdueIntervals report intervals.
	overduePercent, silenceMargins, maxOverdueIntervals = 180, 5, 5
	// Overdue verifiers are silent at once if they are over 1/outageDivisor of all.
	outageDivisor = 8
	// As many idle ones are ejected, and so is each further one for attackIntervals report intervals.
	attackIntervals = 5
	// The load follows the median check of about delayResultCount results.
	delayResultCount = 4
	// The lowest weights may displace 1/reserveDivisor of the verifiers from the f that a block can demote.
	reserveDivisor = 48
	// A late check ejects a verifier whose slowdown exceeds maxLateSlowdown.
	maxLateSlowdown = 2.5
	// The first ejection lasts minEjection, and each further one ejectionFactor times as long.
	minEjection, maxEjection, ejectionFactor = time.Second, 64 * time.Second, 4
)

type verifierRecord struct {
	speed
	progress
	// lateness and idleTime are the longest delay and idleTime of the verifier's late checks at the last review.
	lateness, idleTime time.Duration
	// workTime sums the reported durations of its approved checks.
	workTime time.Duration
	// isOnProbation lasts from an ejection until the next approval in time. No chunk counts on the verifier meanwhile.
	isOnProbation bool
	// The other fields are from the latest report. outageOverdueAt allows only the slack of the shortest gap.
	outageOverdueAt, overdueAt, silentAt time.Time
	routes                               []protocol.ExecutorRoute
	busyPercent                          uint8
	check, backlog                       time.Duration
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

// hasSkipped reports whether the latest approved check is above height, and began after dueAt. A verifier runs the lowest
// height first, so it then lacks a check at height that was due, or does not count it as needed.
func (r *verifierRecord) hasSkipped(height uint64, dueAt time.Time) bool {
	return r.height > height && r.approvedAt.Add(-r.check).After(dueAt)
}

// roster is what one executor knows about all verifiers. It has no clock.
type roster struct {
	sampling      protocol.SamplingRules
	interval      time.Duration
	executorCount int
	records       []verifierRecord
	ejections     *selector.Selector[int]
	onEject       func()
	// faulty holds the verifiers that sent an invalid signature, and idle those of the last review.
	faulty, idle bitmap.Bitmap
	// medianDelay averages the median checks of the latest results.
	medianDelay time.Duration
	// Until outageUntil, an overdue verifier is silent. Until attackUntil, an idle one is ejected.
	outageUntil, attackUntil time.Time
}

func newRoster(committee *protocol.Committee, now time.Time, onEject func()) *roster {
	r := &roster{
		sampling:      committee.Sampling(),
		interval:      scheduling.GetReportInterval(committee),
		onEject:       onEject,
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
	gap, minGap := scheduling.GetReportGap(r.interval, report), scheduling.GetReportGap(r.interval, &protocol.VerifierReport{IsFrequent: true})
	// Behind a backlog, a later detection costs little, and a wrong one much.
	minTimeout := min(2*r.medianDelay, maxOverdueIntervals*r.interval)
	record.overdueAt = now.Add(max(gap*overduePercent/100, minTimeout))
	record.outageOverdueAt = now.Add(max(gap-minGap+minGap*overduePercent/100, minTimeout))
	record.silentAt = record.overdueAt.Add(silenceMargins * r.interval / marginDivisor)
	record.routes, record.busyPercent = report.Routes, min(report.BusyPercent, 100)
	record.check, record.backlog = time.Duration(report.CheckMs)*time.Millisecond, time.Duration(report.BacklogMs)*time.Millisecond
}

// recordApproval notes that verifier has approved a check at height, which isMissed if it was given up before. A check that is
// late without a backlog counts as a slow one, whatever the verifier reports.
func (r *roster) recordApproval(now time.Time, verifier int, height uint64, isMissed bool, typical reference) {
	record := &r.records[verifier]
	record.progress, record.workTime = progress{height, now}, record.workTime+record.check
	allowance := 2*typical.delay + r.interval/marginDivisor
	// A steady sequence of late approvals defers every miss, so a check that is as late as a missed one counts too.
	if !isMissed && record.lateness < allowance+pullMargins*r.interval/marginDivisor {
		record.isOnProbation = false
	}
	// While most checks wait longer than they run, the cause of an idle time is probably a queued push.
	idleTime := time.Duration(float64(record.idleTime) / max(typical.computeRatio(typical.delay), 1))
	// Without spare capacity, each verifier that rests makes the others later, so only a long idle time counts.
	if typical.load >= maxSpareLoad && record.idleTime < allowance {
		idleTime = 0
	}
	record.addSample(now, max(record.check, idleTime), typical)
	if idleTime > 2*record.check && record.getSlowdown(now) > maxLateSlowdown {
		r.eject(now, verifier)
	}
}

func (r *roster) addMedianDelay(delay time.Duration) {
	r.medianDelay += (delay - r.medianDelay) / delayResultCount
}

// recordMiss ejects verifier, or renews its probation. An ejected verifier may lack a demotion, and then still gets checks.
func (r *roster) recordMiss(now time.Time, verifier int) {
	r.eject(now, verifier)
	if record := &r.records[verifier]; now.Before(record.overdueAt) {
		record.isOnProbation = true
	}
}

// eject lets verifier return with a low weight, unless its first failure looks like a crash.
func (r *roster) eject(now time.Time, verifier int) {
	if r.ejections.IsEjected(now, verifier) {
		return
	}
	r.ejections.Eject(now, verifier)
	record, duration := &r.records[verifier], r.ejections.GetRemainingEjection(now, verifier)
	if duration > minEjection || now.Before(record.overdueAt) {
		record.isOnProbation = true
		record.resetForReturn(now, duration)
	}
	r.onEject()
}

// assessment is the state of the verifiers at one time. It is read-only.
type assessment struct {
	// failed holds the silent, the faulty and the convicted verifiers, and those on probation.
	silent, convicted, ejected, failed bitmap.Bitmap
	// excluded holds the convicted verifiers that need no demotion.
	excluded bitmap.Bitmap
	// slow holds the others whose checks will probably be late: they are idle although they owe a late check, or their weight is at most
	// maxSlowWeight.
	slow      bitmap.Bitmap
	reference reference
	// weights is 0 for the ejected verifiers, and for the failed ones unless they are only on probation.
	weights []int
	// restingCount is the mean number of verifiers that have not failed and rest in a block.
	restingCount int
}

// findSilent returns the silent verifiers, and the others whose report is overdue. One overdue report means little,
// because saturated machines are often late. Many at once are an outage, and then all count as silent. A long gap then has no
// more slack than a short one, or the verifiers that have announced it would be found only after the outage has been forgotten.
// It finds nobody while most reports are overdue, because the cause is then probably this executor.
func (r *roster) findSilent(now time.Time) (silent, overdue bitmap.Bitmap) {
	var nearlyOverdue bitmap.Bitmap
	for verifier := range r.records {
		switch record := &r.records[verifier]; {
		case now.After(record.silentAt):
			silent.Set(verifier)
		case now.After(record.overdueAt):
			overdue.Set(verifier)
		case now.After(record.outageOverdueAt):
			nearlyOverdue.Set(verifier)
		}
	}
	if 2*silent.Union(overdue).Count() > len(r.records) {
		return nil, nil
	}
	if overdue.Count() > max(len(r.records)/outageDivisor, 1) {
		r.outageUntil = now.Add(r.interval) // The reports that were due next may fail too.
	}
	if !now.Before(r.outageUntil) {
		return silent, overdue
	}
	stopped := overdue.Union(nearlyOverdue)
	for verifier := range stopped.All() {
		r.records[verifier].silentAt = r.records[verifier].outageOverdueAt
	}
	return silent.Union(stopped), nil
}

// ejectIfManyAreIdle does not wait for the verifiers in idle to miss their checks, if they are too many for a chance.
// A few have probably lost their cores.
func (r *roster) ejectIfManyAreIdle(now time.Time, idle bitmap.Bitmap) {
	if idle.Count() > max(len(r.records)/outageDivisor, 1) {
		r.attackUntil = now.Add(attackIntervals * r.interval)
	}
	if now.Before(r.attackUntil) {
		for verifier := range idle.All() {
			r.eject(now, verifier)
		}
	}
}

// selectOverloaded returns the verifiers of suspects that exceed f together with faulty, and have approved a check most
// recently. Each further failed verifier lengthens the samples steeply. If they have failed, they miss their checks.
func (r *roster) selectOverloaded(suspects, faulty bitmap.Bitmap) bitmap.Bitmap {
	ordered := slices.Collect(suspects.Without(faulty).All())
	slices.SortStableFunc(ordered, func(x, y int) int { return r.records[x].approvedAt.Compare(r.records[y].approvedAt) })
	return bitmap.New(ordered[min(max(peer.ComputeFaultBound(len(r.records))-faulty.Count(), 0), len(ordered)):]...)
}

// assess is called once per tick, with the state of the highest finalized block.
func (r *roster) assess(now time.Time, chainState *protocol.ChainState) (a assessment) {
	silent, overdue := r.findSilent(now)
	r.ejectIfManyAreIdle(now, r.idle.Without(silent).Without(overdue))
	population := r.sampling.DecodePopulation(chainState.Demoted)
	a.convicted, a.excluded = chainState.ConvictedVerifiers, population.Excluded
	a.failed = a.convicted.Union(r.faulty)
	var onProbation bitmap.Bitmap
	for verifier := range r.records {
		if r.records[verifier].isOnProbation {
			onProbation.Set(verifier)
		}
	}
	overloaded := r.selectOverloaded(silent.Union(onProbation).Without(a.excluded), a.failed.Without(a.excluded))
	a.silent, a.slow = silent.Without(overloaded), r.idle.Union(overloaded)
	a.failed = a.failed.Union(a.silent)
	var busyPercents []int
	var checks, backlogs []time.Duration
	for verifier := range r.records {
		record := &r.records[verifier]
		if a.failed.Has(verifier) {
			continue
		}
		if r.ejections.IsEjected(now, verifier) {
			a.ejected.Set(verifier)
			continue
		}
		busyPercents, backlogs = append(busyPercents, int(record.busyPercent)), append(backlogs, record.backlog)
		if record.check > 0 {
			checks = append(checks, record.check)
		}
	}
	load := r.computeLoad(computeTrimmedMean(busyPercents), population.CountActive(), len(busyPercents))
	a.reference = reference{r.interval, computeTrimmedMean(checks), computeTrimmedMean(backlogs), r.medianDelay, load}
	a.weights = make([]int, len(r.records))
	for verifier := range r.records {
		if record := &r.records[verifier]; !a.failed.Has(verifier) && !a.ejected.Has(verifier) {
			a.weights[verifier] = a.reference.computeWeight(record.getSlowdown(now), max(record.backlog, record.lateness))
			if record.isOnProbation { // Each of its checks costs a hedge.
				a.weights[verifier] = min(a.weights[verifier], max(int(protocol.FullWeight*computeHeadroom(load)), 1))
			}
			if a.weights[verifier] <= maxSlowWeight {
				a.slow.Set(verifier)
			}
			if !record.isOnProbation || overloaded.Has(verifier) {
				a.restingCount += protocol.FullWeight - a.weights[verifier]
			}
		}
	}
	a.restingCount /= protocol.FullWeight
	a.failed = a.failed.Union(onProbation.Without(overloaded))
	a.slow = a.slow.Union(a.ejected).Without(a.failed)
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

// selectWeights returns the weights to report. At most f besides the excluded are 0: those of the convicted and the silent
// verifiers, and then of the otherwise failed by the remaining time of their ejection. A few of the f are reserved for resting,
// or the slowest machine would bound the rate while f have failed. Those on probation count as failed, because their low weights
// would take the reserve. Executors hedge at the draw for the failed verifiers that are left without a demotion.
func (r *roster) selectWeights(now time.Time, a assessment) []int {
	var ejected, returning []int
	for verifier := range a.failed.Union(a.ejected).Without(a.silent).Without(a.convicted).All() {
		if a.weights[verifier] == 0 {
			ejected = append(ejected, verifier)
		} else {
			returning = append(returning, verifier)
		}
	}
	r.ejections.Rank(now, ejected)
	slices.Reverse(ejected)
	others := slices.Concat(slices.Collect(a.silent.Without(a.convicted).All()), ejected, returning)
	maxCount := max(peer.ComputeFaultBound(len(r.records))-a.convicted.Without(a.excluded).Count(), 0)
	// A verifier is demoted if f+1 executors say so. They rank the ejections differently, so the index decides who is displaced.
	slices.Sort(others[:min(len(others), maxCount)])
	maxCount = max(maxCount-min(a.restingCount, len(r.records)/reserveDivisor), 0)
	weights := slices.Clone(a.weights)
	for _, verifier := range others[min(len(others), maxCount):] {
		weights[verifier] = protocol.FullWeight
	}
	return weights
}
