package execution

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/selector"
)

const (
	// MaxWorkerJobs bounds the jobs that an Engine leaves outstanding at one worker.
	MaxWorkerJobs = 1024
	// timeoutMargin covers the delay with which a saturated Go process reads its sockets.
	timeoutMargin = 10 * time.Millisecond
	// maxProbeInterval bounds the backoff of probes, and the lifetime of a worker's latency average.
	maxProbeInterval = time.Second
	// Hedges repeat at most hedgeShare of all tasks, after a burst of maxHedgeBurst tasks.
	hedgeShare, maxHedgeBurst = 0.02, 8 * maxJobTasks
)

// workerState says whether a worker gets jobs.
type workerState uint8

const (
	// workerSuspended gets only probes, until it answers.
	workerSuspended workerState = iota
	// workerAnswered has answered since the last check.
	workerAnswered
	// workerWaiting has not answered since the last check.
	workerWaiting
	// workerProbed has not answered between the last two checks, and was sent a probe.
	workerProbed
)

// remoteWorker is the pool's view of a worker.
type remoteWorker struct {
	id        peer.ID
	state     workerState
	coreCount int
	load      load
	// jobs holds the unanswered jobs in ascending order of attemptID.
	jobs []*remoteJob
	// cancelTimer cancels the next check or probe. It is nil if the worker is idle and not suspended.
	cancelTimer func()
	// epoch is the one that the worker reported last. updatedAt is when it was sent the next.
	epoch     uint64
	updatedAt time.Time
}

func (w *remoteWorker) isActive() bool { return w.state != workerSuspended }

// remoteJob is one attempt at a job.
type remoteJob struct {
	*pooledJob
	attemptID     uint64
	priority      priority
	sentAt, dueAt time.Time
	// queueLength counts the worker's jobs at sentAt, this one included. It is 0 after a suspension, so that
	// a pause does not enter the latency average.
	queueLength int
}

// newWorkerSelector returns a selector whose latency is a worker's time per job, so that its cost is the time
// in which the worker would finish one more.
func newWorkerSelector() *selector.Selector[*remoteWorker] {
	return selector.New(selector.Config[*remoteWorker]{
		LatencyLifetime: maxProbeInterval,
		EstimateLatency: func(worker *remoteWorker) time.Duration {
			return maxJobCost / time.Duration(max(worker.coreCount, 1))
		},
	})
}

// estimateQueueTime returns the time in which worker would finish one more job, at its measured speed.
func (p *pool) estimateQueueTime(worker *remoteWorker) time.Duration {
	return time.Duration(len(worker.jobs)+1) * p.selector.GetLatency(p.env.Now(), worker)
}

// getRemoteWindow returns the core time that worker adds to the window.
func (p *pool) getRemoteWindow(worker *remoteWorker) time.Duration {
	if p.estimateQueueTime(worker) < maxRemoteWindowPerCore {
		return time.Duration(worker.coreCount) * maxRemoteWindowPerCore
	}
	return time.Duration(worker.coreCount) * minRemoteWindowPerCore
}

// hasRemoteSpace reports whether the window, which the active workers share, admits a job of priority.
func (p *pool) hasRemoteSpace(priority priority) bool {
	var space time.Duration
	for _, worker := range p.workers {
		if worker.isActive() {
			space += p.getRemoteWindow(worker) - worker.load.getCostAhead(priority)
		}
	}
	return space > 0
}

// chooseWorker returns the active worker with isEligible that will finish another job first, or nil.
func (p *pool) chooseWorker(isEligible func(*remoteWorker) bool) *remoteWorker {
	candidates := slices.DeleteFunc(slices.Clone(p.workers), func(worker *remoteWorker) bool {
		return !worker.isActive() || len(worker.jobs) >= MaxWorkerJobs || !isEligible(worker)
	})
	worker, _ := p.selector.Pick(p.env.Now(), candidates)
	return worker
}

func (p *pool) sendJob(job *pooledJob, worker *remoteWorker) {
	p.nextJobID++
	job.id, job.lastWorker = p.nextJobID, worker
	job.remoteAttemptCount++
	now, queueLength := p.env.Now(), len(worker.jobs)+1
	expectedTime := max(p.estimateQueueTime(worker), job.cost/time.Duration(worker.coreCount))
	worker.jobs = append(worker.jobs, &remoteJob{
		pooledJob: job, attemptID: job.id, priority: job.priority, queueLength: queueLength,
		sentAt: now, dueAt: now.Add(2*expectedTime + timeoutMargin),
	})
	worker.load[job.priority] += job.cost
	p.selector.StartRequest(worker)
	p.hedgeBudget.Earn(len(job.tasks))
	p.env.Send(&job.Job, worker.id)
	if worker.cancelTimer == nil {
		p.scheduleCheck(worker)
	}
}

