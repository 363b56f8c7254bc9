package execution

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
)

const (
	// reservedCoreCount is the number of cores left to the rest of an executor that has an active worker.
	reservedCoreCount = 3
	// minJobCost and maxJobCost bound the core time of an urgent job. Every job counts as at least minJobCost,
	// which bounds the number of outstanding jobs.
	minJobCost, maxJobCost = 4 * time.Millisecond, 16 * time.Millisecond
	// speculativeJobCostPerCore makes speculative jobs larger, because the executor pays for each message, and a
	// larger batch of signatures costs less. 8 cores get maxJobTasks transactions with the default work.
	speculativeJobCostPerCore = 8400 * time.Microsecond
	// localWindowPerCore is the work per local core that finishes within one round trip to a worker.
	localWindowPerCore = 4 * time.Millisecond
	// minRemoteWindowPerCore is the outstanding work per core of a worker of any speed. It keeps the worker busy during a stall
	// of the executor.
	minRemoteWindowPerCore = 30 * time.Millisecond
	// maxRemoteWindowPerCore also covers the burst of speculation that follows a block's write lock. A worker has it only while its
	// measured queue is shorter, because it is about the time from a batch to its block.
	maxRemoteWindowPerCore = 70 * time.Millisecond
	// maxRemoteAttempts is the number of workers that get a job before it runs only locally.
	maxRemoteAttempts = 2
)

// load is the estimated core time of the unanswered jobs of a Runner, by priority.
type load [priorityCount]time.Duration

// getCostAhead returns the core time that a further job of priority waits for.
func (l *load) getCostAhead(priority priority) (cost time.Duration) {
	for _, next := range l[:priority+1] {
		cost += next
	}
	return cost
}

// pooledJob is a job that is queued or running.
type pooledJob struct {
	Job
	cost               time.Duration
	remoteAttemptCount int
	// lastWorker runs the latest attempt. It is nil while the job is queued, and once it has started on the local
	// cores, which always answer. failedWorker caused the latest retry.
	lastWorker, failedWorker *remoteWorker
	// isBlockJob is set if only the current block needs the result.
	isBlockJob, isAnswered bool
}

// dependsOn reports whether only a result from worker can answer the job in time.
func (j *pooledJob) dependsOn(worker *remoteWorker) bool {
	return j.lastWorker == worker && !j.isAnswered
}

// pool distributes jobs over the local cores and the workers. The workers share one window of outstanding work,
// within which a job goes to the one that will finish it first. The local cores take the first urgent jobs, and
// speculation while that window is full. A job runs a second time if it is overdue or its worker is silent. The
// first result counts, so every job is answered exactly once, unless dropBlockJobs removes it. Its methods run
// on the event loop.
type pool struct {
	env         node.Env
	committee   *protocol.Committee
	parameters  *protocol.Parameters
	metrics     *metrics
	runner      *Runner
	localLoad   load
	workers     []*remoteWorker
	selector    *selector.Selector[*remoteWorker]
	hedgeBudget *selector.HedgeBudget
	// runner has sharedCoreCount cores while a worker is active, and otherwise coreCount. Both are immutable.
	coreCount, sharedCoreCount int
	// queue holds the urgent jobs that await space.
	queue     []*pooledJob
	nextJobID uint64
	// takeSpeculativeTasks returns the tasks of the next speculative job, if any, until they reach maxCost.
	takeSpeculativeTasks func(maxCost time.Duration) []task
	deliverResults       func(job *Job, results []taskResult)
}

func newPool(env node.Env, config Config, metrics *metrics) *pool {
	coreCount, sharedCoreCount := config.CoreCount, config.CoreCount
	if coreCount == 0 {
		coreCount = CountCores()
		if sharedCoreCount = coreCount; len(config.Workers) > 0 {
			sharedCoreCount = max(1, coreCount-reservedCoreCount)
		}
	}
	p := &pool{
		env: env, committee: config.Committee, parameters: &config.Committee.Parameters, metrics: metrics,
		runner: NewRunner(env, config.Application, config.Committee, coreCount), coreCount: coreCount, sharedCoreCount: sharedCoreCount,
		selector: newWorkerSelector(), hedgeBudget: selector.NewHedgeBudget(hedgeShare, maxHedgeBurst),
		// A random start keeps results that were meant for a previous process from matching a job.
		nextJobID: env.Random().Uint64() >> 1,
	}
	node.Handle(env, p.handleJobResult, peer.Worker)
	env.Connect(config.Workers...)
	for _, id := range config.Workers {
		worker := &remoteWorker{id: id}
		p.workers = append(p.workers, worker)
		p.repeatProbe(worker, timeoutMargin)
	}
	return p
}

