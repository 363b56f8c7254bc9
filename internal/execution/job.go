package execution

import (
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/wire"
)

const (
	maxJobTasks = 128
	maxJobBytes = 1 << 20

	// The estimated core time of each part of a task. They size jobs and credits, nothing else.
	iterationCost = 100 * time.Nanosecond
	checkCost     = 20 * time.Microsecond
	approvalCost  = 500 * time.Microsecond
	taskCost      = 3 * time.Microsecond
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
	for index := range t.inputs {
		c.Bytes(&t.inputs[index], state.MaxValueBytes)
	}
	wire.Optional(c, &t.evidence)
}

func (t *task) estimateCost(work uint64) time.Duration {
	cost := taskCost
	if t.needsCheck {
		cost += checkCost
	}
	if t.needsRun {
		cost += time.Duration(work) * iterationCost
	}
	if t.evidence != nil {
		cost += time.Duration(len(t.evidence.Approvals)) * approvalCost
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
	id          uint64
	priority    priority
	environment runEnvironment
	tasks       []task
	// onVerified, which is not transmitted, is set if the only task has evidence.
	onVerified func(isValid bool)
}

// Spec implements node.Message.
func (*Job) Spec() node.MessageSpec {
	return node.MessageSpec{Type: 128, Bulk: true, MaxBytes: maxJobBytes}
}

// Code implements wire.Coder.
func (j *Job) Code(c *wire.Codec) {
	wire.Uint(c, &j.id)
	wire.Uint(c, &j.priority)
	if j.priority >= priorityCount {
		c.Reject("job has priority %d, expected less than %d", j.priority, priorityCount)
	}
	j.environment.Code(c)
	wire.List(c, &j.tasks, maxJobTasks)
}

// JobResult has one result for each task of a Job.
type JobResult struct {
	id uint64
	// coreCount is the size of the Runner, from which the executor derives the worker's credit.
	coreCount uint16
	results   []taskResult
}

// Spec implements node.Message.
func (*JobResult) Spec() node.MessageSpec {
	return node.MessageSpec{Type: 129, Bulk: true, MaxBytes: maxJobBytes}
}

// Code implements wire.Coder.
func (r *JobResult) Code(c *wire.Codec) {
	wire.Uint(c, &r.id)
	wire.Uint(c, &r.coreCount)
	wire.List(c, &r.results, maxJobTasks)
}
