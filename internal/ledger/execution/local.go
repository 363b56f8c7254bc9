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
	// minHorizonLimit lets few threads share a long plan, because the next one repeats the runs that are still in flight.
	minHorizonLimit = 3*maxVerifyThreads - 2
)

// lowCPUStrategy is for verifiers, whose total CPU matters more than their latency on hot keys.
var lowCPUStrategy = strategy{getWriterLimit: func(unchangedCount int) int { return 1 + unchangedCount/4 }}

// localDriver serves the requests of a transition on the calling machine, without barriers: a
// thread that finds no request commits what it can and plans the next runs. A plan executes its whole
// horizon tentatively, so one plan per run would repeat that work for every thread.
type localDriver struct {
	threadCount int
	// mutex guards the remaining fields. changed signals new requests or completion.
	mutex   sync.Mutex
	changed sync.Cond
	// transition is nil until commitTransition.
	transition *transition
	requests   []request
	isFinished bool
}

func newLocalDriver(threadCount int) *localDriver {
	d := &localDriver{threadCount: threadCount}
	d.changed.L = &d.mutex
	return d
}

// commitTransition commits all of t, each of whose transactions must be checked.
func (d *localDriver) commitTransition(t *transition) {
	if d.transition = t; d.threadCount == 1 {
		t.runOnDemand = d.runTransaction // One thread needs no plan, which would admit each transaction twice more.
	}
	d.advanceTransition()
	parallel.ForEach(min(d.threadCount, len(t.positions)), func(int) { d.serveRequests() })
}

func (d *localDriver) runTransaction(tx *transactionState, inputs inputValues) *contractRun {
	t := d.transition
	return runContract(t.application, &tx.DeclaredTransaction, &inputs, makeRunEnvironment(t.committee, t.parameters, t.timeMs))
}

func (d *localDriver) serveRequests() {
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
		run := d.runTransaction(next.transaction, next.inputs)
		d.mutex.Lock()
		if next.transaction.acceptResult(taskResult{run: run}); len(d.requests) == 0 {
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
	horizon := min(initialHorizon+t.committedCount-commitsPerWastedRun*t.lookahead.wastedRunCount, max(3*d.threadCount-2, minHorizonLimit))
	strategy := lowCPUStrategy
	strategy.isSerial = horizon < 1
	d.requests = t.planRequests(min(max(horizon, 1), len(t.positions)-t.committedCount), strategy)
}
