package execution

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

var (
	// sliceCosts is how long a job of each priority occupies a core before the Runner chooses again.
	sliceCosts = [priorityCount]time.Duration{250 * time.Microsecond, time.Millisecond, 2 * time.Millisecond}
	// rankOffsets bounds how many later jobs overtake a job of each priority. Speculation must not
	// starve, because the current block may wait for a speculative job.
	rankOffsets = [priorityCount]int{0, 64, 76}
	// modelCoreCount is 0 outside the drop day model.
	modelCoreCount int
)

// Runner executes jobs on the cores of one machine. Its methods run on the event loop.
type Runner struct {
	application          Application
	env                  node.Env
	committee            *protocol.Committee
	coreCount, busyCount int
	submittedCount       int
	isChangingEpoch      bool
	// queue holds the unfinished jobs in ascending order of rank.
	queue []*runningJob
}

// runningJob is a job in a Runner. Its signatures are checked as one batch, and then its tasks run
// in slices on any free cores. Each slice writes only its own elements of result.
type runningJob struct {
	application Application
	job         *Job
	committee   *protocol.Committee
	result      *JobResult
	done        func(*JobResult)
	rank        int

	needsCheck, isChecking      bool
	startedCount, finishedCount int
}

// CountCores returns the number of cores that this process can occupy.
func CountCores() int { return cmp.Or(modelCoreCount, min(runtime.GOMAXPROCS(0), runtime.NumCPU())) }

// NewRunner returns a runner that occupies at most coreCount cores.
func NewRunner(env node.Env, application Application, committee *protocol.Committee, coreCount int) *Runner {
	return &Runner{env: env, application: application, committee: committee, coreCount: coreCount}
}

// CountJobs returns the number of unfinished jobs, which the caller of Submit bounds.
func (r *Runner) CountJobs() int { return len(r.queue) }

func (r *Runner) getStatus() runnerStatus {
	status := runnerStatus{coreCount: uint16(r.coreCount), firstOpenID: math.MaxUint64, epoch: r.committee.Epoch}
	for _, running := range r.queue {
		status.firstOpenID = min(status.firstOpenID, running.result.id)
	}
	return status
}

// Submit executes job and calls done on the loop. It does so before it returns, without results, if job
// has no tasks or has evidence of a later epoch than the Runner's.
func (r *Runner) Submit(job *Job, done func(*JobResult)) {
	if len(job.tasks) == 0 || job.epoch > r.committee.Epoch && slices.ContainsFunc(job.tasks, func(t task) bool { return t.evidence != nil }) {
		done(&JobResult{id: job.id, status: r.getStatus()})
		return
	}
	result := &JobResult{id: job.id, results: make([]taskResult, len(job.tasks))}
	r.submittedCount++
	running := &runningJob{
		job: job, committee: r.committee.FindByEpoch(job.epoch), result: result, done: done, rank: r.submittedCount + rankOffsets[job.priority],
		application: r.application, needsCheck: slices.ContainsFunc(job.tasks, func(t task) bool { return t.needsCheck }),
	}
	index := len(r.queue)
	for index > 0 && r.queue[index-1].rank > running.rank {
		index--
	}
	r.queue = slices.Insert(r.queue, index, running)
	r.fillCores()
}

func (r *Runner) fillCores() {
	for _, running := range r.queue {
		for r.busyCount < r.coreCount && !running.isChecking && running.startedCount < len(running.job.tasks) {
			if running.needsCheck {
				r.startCheck(running)
			} else {
				r.startSlice(running)
			}
		}
	}
}

// occupyCore runs work on a free core, and then done on the loop.
//
// work starts behind all runnable goroutines. Go runs the most recently woken goroutine first, so the loop and a series of
// slices would otherwise keep a thread to themselves, and a saturated process would read and send no messages.
func (r *Runner) occupyCore(work, done func()) {
	r.busyCount++
	r.env.Go(func() {
		runtime.Gosched()
		work()
	}, func() {
		r.busyCount--
		done()
		r.fillCores()
	})
}

func (r *Runner) startCheck(running *runningJob) {
	running.needsCheck, running.isChecking = false, true
	r.occupyCore(running.checkSignatures, func() { running.isChecking = false })
}

func (r *Runner) startSlice(running *runningJob) {
	job, start, cost := running.job, running.startedCount, time.Duration(0)
	for ; cost < sliceCosts[job.priority] && running.startedCount < len(job.tasks); running.startedCount++ {
		cost += job.tasks[running.startedCount].estimateCost(job.environment.Work)
	}
	end := running.startedCount
	r.occupyCore(func() { running.runTasks(start, end) }, func() {
		if running.finishedCount += end - start; running.finishedCount == len(job.tasks) {
			r.queue = slices.DeleteFunc(r.queue, func(other *runningJob) bool { return other == running })
			running.result.status = r.getStatus()
			running.done(running.result)
		}
	})
}

func (r *runningJob) checkSignatures() {
	tasks, results := r.job.tasks, r.result.results
	transactions := make([]protocol.RawTransaction, 0, len(tasks))
	for index := range tasks {
		if tasks[index].needsCheck {
			transactions = append(transactions, tasks[index].raw)
		}
	}
	checked := contract.CheckTransactions(r.application, r.committee.ChainID, transactions)
	for index := range tasks {
		if tasks[index].needsCheck {
			results[index].code, checked = checked[0].Code, checked[1:]
		}
	}
}

func (r *runningJob) runTasks(start, end int) {
	tasks, results := r.job.tasks[start:end], r.result.results[start:end]
	environment := r.job.environment
	environment.Seals = r.committee.Signatures()
	var transaction contract.DeclaredTransaction
	for index := range tasks {
		if evidence := tasks[index].evidence; evidence != nil && r.committee.Signatures().VerifyApprovedResult(evidence) != nil {
			results[index].code = protocol.CodeBadSignature
		}
		if !tasks[index].needsRun || results[index].code != protocol.CodeNone {
			continue
		}
		transaction.ParseRaw(r.application, r.committee.ChainID, tasks[index].raw)
		if len(transaction.Steps) == 1 {
			transaction = transaction.Steps[0].DeclaredTransaction
		}
		// An operation declares its inputs only for the rules that define it, and each step has its own task.
		results[index].code = transaction.Code
		if transaction.Code == protocol.CodeNone && transaction.Steps == nil && transaction.IsDefinedUnder(environment.Rules) {
			results[index].run = runContract(r.application, &transaction, &tasks[index].inputs, environment)
		}
	}
}
