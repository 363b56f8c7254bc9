package execution

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// maxRemoteCores keeps the outstanding jobs of one worker below MaxWorkerJobs.
	maxRemoteCores = 64
	// MaxWorkerJobs is more than the jobs that an Engine leaves outstanding at one worker.
	MaxWorkerJobs = 1024

	// A job is overdue after twice its expected duration and overdueMargin.
	overdueMargin = 10 * time.Millisecond
	// delaySampleCount is the number of results over which a worker's delay is averaged.
	delaySampleCount = 8

	minProbeInterval, maxProbeInterval = 20 * time.Millisecond, time.Second
)

// remoteWorker is the pool's view of a worker. It is suspended, and gets only probes, until its first
// answer and while it has an overdue job.
type remoteWorker struct {
	target
	id peer.ID
	// jobs holds the unanswered jobs in ascending order of attemptID.
	jobs []*remoteJob
	// delay is the mean time that a job takes beyond target.estimateDuration, mostly the round trip.
	delay time.Duration
	// cancelProbe is nil unless the worker is suspended.
	cancelProbe func()
	// epoch is the one that the worker reported last. updatedAt is when it was sent the next.
	epoch     uint64
	updatedAt time.Time
}

func (w *remoteWorker) isActive() bool { return w.cancelProbe == nil }

// remoteJob is one attempt at a job.
type remoteJob struct {
	*pooledJob
	attemptID         uint64
	expectedAt, dueAt time.Time
	// assumedDelay is the part of expectedAt that is the worker's delay.
	assumedDelay time.Duration
	isOverdue    bool
	cancelTimer  func()
}

// chooseWorker returns the worker with space that would finish a job of cost first, or nil.
func (p *pool) chooseWorker(cost time.Duration, isSpeculative bool) (chosen *remoteWorker, minDuration time.Duration) {
	maxQueueTime := maxUrgentQueueTime
	if isSpeculative {
		maxQueueTime = maxSpeculativeQueueTime
	}
	for _, worker := range p.workers {
		if !worker.isActive() || worker.estimateDuration(0, isSpeculative) >= maxQueueTime {
			continue
		}
		if duration := worker.delay + worker.estimateDuration(cost, isSpeculative); chosen == nil || duration < minDuration {
			chosen, minDuration = worker, duration
		}
	}
	return chosen, minDuration
}

// sumWorkerSpeed includes a suspended worker until its link is down. Its jobs may be overdue because the
// executor itself is slow, which local runs would make worse.
func (p *pool) sumWorkerSpeed() (speed float64) {
	for _, worker := range p.workers {
		if worker.isActive() || p.env.GetLink(worker.id).Up {
			speed += worker.getSpeed()
		}
	}
	return speed
}

func (p *pool) sendJob(job *pooledJob, worker *remoteWorker) {
	p.nextJobID++
	job.id = p.nextJobID
	job.remoteAttemptCount++
	now, duration := p.env.Now(), worker.delay+worker.estimateDuration(job.cost, job.priority == prioritySpeculative)
	attempt := &remoteJob{
		pooledJob: job, attemptID: job.id, assumedDelay: worker.delay, expectedAt: now.Add(duration), dueAt: now.Add(2*duration + overdueMargin),
	}
	attempt.cancelTimer = p.env.After(attempt.dueAt.Sub(now), func() { p.handleOverdueJob(attempt, worker) })
	worker.addJob(job, +1)
	worker.jobs = append(worker.jobs, attempt)
	p.env.Send(&job.Job, worker.id)
}

// handleOverdueJob lets another target run job too. The result of worker still counts if it is first.
func (p *pool) handleOverdueJob(job *remoteJob, worker *remoteWorker) {
	if job.isOverdue = true; worker.isActive() {
		p.metrics.activeWorkers.Dec()
		p.probeWorker(worker, minProbeInterval)
	}
	p.retryJob(job.pooledJob)
	p.dispatchJobs()
}

func (p *pool) retryJob(job *pooledJob) {
	if job.dependsOnWorkers() {
		p.queue, job.isQueued = slices.Insert(p.queue, 0, job), true
		p.metrics.retriedJobs.Inc()
	}
}

func (p *pool) handleJobResult(sender peer.ID, result *JobResult) {
	index := slices.IndexFunc(p.workers, func(worker *remoteWorker) bool { return worker.id == sender })
	if index < 0 {
		return
	}
	worker, status := p.workers[index], result.status
	worker.coreCount, worker.slowdown = min(max(int(status.coreCount), 1), maxRemoteCores), max(float64(status.slowdownPercent)/100, 1)
	p.updateEpoch(worker, status.epoch)
	for _, job := range worker.takeEndedJobs(result.id, status.isIdle && result.id <= p.nextJobID) {
		if job.attemptID == result.id && len(result.results) == len(job.tasks) {
			worker.measureDelay(job, p.env.Now())
			p.answerJob(job.pooledJob, result.results)
		} else {
			p.retryJob(job.pooledJob)
		}
	}
	if !worker.isActive() && !slices.ContainsFunc(worker.jobs, func(job *remoteJob) bool { return job.isOverdue }) {
		worker.cancelProbe()
		worker.cancelProbe = nil
		p.metrics.activeWorkers.Inc()
	}
	p.dispatchJobs()
}

// takeEndedJobs removes the job that was answered. If the worker was then idle, it also removes the
// earlier ones, because they or their results were lost.
func (w *remoteWorker) takeEndedJobs(answeredID uint64, isIdle bool) (ended []*remoteJob) {
	w.jobs = slices.DeleteFunc(w.jobs, func(job *remoteJob) bool {
		hasEnded := job.attemptID == answeredID || isIdle && job.attemptID < answeredID
		if hasEnded {
			job.cancelTimer()
			w.addJob(job.pooledJob, -1)
			ended = append(ended, job)
		}
		return hasEnded
	})
	return ended
}

// measureDelay counts an overdue result as if it had arrived when it was due, so that a pause has no
// lasting effect.
func (w *remoteWorker) measureDelay(job *remoteJob, now time.Time) {
	sample := job.assumedDelay + min(now.Sub(job.expectedAt), job.dueAt.Sub(job.expectedAt))
	w.delay += (max(sample, 0) - w.delay) / delaySampleCount
}

// probeWorker sends an empty job now, and again with backoff from interval until the worker is active.
// The job names the rules, so a worker that lacks them never answers.
func (p *pool) probeWorker(worker *remoteWorker, interval time.Duration) {
	p.nextJobID++
	p.env.Send(&Job{id: p.nextJobID, environment: makeRunEnvironment(p.committee, p.parameters, 0)}, worker.id)
	worker.cancelProbe = p.env.After(interval, func() { p.probeWorker(worker, backoff.ComputeDelay(interval, 1, maxProbeInterval)) })
}
