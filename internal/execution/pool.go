package execution

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// reservedCoreCount is the number of cores left to the rest of an executor that has workers.
	reservedCoreCount = 3
	// minJobCost and maxJobCost bound the core time of a job. A job takes at least minJobCost of
	// credit, which bounds the number of outstanding jobs.
	minJobCost, maxJobCost = 4 * time.Millisecond, 16 * time.Millisecond
	// maxSpeculativeJobCost is larger, because the executor pays for each message and a worker spreads
	// a job over its cores. It fits 64 transactions with the default work.
	maxSpeculativeJobCost = 34 * time.Millisecond
	// localCoreCredit is the work per local core that finishes within one round trip to a worker.
	localCoreCredit = 4 * time.Millisecond
	// speculativeCreditFactor scales a worker's credit for speculation, whose jobs are larger and
	// arrive in bursts.
	speculativeCreditFactor = 2
	// maxBacklogCreditFactor bounds the speculation that waits for the workers, as a multiple of
	// their credit: about 56 ms. Only the excess runs on the local cores.
	maxBacklogCreditFactor = 4
	// maxRemoteAttempts is the number of timeouts after which a job runs only locally.
	maxRemoteAttempts = 2
)

// pooledJob is a job that awaits or occupies a target.
type pooledJob struct {
	Job
	cost         time.Duration
	timeoutCount int
}

// load is the estimated core time of the jobs that a target has not answered.
type load struct {
	// credit is the load below which the target gets another job. It is 0 for a suspended worker.
	credit              time.Duration
	urgent, speculative time.Duration
}

func (l *load) addJob(job *pooledJob, sign time.Duration) {
	if job.priority == prioritySpeculative {
		l.speculative += sign * max(job.cost, minJobCost)
	} else {
		l.urgent += sign * max(job.cost, minJobCost)
	}
}

// getUsage returns the used fraction of the credit. Urgent jobs overtake speculative ones, so they
// have the whole credit to themselves.
func (l *load) getUsage(isSpeculative bool) float64 {
	switch {
	case l.credit == 0:
		return 1
	case isSpeculative:
		return float64(l.urgent+l.speculative) / float64(l.credit)
	}
	return float64(l.urgent) / float64(l.credit)
}

// pool distributes jobs over the local cores and the workers. A target gets jobs only while it has
// credit, so a faster one gets more. Every job is answered exactly once, unless dropUrgentJobs
// removes it. Its methods run on the event loop.
type pool struct {
	env        node.Env
	parameters *protocol.Parameters
	metrics    *metrics
	runner     *Runner
	local      load
	workers    []*remoteWorker
	// queue holds the urgent and the retried jobs that await a target.
	queue     []*pooledJob
	nextJobID uint64
	// takeSpeculativeTasks returns the tasks of the next speculative job, if any.
	takeSpeculativeTasks func() []task
	// estimateBacklogCost returns the core time of the speculation that awaits a job.
	estimateBacklogCost func() time.Duration
	deliverResults      func(job *Job, results []taskResult)
}

func newPool(env node.Env, config Config, metrics *metrics) *pool {
	coreCount := config.CoreCount
	if coreCount == 0 {
		if coreCount = CountCores(); len(config.Workers) > 0 {
			coreCount = max(1, coreCount-reservedCoreCount)
		}
	}
	p := &pool{
		env: env, parameters: &config.Committee.Parameters, metrics: metrics,
		runner: NewRunner(env, config.Committee, coreCount),
		// The extra job keeps the cores busy during the signature check of the next one.
		local: load{credit: time.Duration(coreCount)*localCoreCredit + maxJobCost},
		// A random start keeps results that were meant for a previous process from matching a job.
		nextJobID: env.Random().Uint64(),
	}
	node.Handle(env, p.handleJobResult, peer.Worker)
	env.Connect(config.Workers...)
	for _, id := range config.Workers {
		worker := &remoteWorker{id: id, jobs: map[uint64]*remoteJob{}, timeout: initialJobTimeout}
		p.workers = append(p.workers, worker)
		p.probeWorker(worker, minProbeInterval)
	}
	return p
}

