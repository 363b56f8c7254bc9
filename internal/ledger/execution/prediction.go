package execution

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// prediction is what the speculations that are not yet executed will probably do to one key.
type prediction struct {
	// value is what the run of writer stored, or nil if it deleted the key. With a writer, it overrides the state's value.
	value  []byte
	writer *speculation
	// incrementCount counts the speculations that are assumed to increment the key's counter.
	incrementCount uint64
	// runningCount counts the unfinished runs that may write the key, and unchangedCount the runs
	// since the last contract.Host.Write.
	runningCount, unchangedCount int
	waiters                      []*speculation
	referenceCount               int
}

func (p *prediction) isBlocked() bool {
	return p.runningCount >= eagerStrategy.getWriterLimit(p.unchangedCount)
}

// recordWrite makes write, a call of writer's run, the prediction, unless it is nil.
func (p *prediction) recordWrite(writer *speculation, write *hostCall) {
	if write == nil {
		return
	}
	if p.value, p.writer = write.value, writer; write.isReplacement() {
		p.unchangedCount = 0
	}
}

// dependency is an input of a speculation.
type dependency struct {
	contract.Input
	// prediction is nil unless Access.IsPredicted, and after detachPredictions.
	prediction *prediction
	// isRunning is set while the speculation is part of prediction.runningCount.
	isRunning bool
}

func (d *dependency) isIncremented() bool {
	return d.Access == contract.AccessIncrement || d.Access == contract.AccessAllocate
}

// attachPredictions links a new speculation to the predictions of its inputs, and counts its
// increments.
func (s *speculator) attachPredictions(next *speculation) {
	next.isCounted = true
	for index := range next.dependencies {
		d := &next.dependencies[index]
		if !d.Access.IsPredicted() {
			continue
		}
		if d.prediction = s.predictions[d.Key]; d.prediction == nil {
			d.prediction = new(prediction)
			s.predictions[d.Key] = d.prediction
		}
		d.prediction.referenceCount++
		if d.isIncremented() {
			if input := &next.task.inputs[index]; d.prediction.incrementCount > 0 {
				*input = contract.EncodeCounter(contract.GetCounter(*input) + d.prediction.incrementCount)
			}
			d.prediction.incrementCount++
		}
	}
}

// queueOrWait gives next the predicted values. It queues next, unless too many unfinished runs may
// write one of its inputs.
func (s *speculator) queueOrWait(next *speculation) {
	var blocker *prediction
	for index := range next.dependencies {
		if p := next.dependencies[index].prediction; p != nil {
			if p.writer != nil {
				next.task.inputs[index] = p.value
			}
			if p.isBlocked() {
				blocker = p
			}
		}
	}
	if blocker != nil {
		blocker.waiters = append(blocker.waiters, next)
		return
	}
	for index := range next.dependencies {
		if d := &next.dependencies[index]; d.Access == contract.AccessWrite && d.prediction != nil {
			d.isRunning = true
			d.prediction.runningCount++
		}
	}
	s.queueSpeculation(next)
}

// updatePredictions replaces the assumptions about current with its result.
func (s *speculator) updatePredictions(current *speculation) {
	run := current.result.run
	isSuccess := run != nil && run.code == protocol.CodeNone
	if !isSuccess {
		current.withdrawIncrements()
	}
	for index := range current.dependencies {
		if d := &current.dependencies[index]; d.isRunning {
			if d.prediction.unchangedCount++; isSuccess {
				d.prediction.recordWrite(current, run.findWrite(&d.Key))
			}
			s.releaseWaiters(d)
		}
	}
}

// releaseWaiters ends the running state of d and queues the waiters that it unblocks.
func (s *speculator) releaseWaiters(d *dependency) {
	p := d.prediction
	d.isRunning = false
	for p.runningCount--; len(p.waiters) > 0 && !p.isBlocked(); {
		next := p.waiters[0]
		if p.waiters[0], p.waiters = nil, p.waiters[1:]; next.stage.Load() == stageWaiting {
			s.queueOrWait(next)
		}
	}
}

func (s *speculation) withdrawIncrements() {
	for index := range s.dependencies {
		if d := &s.dependencies[index]; s.isCounted && d.isIncremented() {
			d.prediction.incrementCount--
		}
	}
	s.isCounted = false
}

// detachPredictions removes the effects of current, which is executed or forgotten, from the
// predictions. It is idempotent.
func (s *speculator) detachPredictions(current *speculation) {
	current.withdrawIncrements()
	for index := range current.dependencies {
		d := &current.dependencies[index]
		p := d.prediction
		if p == nil {
			continue
		}
		if p.writer == current {
			p.value, p.writer = nil, nil
		}
		if d.isRunning {
			s.releaseWaiters(d)
		}
		if d.prediction, p.referenceCount = nil, p.referenceCount-1; p.referenceCount == 0 {
			delete(s.predictions, d.Key)
		}
	}
}
