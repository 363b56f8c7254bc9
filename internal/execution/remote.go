package execution

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/peer"
)

const (
	// remoteCoreCredit covers a round trip and the signature check of the next job, so that a worker
	// does not idle. It is also about the longest that a job queues there.
	remoteCoreCredit = 14 * time.Millisecond
	// maxRemoteCores keeps the outstanding jobs of one worker below MaxWorkerJobs.
	maxRemoteCores = 64
	// MaxWorkerJobs is more than the jobs that an Engine leaves outstanding at one worker.
	MaxWorkerJobs = 1024

	initialJobTimeout                  = 250 * time.Millisecond
	minJobTimeout, maxJobTimeout       = 120 * time.Millisecond, 10 * time.Second
	minProbeInterval, maxProbeInterval = 20 * time.Millisecond, time.Second
)

// remoteWorker is the pool's view of a worker. It is suspended until it answers a probe, at the
// start and after each timeout.
type remoteWorker struct {
	load
	id   peer.ID
	jobs map[uint64]*remoteJob
	// timeout tends to four times the latency of a job, and doubles when it expires.
	timeout time.Duration
	// cancelProbe is nil unless the worker is suspended.
	cancelProbe func()
}

type remoteJob struct {
	*pooledJob
	sentAt        time.Time
	cancelTimeout func()
}

func (p *pool) sendJob(job *pooledJob, worker *remoteWorker) {
	p.nextJobID++
	job.id = p.nextJobID
	worker.addJob(job, +1)
	worker.jobs[job.id] = &remoteJob{job, p.env.Now(), p.env.After(worker.timeout, func() { p.suspendWorker(worker) })}
	p.env.Send(&job.Job, worker.id)
}

func (w *remoteWorker) removeJob(job *remoteJob) {
	job.cancelTimeout()
	w.addJob(job.pooledJob, -1)
	delete(w.jobs, job.id)
}

func (p *pool) handleJobResult(sender peer.ID, result *JobResult) {
	index := slices.IndexFunc(p.workers, func(worker *remoteWorker) bool { return worker.id == sender })
	if index < 0 {
		return
	}
	worker := p.workers[index]
	if job := worker.jobs[result.id]; job != nil && len(result.results) == len(job.tasks) {
		worker.removeJob(job)
		target := min(max(4*p.env.Now().Sub(job.sentAt), minJobTimeout), maxJobTimeout)
		worker.timeout = max(target, worker.timeout-(worker.timeout-target)/32)
		p.deliverResults(&job.Job, result.results)
	} else if worker.cancelProbe != nil && len(result.results) == 0 {
		worker.cancelProbe()
		worker.cancelProbe = nil
		worker.credit = time.Duration(min(max(result.coreCount, 1), maxRemoteCores)) * remoteCoreCredit
		p.metrics.activeWorkers.Inc()
	}
	p.dispatchJobs()
}

// suspendWorker moves all jobs of a worker that missed a timeout to the front of the queue.
func (p *pool) suspendWorker(worker *remoteWorker) {
	var retried []*pooledJob
	for _, id := range slices.Sorted(maps.Keys(worker.jobs)) {
		job := worker.jobs[id]
		worker.removeJob(job)
		job.timeoutCount++
		retried = append(retried, job.pooledJob)
	}
	p.queue = append(retried, p.queue...)
	p.metrics.retriedJobs.Add(float64(len(retried)))
	p.metrics.activeWorkers.Dec()
	worker.credit, worker.timeout = 0, min(2*worker.timeout, maxJobTimeout)
	p.probeWorker(worker, minProbeInterval)
	p.dispatchJobs()
}

// probeWorker sends an empty job now, and again with backoff from interval until one is answered.
func (p *pool) probeWorker(worker *remoteWorker, interval time.Duration) {
	p.env.Send(&Job{}, worker.id)
	worker.cancelProbe = p.env.After(interval, func() { p.probeWorker(worker, min(2*interval, maxProbeInterval)) })
}