// getTinyRoundCost returns the core time up to which tasks finish sooner locally than on a worker.
func (p *pool) getTinyRoundCost() time.Duration {
	return time.Duration(p.runner.coreCount) * localCoreCredit
}

func (p *pool) newJob(tasks []task, priority priority, timeMs uint64) *pooledJob {
	job := Job{priority: priority, environment: makeRunEnvironment(p.parameters, timeMs), tasks: tasks}
	return &pooledJob{Job: job, cost: estimateTotalCost(tasks, p.parameters.Work)}
}

// submitRound schedules the tasks of one plan. The critical ones start locally at once.
func (p *pool) submitRound(critical, tasks []task, timeMs uint64) {
	if len(critical) > 0 {
		p.runLocally(p.newJob(critical, priorityCritical, timeMs))
	}
	cost := estimateTotalCost(tasks, p.parameters.Work)
	if len(tasks) > 0 && cost+p.local.urgent <= p.getTinyRoundCost() && len(tasks) <= maxJobTasks {
		p.runLocally(p.newJob(tasks, priorityUrgent, timeMs))
		return
	}
	jobCost := min(max(cost/time.Duration(2*(len(p.workers)+1)), minJobCost), maxJobCost)
	for len(tasks) > 0 {
		count := 0
		for taken := time.Duration(0); taken < jobCost && count < min(len(tasks), maxJobTasks); count++ {
			taken += tasks[count].estimateCost(p.parameters.Work)
		}
		p.queue, tasks = append(p.queue, p.newJob(tasks[:count], priorityUrgent, timeMs)), tasks[count:]
	}
	p.dispatchJobs()
}

// dropUrgentJobs removes the queued jobs of a block that has finished without them.
func (p *pool) dropUrgentJobs() {
	p.queue = slices.DeleteFunc(p.queue, func(job *pooledJob) bool { return job.priority != prioritySpeculative })
}

// dispatchJobs hands out queued jobs, and then speculative ones, while a target has credit.
func (p *pool) dispatchJobs() {
	for len(p.queue) > 0 {
		job := p.queue[0]
		worker, hasCredit := p.chooseTarget(false)
		if !hasCredit {
			return
		}
		if p.queue = p.queue[1:]; job.timeoutCount >= maxRemoteAttempts {
			worker = nil
		}
		p.startJob(job, worker)
	}
	for {
		worker, hasCredit := p.chooseTarget(true)
		if !hasCredit {
			return
		}
		tasks := p.takeSpeculativeTasks()
		if len(tasks) == 0 {
			return
		}
		p.startJob(p.newJob(tasks, prioritySpeculative, getTimeMs(p.env)), worker)
	}
}

// chooseTarget returns the least loaded target, nil for the local cores. Speculation takes local
// cores only if the workers are saturated, because the executor needs them for its critical path.
func (p *pool) chooseTarget(isSpeculative bool) (chosen *remoteWorker, hasCredit bool) {
	lowest, totalCredit := 1.0, time.Duration(0)
	for _, worker := range p.workers {
		usage := worker.getUsage(isSpeculative)
		if isSpeculative {
			usage /= speculativeCreditFactor
		}
		if totalCredit += worker.credit; worker.credit > 0 && usage < lowest {
			chosen, lowest = worker, usage
		}
	}
	isLocalPreferred := p.local.getUsage(false) <= lowest
	if isSpeculative {
		isLocalPreferred = chosen == nil && p.estimateBacklogCost() > maxBacklogCreditFactor*totalCredit
	}
	if isLocalPreferred && p.local.getUsage(isSpeculative) < 1 {
		return nil, true
	}
	return chosen, chosen != nil
}

func (p *pool) startJob(job *pooledJob, worker *remoteWorker) {
	if worker == nil {
		p.runLocally(job)
	} else {
		p.sendJob(job, worker)
	}
}

func (p *pool) runLocally(job *pooledJob) {
	p.local.addJob(job, +1)
	p.runner.Submit(&job.Job, func(result *JobResult) {
		p.local.addJob(job, -1)
		p.deliverResults(&job.Job, result.results)
		p.dispatchJobs()
	})
}

func getTimeMs(env node.Env) uint64 { return uint64(env.Now().UnixMilli()) }
