package execution

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// reservedCoreCount is the number of cores left to the rest of an executor that has workers.
	reservedCoreCount = 3
	// minJobCost and maxJobCost bound the core time of a job. A job takes at least minJobCost of
	// the budget, which bounds the number of outstanding jobs.
	minJobCost, maxJobCost = 4 * time.Millisecond, 16 * time.Millisecond
	// maxSpeculativeJobCost is larger, because the executor pays for each message and a worker spreads
	// a job over its cores. It fits 64 transactions with the default work.
	maxSpeculativeJobCost = 34 * time.Millisecond
	// localWorkPerCore is the work per local core that finishes within one round trip to a worker.
	localWorkPerCore = 4 * time.Millisecond
	// maxUrgentQueueTime is the queue time below which a worker gets another urgent job. It covers a
	// round trip and the signature check of that job, so that the worker does not idle.
	maxUrgentQueueTime = 14 * time.Millisecond
	// maxSpeculativeQueueTime is larger, because speculative jobs are larger and arrive in bursts.
	maxSpeculativeQueueTime = 2 * maxUrgentQueueTime
	// maxBacklogTime bounds the speculation that waits for the workers. Only the excess runs locally.
	// With more, a block arrives before the speculation on its last batches has started.
	maxBacklogTime = 14 * time.Millisecond
	// maxRemoteAttempts is the number of workers that get a job before it runs only locally.
	maxRemoteAttempts = 2
)

// pooledJob is a job that awaits or occupies targets.
type pooledJob struct {
	Job
	cost               time.Duration
	remoteAttemptCount int
	// isLocal is set once the job has started on the local cores, which always answer.
	isQueued, isLocal, isAnswered bool
}

// dependsOnWorkers reports whether only a worker's result can answer the job.
func (j *pooledJob) dependsOnWorkers() bool { return !j.isQueued && !j.isLocal && !j.isAnswered }

// pool distributes jobs over the local cores and the workers. A job goes to the target that will finish
// it first, by the speed that each reports. It runs a second time if a worker is overdue, or if the
// current block waits for it and the local cores are idle. The first result counts, so every job is
// answered exactly once, unless dropUrgentJobs removes it. Its methods run on the event loop.
type pool struct {
	env        node.Env
	committee  *protocol.Committee
	parameters *protocol.Parameters
	metrics    *metrics
	runner     *Runner
	local      target
	workers    []*remoteWorker
	// queue holds the urgent and the retried jobs that await a target.
	queue                        []*pooledJob
	nextJobID, answeredTaskCount uint64
	// takeSpeculativeTasks returns the tasks of the next speculative job, if any.
	takeSpeculativeTasks func() []task
	// estimateBacklogCost returns the core time of the speculation that awaits a job.
	estimateBacklogCost func() time.Duration
	// isAwaited reports whether the current block contains a transaction of job.
	isAwaited      func(job *Job) bool
	deliverResults func(job *Job, results []taskResult)
}

func newPool(env node.Env, config Config, metrics *metrics) *pool {
	coreCount := config.CoreCount
	if coreCount == 0 {
		if coreCount = CountCores(); len(config.Workers) > 0 {
			coreCount = max(1, coreCount-reservedCoreCount)
		}
	}
	p := &pool{
		env: env, committee: config.Committee, parameters: &config.Committee.Parameters, metrics: metrics,
		runner: NewRunner(env, config.Application, config.Committee, coreCount),
		local:  target{coreCount: coreCount, slowdown: 1},
		// A random start keeps results that were meant for a previous process from matching a job.
		nextJobID: env.Random().Uint64() >> 1,
	}
	node.Handle(env, p.handleJobResult, peer.Worker)
	env.Connect(config.Workers...)
	for _, id := range config.Workers {
		worker := &remoteWorker{id: id, target: target{slowdown: 1}}
		p.workers = append(p.workers, worker)
		p.probeWorker(worker, minProbeInterval)
	}
	return p
}

// getTinyRoundCost returns the core time up to which tasks finish sooner locally than on a worker.
func (p *pool) getTinyRoundCost() time.Duration {
	return time.Duration(p.runner.coreCount) * localWorkPerCore
}

func (p *pool) newJob(tasks []task, priority priority, timeMs uint64) *pooledJob {
	job := Job{priority: priority, epoch: p.committee.Epoch, environment: makeRunEnvironment(p.committee, p.parameters, timeMs), tasks: tasks}
	return &pooledJob{Job: job, cost: estimateTotalCost(tasks, p.parameters.Work)}
}

