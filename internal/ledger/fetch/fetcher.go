package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
)

const (
	// retryDelay is the time after which a job without a usable source looks for one again.
	retryDelay = 50 * time.Millisecond
	// refusalDelay is the time after a refusal for which a source is not asked again for an object of that kind.
	refusalDelay = 100 * time.Millisecond
	// maxTimeoutFactor bounds the growth of a job's timeout, which doubles with each transfer that is delivering.
	maxTimeoutFactor = 8
	// A source's latency is measured again after latencyLifetime. If it was late, its round trip counts latePenalty longer until then.
	latencyLifetime = time.Minute
	latePenalty     = 50 * time.Millisecond
	// A source that loses against a later request is ejected for this long.
	minEjection, maxEjection = time.Second, 16 * time.Second
	// lateLifetime is the least time for which a late reply counts in CountLateSources.
	lateLifetime = 5 * time.Second
)

// fetchingRoles holds the roles that may run a Fetcher or a Server.
var fetchingRoles = []peer.Role{peer.Executor, peer.Gateway, peer.Consensus}

// Fetcher runs the jobs of a node. A node has at most one in each epoch. It may be used only from the loop.
type Fetcher struct {
	env      node.Env
	sources  map[peer.ID]*source
	selector *selector.Selector[peer.ID]
	// bans is indexed by kind, because an honest source may pass on the false blocks of its archive.
	bans [kindCount]node.BanList
	// waiting holds the jobs without a transfer, oldest first.
	waiting []*Job
	lastID  uint64
	// winningLatency is the time that the last delivered transfer took.
	winningLatency time.Duration

	invalidCounter prometheus.Counter
}

// NewFetcher registers the handlers of the replies.
func NewFetcher(env node.Env) *Fetcher {
	f := &Fetcher{
		// The random start keeps the replies to an earlier process from matching.
		env: env, sources: map[peer.ID]*source{}, lastID: env.Random().Uint64N(1 << 40),
		invalidCounter: node.NewCounter(env, "remint_fetch_invalid_objects_total", "Fetched objects that failed their checks."),
	}
	f.selector = selector.New(selector.Config[peer.ID]{
		MinEjection: minEjection, MaxEjection: maxEjection, LatencyLifetime: latencyLifetime,
		EstimateLatency: func(id peer.ID) time.Duration {
			if from := f.sources[id]; from != nil && from.wasLate {
				return env.GetLink(id).RoundTrip + latePenalty
			}
			return env.GetLink(id).RoundTrip
		},
	})
	node.Handle(env, f.handleFragment, fetchingRoles...)
	node.Handle(env, f.handleRefusal, fetchingRoles...)
	node.Handle(env, f.handleProbeReply, fetchingRoles...)
	return f
}

// BanSource keeps the jobs of kind from asking id for node.TemporaryBan. It blames nobody.
func (f *Fetcher) BanSource(kind Kind, id peer.ID) {
	f.bans[kind].BanWithoutBlame(f.env, id, node.TemporaryBan)
}

// IsBanned reports whether id has recently sent an invalid object of kind, or was passed to BanSource.
func (f *Fetcher) IsBanned(kind Kind, id peer.ID) bool { return f.bans[kind].IsBanned(f.env, id) }

// IsResponsive reports whether the member id has a link, and is neither ejected nor silent.
func (f *Fetcher) IsResponsive(id peer.ID) bool {
	now, from := f.env.Now(), f.sources[id]
	return f.env.GetLink(id).Up && !f.selector.IsEjected(now, id) && (from == nil || !from.isSilent(now))
}

// CountLateSources returns the number of members that are delivering objects, but late. If more than may be faulty are, the
// bottleneck is the node's own link.
func (f *Fetcher) CountLateSources() (count int) {
	now := f.env.Now()
	for id, from := range f.sources {
		isLate := from.isSilent(now) || now.Sub(from.lateAt) < rateInterval
		if id.Role != peer.Gateway && isLate && now.Sub(from.deliveredAt) < max(lateLifetime, f.selector.GetLatency(now, id)) {
			count++
		}
	}
	return count
}

func (f *Fetcher) getSource(id peer.ID) *source {
	if f.sources[id] == nil {
		f.sources[id] = &source{id: id, windowBytes: initialWindowBytes, refusedAt: map[Kind]time.Time{}}
	}
	return f.sources[id]
}

// forgetGateway deletes from, which has no transfer, if it is a gateway, because those are unbounded in number.
func (f *Fetcher) forgetGateway(from *source) {
	if from.id.Role == peer.Gateway {
		delete(f.sources, from.id)
		f.selector.Forget(from.id)
	}
}

func (f *Fetcher) recordLatency(t *transfer) {
	now := f.env.Now()
	t.source.measuredAt, t.source.wasLate = now, now.Sub(t.startedAt) > t.timeout
	f.selector.RecordLatency(now, t.source.id, now.Sub(t.startedAt))
}

// advanceJob asks a further source if that is due and possible, and schedules its next call.
func (f *Fetcher) advanceJob(job *Job) {
	if job.isEnded || job.checkCount > 0 {
		return
	}
	target, delay := f.selectSource(job)
	if target != nil {
		f.startTransfer(job, target)
		delay = job.spec.Timeout
	}
	f.scheduleJob(job, delay)
}

