package execution

import (
	"time"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	maxJobTasks = 128
	maxJobBytes = 1 << 20
	// fixedPairingCount is the cost, in approvals, of the draw and the executor signatures in evidence.
	fixedPairingCount = 4
)

// costTable is the estimated core time of each part of a task, on a fast machine. It affects only scheduling.
type costTable struct{ task, check, iteration, approval time.Duration }

var (
	defaultCosts = costTable{task: 3 * time.Microsecond, check: 20 * time.Microsecond, iteration: 100 * time.Nanosecond, approval: 500 * time.Microsecond}
	// costs differs from defaultCosts only in the drop day model.
	costs = defaultCosts
)

// priority orders jobs, most urgent first.
type priority uint8

const (
	// priorityCritical is for runs on which further runs of the current block wait.
	priorityCritical priority = iota
	// priorityUrgent is for the other tasks of the current block.
	priorityUrgent
	prioritySpeculative
	priorityCount
)

// task is a signature check, a run, or a check followed by a run if the transaction passes it.
// With evidence, it is the check of that instead, whose failure is protocol.CodeBadSignature.
type task struct {
	raw                  protocol.RawTransaction
	needsCheck, needsRun bool
	inputs               inputValues
	evidence             *protocol.ApprovedResult
	// id is the transaction ID, and speculation the owner of a speculative task. Neither is transmitted.
	id          protocol.Hash
	speculation *speculation
}

// Code implements wire.Coder.
func (t *task) Code(c *wire.Codec) {
	t.raw.Code(c)
	c.Bool(&t.needsCheck)
	c.Bool(&t.needsRun)
	t.inputs.Code(c)
	wire.Optional(c, &t.evidence)
}

// Code implements wire.Coder. A bit mask precedes the values that are not empty, so unused inputs cost nothing.
func (v *inputValues) Code(c *wire.Codec) {
	var mask uint16
	for index := range v {
		mask |= uint16(min(len(v[index]), 1)) << index
	}
	if wire.Uint(c, &mask); mask>>len(v) != 0 {
		c.Reject("inputs have mask=%b, expected at most %d bits", mask, len(v))
	}
	for index := range v {
		if mask>>index&1 == 0 {
			continue
		}
		if c.Bytes(&v[index], state.MaxValueBytes); len(v[index]) == 0 {
			c.Reject("input %d is empty, although its bit is set", index)
		}
	}
}

func (t *task) estimateCost(work uint64) time.Duration {
	cost := costs.task
	if t.needsCheck {
		cost += costs.check
	}
	if t.needsRun {
		cost += time.Duration(work) * costs.iteration
	}
	if t.evidence != nil {
		cost += fixedPairingCount * costs.approval
		for _, sum := range t.evidence.Approvals {
			if len(sum.Signers) > 0 {
				cost += costs.approval
			}
		}
	}
	return cost
}

func estimateTotalCost(tasks []task, work uint64) (cost time.Duration) {
	for index := range tasks {
		cost += tasks[index].estimateCost(work)
	}
	return cost
}

// taskResult answers a task.
type taskResult struct {
	// code is protocol.CheckedTransaction.Code. It covers the signature if the task had needsCheck.
	code protocol.Code
	run  *contractRun
}

// Code implements wire.Coder.
func (r *taskResult) Code(c *wire.Codec) {
	wire.Uint(c, &r.code)
	wire.Optional(c, &r.run)
}

// Job is a list of tasks with all of their inputs. A job without tasks probes a worker.
type Job struct {
	id       uint64
	priority priority
	// epoch selects the committee that checks evidence.
	epoch       uint64
	environment runEnvironment
	tasks       []task
	// onVerified, which is not transmitted, is set if the only task has evidence.
	onVerified func(isValid bool)
}

// Spec implements node.Message.
func (*Job) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 128, Bulk: true, MaxBytes: maxJobBytes}
}

// Code implements wire.Coder.
func (j *Job) Code(c *wire.Codec) {
	wire.Uint(c, &j.id)
	wire.Uint(c, &j.priority)
	if j.priority >= priorityCount {
		c.Reject("job has priority %d, expected less than %d", j.priority, priorityCount)
	}
	wire.Uint(c, &j.epoch)
	j.environment.Code(c)
	wire.List(c, &j.tasks, maxJobTasks)
}

// runnerStatus is what a Runner reports with each result.
type runnerStatus struct {
	coreCount uint16
	// firstOpenID is the lowest ID of the Runner's unanswered jobs, or the largest uint64 if it has none.
	firstOpenID uint64
	// epoch is the latest one whose committee the Runner knows.
	epoch uint64
}

// JobResult has one result for each task of a Job, or none if the Runner refused it.
type JobResult struct {
	id      uint64
	status  runnerStatus
	results []taskResult
}

// Spec implements node.Message.
func (*JobResult) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 129, Bulk: true, MaxBytes: maxJobBytes}
}

// Code implements wire.Coder.
func (r *JobResult) Code(c *wire.Codec) {
	wire.Uint(c, &r.id)
	wire.Uint(c, &r.status.coreCount)
	wire.Uint(c, &r.status.firstOpenID)
	wire.Uint(c, &r.status.epoch)
	wire.List(c, &r.results, maxJobTasks)
}
