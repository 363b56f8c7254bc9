package execution

import (
	"sync"

	"github.com/remint/remint/internal/parallel"
)

const (
	// initialHorizon is the lookahead before any run has been validated.
	initialHorizon = 4
	// commitsPerWastedRun is the number of commits that must pay for a wasted run before the
	// lookahead grows again. It keeps the waste of a fully conflicting chunk near 4%.
	commitsPerWastedRun = 24
)

// lowCPUStrategy is for verifiers, whose total CPU matters more than their latency on hot keys.
var lowCPUStrategy = strategy{getWriterLimit: func(unchangedCount int) int { return 1 + unchangedCount/4 }}

// localDriver serves the requests of a transition on the calling machine, without barriers: a
// thread that finds no request commits what it can and plans the next runs. A plan executes its whole
// horizon tentatively, so one plan per run would repeat that work for every thread.
type localDriver struct {
	maxHorizon int
	// mutex guards the remaining fields. changed signals new requests or completion.
	mutex      sync.Mutex
	changed    sync.Cond
	transition *transition
	requests   []request
	isFinished bool
}

// executeLocally commits all of t, whose transactions must be checked, on up to threadCount cores.
func executeLocally(t *transition, threadCount int) {
	d := &localDriver{transition: t, maxHorizon: 3*threadCount - 2}
	d.changed.L = &d.mutex
	d.advanceTransition()
	if !d.isFinished {
		parallel.ForEach(min(threadCount, len(t.positions)), func(int) { d.serveRequests() })
	}
}

func (d *localDriver) serveRequests() {
	t := d.transition
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for !d.isFinished {
		if len(d.requests) == 0 {
			d.changed.Wait()
			continue
		}
		next := d.requests[0]
		if d.requests = d.requests[1:]; len(d.requests) > 0 {
			d.changed.Signal()
		}
		d.mutex.Unlock()
		run := runContract(&next.candidate.CheckedTransaction, &next.inputs, makeRunEnvironment(t.parameters, t.timeMs))
		d.mutex.Lock()
		if t.acceptResult(next.candidate, taskResult{run: run}); len(d.requests) == 0 {
			d.advanceTransition()
		}
	}
}

func (d *localDriver) advanceTransition() {
	t := d.transition
	if d.isFinished = t.commitPrefix(); d.isFinished {
		d.changed.Broadcast()
		return
	}
	horizon := initialHorizon + t.committedCount - commitsPerWastedRun*t.lookahead.wastedRunCount
	d.requests = t.planRequests(max(1, min(horizon, d.maxHorizon)), lowCPUStrategy)
}