// getLocalWindow returns the core time up to which tasks finish sooner locally than on a worker.
func (p *pool) getLocalWindow() time.Duration {
	return time.Duration(p.sharedCoreCount) * localWindowPerCore
}

// updateLocalCores follows each suspension and return of a worker. Without one, the executor needs every core for its runs.
func (p *pool) updateLocalCores() {
	if p.runner.coreCount = p.coreCount; slices.ContainsFunc(p.workers, (*remoteWorker).isActive) {
		p.runner.coreCount = p.sharedCoreCount
	}
	p.runner.fillCores()
}

func (p *pool) newJob(tasks []task, priority priority, timeMs uint64) *pooledJob {
	environment := makeRunEnvironment(p.committee, p.parameters, timeMs)
	return &pooledJob{
		Job:        Job{priority: priority, epoch: p.committee.Epoch, environment: environment, tasks: tasks},
		cost:       max(estimateTotalCost(tasks, p.parameters.Work), minJobCost),
		isBlockJob: priority != prioritySpeculative,
	}
}

// submitRound schedules the tasks of one plan. The critical ones start locally at once.
func (p *pool) submitRound(critical, tasks []task, timeMs uint64) {
	if len(critical) > 0 {
		p.runLocally(p.newJob(critical, priorityCritical, timeMs))
	}
	cost := estimateTotalCost(tasks, p.parameters.Work)
	jobCost := min(max(cost/time.Duration(2*(len(p.workers)+1)), minJobCost), maxJobCost)
	for len(tasks) > 0 {
		count := 0
		for taken := time.Duration(0); taken < jobCost && count < min(len(tasks), maxJobTasks); count++ {
			taken += tasks[count].estimateCost(p.parameters.Work)
		}
		p.queue = append(p.queue, p.newJob(tasks[:count], priorityUrgent, timeMs))
		tasks = tasks[count:]
	}
	p.dispatchJobs()
}

// dropBlockJobs removes the queued jobs of a block that has finished without them.
func (p *pool) dropBlockJobs() {
	p.queue = slices.DeleteFunc(p.queue, func(job *pooledJob) bool { return job.isBlockJob })
}

// dispatchJobs starts queued jobs and then speculative ones, while there is space.
func (p *pool) dispatchJobs() {
	for len(p.queue) > 0 {
		if !p.queue[0].isAnswered && !p.startUrgentJob(p.queue[0]) {
			return
		}
		p.queue = p.queue[1:]
	}
	for {
		// Speculation prefers workers, because the executor needs its cores for its critical path.
		var worker *remoteWorker
		if p.hasRemoteSpace(prioritySpeculative) {
			worker = p.chooseWorker(func(*remoteWorker) bool { return true })
		}
		coreCount := p.runner.coreCount
		if worker != nil {
			coreCount = worker.coreCount
		}
		jobCost := time.Duration(coreCount) * speculativeJobCostPerCore
		// One job beyond the local window keeps the cores busy during the signature check of the next one.
		if worker == nil && p.localLoad.getCostAhead(prioritySpeculative) >= p.getLocalWindow()+jobCost {
			return
		}
		tasks := p.takeSpeculativeTasks(jobCost)
		if len(tasks) == 0 {
			return
		}
		job := p.newJob(tasks, prioritySpeculative, getTimeMs(p.env))
		if worker == nil {
			p.runLocally(job)
		} else {
			p.sendJob(job, worker)
		}
	}
}

// startUrgentJob returns false if neither the local cores nor the workers have space for job.
func (p *pool) startUrgentJob(job *pooledJob) bool {
	hasLocalSpace := p.localLoad.getCostAhead(priorityUrgent) < p.getLocalWindow()
	if hasLocalSpace || job.remoteAttemptCount >= maxRemoteAttempts || job.onVerified != nil {
		p.runLocally(job)
		return true
	}
	worker := p.chooseWorker(func(worker *remoteWorker) bool { return worker != job.failedWorker })
	if worker == nil || !p.hasRemoteSpace(priorityUrgent) {
		return false
	}
	p.sendJob(job, worker)
	return true
}

func (p *pool) runLocally(job *pooledJob) {
	p.localLoad[job.priority] += job.cost
	p.runner.Submit(&job.Job, func(result *JobResult) {
		p.localLoad[job.priority] -= job.cost
		p.answerJob(job, result.results)
		p.dispatchJobs()
	})
}

func (p *pool) answerJob(job *pooledJob, results []taskResult) {
	if !job.isAnswered {
		job.isAnswered = true
		p.deliverResults(&job.Job, results)
	}
}

func getTimeMs(env node.Env) uint64 { return uint64(env.Now().UnixMilli()) }