// submitRound schedules the tasks of one plan. The critical ones start locally at once.
func (p *pool) submitRound(critical, tasks []task, timeMs uint64) {
	if len(critical) > 0 {
		p.runLocally(p.newJob(critical, priorityCritical, timeMs))
	}
	cost := estimateTotalCost(tasks, p.parameters.Work)
	if len(tasks) > 0 && p.local.estimateDuration(cost, false) <= localWorkPerCore && len(tasks) <= maxJobTasks {
		p.runLocally(p.newJob(tasks, priorityUrgent, timeMs))
		return
	}
	jobCost := min(max(cost/time.Duration(2*(len(p.workers)+1)), minJobCost), maxJobCost)
	for len(tasks) > 0 {
		count := 0
		for taken := time.Duration(0); taken < jobCost && count < min(len(tasks), maxJobTasks); count++ {
			taken += tasks[count].estimateCost(p.parameters.Work)
		}
		job := p.newJob(tasks[:count], priorityUrgent, timeMs)
		p.queue, tasks, job.isQueued = append(p.queue, job), tasks[count:], true
	}
	p.dispatchJobs()
}

// dropUrgentJobs removes the queued jobs of a block that has finished without them.
func (p *pool) dropUrgentJobs() {
	p.queue = slices.DeleteFunc(p.queue, func(job *pooledJob) bool { return job.priority != prioritySpeculative })
}

// dispatchJobs hands out queued jobs, copies of awaited ones and then speculative ones, while a target
// has space.
func (p *pool) dispatchJobs() {
	for len(p.queue) > 0 {
		job := p.queue[0]
		if !job.isAnswered && !p.startQueuedJob(job) {
			return
		}
		p.queue, job.isQueued = p.queue[1:], false
	}
	p.copyAwaitedJob()
	for {
		// Speculation takes local cores only if the workers are saturated, because the executor needs
		// them for its critical path.
		worker, _ := p.chooseWorker(maxSpeculativeJobCost, true)
		if worker == nil && (!p.hasLocalSpace(true) || float64(p.estimateBacklogCost()) <= p.sumWorkerSpeed()*float64(maxBacklogTime)) {
			return
		}
		tasks := p.takeSpeculativeTasks()
		if len(tasks) == 0 {
			return
		}
		if job := p.newJob(tasks, prioritySpeculative, getTimeMs(p.env)); worker == nil {
			p.runLocally(job)
		} else {
			p.sendJob(job, worker)
		}
	}
}

// startQueuedJob gives job to the target that will finish it first, and returns false if none has space.
func (p *pool) startQueuedJob(job *pooledJob) bool {
	worker, duration := p.chooseWorker(job.cost, false)
	switch {
	case job.remoteAttemptCount >= maxRemoteAttempts || job.onVerified != nil,
		p.hasLocalSpace(false) && (worker == nil || p.local.estimateDuration(job.cost, false) <= duration):
		p.runLocally(job)
	case worker != nil:
		p.sendJob(job, worker)
	default:
		return false
	}
	return true
}

// hasLocalSpace allows one job beyond localWorkPerCore, which keeps the cores busy during the
// signature check of the next one.
func (p *pool) hasLocalSpace(isSpeculative bool) bool {
	jobCost := maxJobCost
	if isSpeculative {
		jobCost = maxSpeculativeJobCost
	}
	return p.local.estimateDuration(-jobCost, isSpeculative) < localWorkPerCore
}

// copyAwaitedJob gives idle local cores the remote job for which the current block will wait longest,
// if they will finish it first. A job that is late by some time is expected to take that time again.
func (p *pool) copyAwaitedJob() {
	if p.local.urgent+p.local.speculative > 0 {
		return
	}
	var chosen *pooledJob
	now, maxGain := p.env.Now(), time.Duration(0)
	for _, worker := range p.workers {
		for _, job := range worker.jobs {
			gain := job.expectedAt.Sub(now).Abs() - p.local.estimateDuration(job.cost, false) - localWorkPerCore
			if gain > maxGain && job.dependsOnWorkers() && p.isAwaited(&job.Job) {
				chosen, maxGain = job.pooledJob, gain
			}
		}
	}
	if chosen != nil {
		p.metrics.retriedJobs.Inc()
		p.runLocally(chosen)
	}
}

func (p *pool) runLocally(job *pooledJob) {
	job.isLocal = true
	p.local.addJob(job, +1)
	p.runner.Submit(&job.Job, func(result *JobResult) {
		p.local.addJob(job, -1)
		p.local.slowdown = p.runner.speed.getSlowdown()
		p.answerJob(job, result.results)
		p.dispatchJobs()
	})
}

func (p *pool) answerJob(job *pooledJob, results []taskResult) {
	if !job.isAnswered {
		job.isAnswered = true
		p.answeredTaskCount += uint64(len(results))
		p.deliverResults(&job.Job, results)
	}
}

func getTimeMs(env node.Env) uint64 { return uint64(env.Now().UnixMilli()) }