func (f *Fetcher) scheduleJob(job *Job, delay time.Duration) {
	if job.cancelTimer(); !job.isEnded {
		f.setWaiting(job, job.IsWaiting())
		job.cancelTimer = f.env.After(delay, func() { f.advanceJob(job) })
	}
}

func (f *Fetcher) setWaiting(job *Job, isWaiting bool) {
	if index := slices.Index(f.waiting, job); index < 0 && isWaiting {
		f.waiting = append(f.waiting, job)
	} else if index >= 0 && !isWaiting {
		f.waiting = slices.Delete(f.waiting, index, index+1)
	}
}

// startWaitingJobs gives a window that has become free to the oldest jobs.
func (f *Fetcher) startWaitingJobs() {
	for _, job := range slices.Clone(f.waiting) {
		if job.IsWaiting() {
			if target, _ := f.selectSource(job); target != nil {
				f.startTransfer(job, target)
				f.scheduleJob(job, job.spec.Timeout)
			}
		}
	}
}

// candidate is a source that a job may ask.
type candidate struct {
	id       peer.ID
	askCount int
	// isPreferred is true for a responsive source that has not just refused an object of the job's kind.
	isPreferred, hasCapacity bool
}

// selectSource returns the source that job should ask now, or nil and the time after which there may be one.
func (f *Fetcher) selectSource(job *Job) (target *source, delay time.Duration) {
	now, isHedge := f.env.Now(), len(job.transfers) > 0
	var waitTime time.Duration
	if delay = retryDelay; isHedge {
		waitTime = now.Sub(job.transfers[len(job.transfers)-1].startedAt).Abs()
		delay = max(retryDelay, min(waitTime/4, time.Second))
	}
	var candidates []candidate
	for _, id := range job.spec.ListSources() {
		if id == f.env.Self() || job.hasTransfer(id) || f.IsBanned(job.spec.Kind, id) {
			continue
		}
		from := cmp.Or(f.sources[id], &source{id: id})
		c := candidate{id: id, askCount: job.askCounts[node.GetParty(f.env, id)]}
		hasRefused := now.Sub(from.refusedAt[job.spec.Kind]).Abs() < refusalDelay
		if hasRefused && c.askCount > 0 || from.isSilent(now) {
			continue
		}
		if isHedge {
			if remaining := f.computeHedgeDelay(job, from) - waitTime; remaining > 0 {
				delay = min(delay, remaining)
				continue
			}
		}
		c.isPreferred, c.hasCapacity = !hasRefused && f.IsResponsive(id), from.hasCapacity(job.spec.ExpectedBytes, isHedge)
		candidates = append(candidates, c)
	}
	ids := listBestCandidates(candidates, isHedge)
	if len(ids) == 0 {
		return nil, delay
	}
	if !job.spec.KeepsOrder {
		ids[0], _ = f.selector.Pick(now, ids)
	}
	return f.getSource(ids[0]), 0
}

// listBestCandidates returns the candidates with capacity that rank first. Each party is asked once before any is asked twice, so
// that faulty ones cannot take turns. A job without a transfer waits for a preferred source that it has not asked.
func listBestCandidates(candidates []candidate, isHedge bool) (ids []peer.ID) {
	getRank := func(c candidate) int {
		if c.isPreferred {
			return 2 * c.askCount
		}
		return 2*c.askCount + 1
	}
	isFullExcluded := isHedge || !slices.ContainsFunc(candidates, func(c candidate) bool { return getRank(c) == 0 })
	if candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return isFullExcluded && !c.hasCapacity }); len(candidates) == 0 {
		return nil
	}
	bestRank := getRank(slices.MinFunc(candidates, func(a, b candidate) int { return getRank(a) - getRank(b) }))
	for _, c := range candidates {
		if c.hasCapacity && getRank(c) == bestRank {
			ids = append(ids, c.id)
		}
	}
	return ids
}

// computeHedgeDelay returns the time that the last transfer of job gets before from is asked too. It depends on the speed of
// from, and not on that of the awaited source, which may be faulty.
func (f *Fetcher) computeHedgeDelay(job *Job, from *source) time.Duration {
	now, timeout, deliveringCount := f.env.Now(), job.spec.Timeout, 0
	for _, t := range job.transfers {
		if t.size > 0 {
			deliveringCount++
		}
	}
	latency := f.selector.GetTimeout(now, from.id, 0)
	if now.Sub(from.measuredAt).Abs() >= latencyLifetime {
		latency = max(latency, min(f.winningLatency, 2*timeout))
	}
	// The samples of an idle source may be of a partition or a backlog that has ended, and nothing replaces them.
	if len(from.transfers) == 0 && deliveringCount == 0 {
		latency = min(latency, timeout)
	}
	if index := slices.IndexFunc(from.transfers, func(t *transfer) bool { return !t.isPending }); index >= 0 {
		latency = max(latency, now.Sub(from.transfers[index].startedAt))
	}
	minDelay := backoff.ComputeDelay(timeout, max(deliveringCount-1, 0), maxTimeoutFactor*timeout)
	return max(minDelay+2*f.env.GetLink(from.id).RoundTrip, 2*latency)
}