func (p *pool) scheduleCheck(worker *remoteWorker) {
	worker.state = max(worker.state, workerWaiting)
	timeout := p.selector.GetTimeout(p.env.Now(), worker, timeoutMargin+p.env.GetLink(worker.id).RoundTrip)
	worker.cancelTimer = p.env.After(timeout, func() { p.checkWorker(worker) })
}

// checkWorker runs periodically while worker has jobs. It suspends the worker after two intervals without an
// answer, so that one stall of the executor, however long, suspends none.
func (p *pool) checkWorker(worker *remoteWorker) {
	switch {
	case len(worker.jobs) == 0:
		worker.cancelTimer = nil
		return
	case worker.state == workerProbed:
		p.suspendWorker(worker)
	default:
		if worker.state == workerWaiting {
			worker.state = workerProbed
			p.sendProbe(worker)
		}
		p.hedgeOverdueJobs(worker)
		p.scheduleCheck(worker)
	}
	p.dispatchJobs()
}

func (p *pool) hedgeOverdueJobs(worker *remoteWorker) {
	now := p.env.Now()
	for _, job := range worker.jobs {
		if now.After(job.dueAt) && job.dependsOn(worker) && p.hedgeBudget.Spend(len(job.tasks)) {
			p.retryJob(job.pooledJob, worker)
		}
	}
}

// suspendWorker lets others run the jobs of worker too. Its own results still count if they are first.
func (p *pool) suspendWorker(worker *remoteWorker) {
	worker.state = workerSuspended
	p.metrics.activeWorkers.Dec()
	p.updateLocalCores()
	for _, job := range worker.jobs {
		job.queueLength = 0
		p.retryJob(job.pooledJob, worker)
	}
	p.repeatProbe(worker, timeoutMargin)
}

// retryJob queues job again if only worker can answer it. A block may be waiting for it, so it becomes urgent.
func (p *pool) retryJob(job *pooledJob, worker *remoteWorker) {
	if job.dependsOn(worker) {
		job.priority, job.lastWorker, job.failedWorker = priorityUrgent, nil, worker
		p.queue = append(p.queue, job)
		p.metrics.retriedJobs.Inc()
	}
}

func (p *pool) handleJobResult(sender peer.ID, result *JobResult) {
	index := slices.IndexFunc(p.workers, func(worker *remoteWorker) bool { return worker.id == sender })
	if index < 0 || result.id > p.nextJobID {
		return
	}
	worker, now := p.workers[index], p.env.Now()
	worker.coreCount = max(int(result.status.coreCount), 1)
	if !worker.isActive() {
		worker.cancelTimer()
		p.scheduleCheck(worker)
		p.metrics.activeWorkers.Inc()
		p.updateLocalCores()
	}
	worker.state = workerAnswered
	p.updateEpoch(worker, result.status.epoch)
	for _, job := range worker.takeEndedJobs(result) {
		p.selector.FinishRequest(worker)
		if job.attemptID != result.id || len(result.results) != len(job.tasks) {
			p.retryJob(job.pooledJob, worker)
			continue
		}
		if job.queueLength > 0 {
			p.selector.RecordLatency(now, worker, now.Sub(job.sentAt)/time.Duration(job.queueLength))
		}
		p.answerJob(job.pooledJob, result.results)
	}
	p.dispatchJobs()
}

// takeEndedJobs removes the job that result answers, and the earlier ones that the worker does not have. Those,
// or their results, were lost.
func (w *remoteWorker) takeEndedJobs(result *JobResult) (ended []*remoteJob) {
	w.jobs = slices.DeleteFunc(w.jobs, func(job *remoteJob) bool {
		hasEnded := job.attemptID == result.id || job.attemptID < min(result.id, result.status.firstOpenID)
		if hasEnded {
			w.load[job.priority] -= job.cost
			ended = append(ended, job)
		}
		return hasEnded
	})
	return ended
}

// sendProbe sends an empty job, which a worker answers at once. The job names the rules, so a worker that lacks
// them never answers.
func (p *pool) sendProbe(worker *remoteWorker) {
	p.nextJobID++
	p.env.Send(&Job{id: p.nextJobID, environment: makeRunEnvironment(p.committee, p.parameters, 0)}, worker.id)
}

// repeatProbe probes the suspended worker now, and again with backoff from interval.
func (p *pool) repeatProbe(worker *remoteWorker, interval time.Duration) {
	p.sendProbe(worker)
	worker.cancelTimer = p.env.After(interval, func() {
		p.repeatProbe(worker, backoff.ComputeDelay(interval, 1, maxProbeInterval))
	})
}
