package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A reply waits for a seal, so many requests must be in flight. maxActivePages includes the
	// replies that wait for one of maxPageJobs, and bounds the memory of a sync to about 40 MB.
	maxActivePages        = 256
	maxSourcePageRequests = 48
	maxPageJobs           = 4
	// maxRangeSplits bounds the ranges that one page adds. Only the largest subtrees are worth it.
	maxRangeSplits = 3

	pageRateInterval = time.Second
	// After pageRequestTimeout a range is requested again, and the first reply to any of its requests is used.
	pageRequestTimeout = pageSealTimeout + time.Second
	// A sync that stores no page for snapshotTimeout is abandoned, and replay continues.
	snapshotTimeout = 10 * time.Second
	// Both timeouts double, up to maxTimeoutDoublings times, after each abandoned sync in which a request has timed out,
	// and whenever f+1 executors have sent late pages. A slow link, or an executor that is far ahead of the seals, delays every page.
	maxTimeoutDoublings = 3
)

// pageFetch is one request, and then its reply.
type pageFetch struct {
	keys          state.KeyRange
	source        *source
	cancelTimeout func()
	reply         *StatePage
}

// snapshot is the progress of one sync.
type snapshot struct {
	// record has the highest height of any stored page so far as its CompleteHeight.
	record snapshotRecord
	// missing holds the ranges without a request, and requests the unanswered ones by their start.
	missing  []state.KeyRange
	requests map[state.Key]*pageFetch
	// lateSources holds, for each range that is not stored, the executors whose requests have ended without a reply.
	lateSources map[state.KeyRange][]*source
	// slowExecutors holds those that have sent a late page since the timeouts last doubled.
	slowExecutors []*source
	replies       []*pageFetch
	jobCount      int
	// pageCount and entryCount count what has been stored.
	pageCount, entryCount int
	startedAt, progressAt time.Time
	hasTimedOut           bool
	cancelRetry           func()
	done                  func(isInstalled bool)
}

func (s *snapshot) countActive() int { return len(s.requests) + len(s.replies) + s.jobCount }

// snapshotClient overwrites the state with pages from executors. Each page is proven against a seal
// of its own, from the base seal on, so together they are a checkpoint (see manifest).
type snapshotClient struct {
	env       node.Env
	committee *protocol.Committee
	ledger    *ledger
	sources   *sourceSet
	// current is nil unless pages are being fetched.
	current *snapshot
	// timeoutDoublings is reset by a complete sync.
	timeoutDoublings int
	// hasSealWaitStarted and hasSealWaitEnded are the state of the current epoch's wait in core.awaitEpochSeal.
	hasSealWaitStarted, hasSealWaitEnded bool

	entryCounter, invalidCounter prometheus.Counter
}

// followEpoch makes the executors of committee the sources, also of a sync in progress. Its writes run
// in the ledger's Env, so only its requests ended with the previous env.
func (c *snapshotClient) followEpoch(env node.Env, committee *protocol.Committee) {
	c.env, c.committee, c.sources = env, committee, newSourceSet(env, committee)
	c.hasSealWaitStarted, c.hasSealWaitEnded = false, false
	c.entryCounter = node.NewCounter(env, "remint_replica_snapshot_entries_total", "State entries fetched from executors.")
	c.invalidCounter = node.NewCounter(env, "remint_replica_invalid_pages_total", "State pages that failed their checks.")
	node.Handle(env, c.handlePage, peer.Executor)
	if s := c.current; s != nil {
		for _, start := range slices.SortedFunc(maps.Keys(s.requests), state.CompareKeys) {
			s.missing = append(s.missing, s.requests[start].keys)
			c.finishRequest(s.requests[start])
		}
		clear(s.lateSources)
		s.slowExecutors = nil
		c.advanceSync()
	}
}

// startSync fetches the state from the seal of base on. The caller writes nothing to the ledger
// until done is called, with the ledger either at that seal or still at its previous one.
func (c *snapshotClient) startSync(base snapshotRecord, done func(isInstalled bool)) {
	now := c.env.Now()
	base.CompleteHeight = c.ledger.state.completeHeight.Swap(unknownHeight)
	s := &snapshot{
		record: base, missing: []state.KeyRange{{}}, requests: map[state.Key]*pageFetch{}, lateSources: map[state.KeyRange][]*source{},
		startedAt: now, progressAt: now, cancelRetry: func() {}, done: done,
	}
	c.env.Logger().Info("fetching a snapshot", "sealed_height", c.ledger.getHeight(), "base_height", base.Seal.Header.Height)
	c.current = s
	c.advanceSync()
}

func (c *snapshotClient) advanceSync() {
	s := c.current
	s.cancelRetry()
	for ; len(s.replies) > 0 && s.jobCount < maxPageJobs; s.replies = slices.Delete(s.replies, 0, 1) {
		fetch := s.replies[0]
		s.jobCount++
		c.ledger.checkpointer.waitForSpace(func() { c.startJob(fetch) })
	}
	switch isStalled := c.env.Now().Sub(s.progressAt) > snapshotTimeout<<c.timeoutDoublings; {
	case len(s.missing) == 0 && s.countActive() == 0:
		c.current, c.timeoutDoublings = nil, 0
		c.ledger.installSnapshot(s.record, func() {
			c.env.Logger().Info("fetched a snapshot", "entry_count", s.entryCount, "page_count", s.pageCount,
				"complete_height", s.record.CompleteHeight, "duration", c.env.Now().Sub(s.startedAt))
			s.done(true)
		})
	case s.countActive() == 0 && isStalled:
		c.current = nil
		if s.hasTimedOut {
			c.timeoutDoublings = min(c.timeoutDoublings+1, maxTimeoutDoublings)
		}
		c.env.Logger().Warn("abandoned a snapshot that no executor serves", "entry_count", s.entryCount)
		c.ledger.state.completeHeight.Store(s.record.CompleteHeight)
		s.done(false)
	default:
		for !isStalled && len(s.missing) > 0 && s.countActive() < maxActivePages && c.requestPage(s.missing[0]) {
			s.missing = s.missing[1:]
		}
		s.cancelRetry = c.env.After(pullRetryDelay, c.advanceSync)
	}
}

// requestPage returns false if no executor can be asked now.
func (c *snapshotClient) requestPage(keys state.KeyRange) bool {
	s, timeout := c.current, pageRequestTimeout<<c.timeoutDoublings
	target := c.sources.selectSource(func(candidate *source, roundTrip time.Duration) (time.Duration, bool) {
		// Two silent executors that are nearest would otherwise take turns.
		lostTime := time.Duration(candidate.timeoutCount) * timeout
		return candidate.estimateWait(roundTrip) + lostTime, candidate.requestCount < candidate.getPageLimit()
	})
	if target == nil {
		return false
	}
	fetch := &pageFetch{keys: keys, source: target}
	fetch.cancelTimeout = c.env.After(timeout, func() {
		s.hasTimedOut = true
		target.timeoutCount++
		c.expireRequest(fetch)
		c.sources.reportFailure(fetch.source.id, pageRequestTimeout)
		c.retryFetch(fetch)
	})
	s.requests[keys.Start] = fetch
	target.requestCount++
	c.env.Send(&PageRequest{Keys: keys, MinHeight: s.record.Seal.Header.Height}, target.id)
	return true
}

func (c *snapshotClient) finishRequest(fetch *pageFetch) {
	fetch.cancelTimeout()
	fetch.source.requestCount--
	delete(c.current.requests, fetch.keys.Start)
}

// expireRequest ends the wait for fetch, whose reply is still accepted.
func (c *snapshotClient) expireRequest(fetch *pageFetch) {
	c.finishRequest(fetch)
	if late := c.current.lateSources; !slices.Contains(late[fetch.keys], fetch.source) {
		late[fetch.keys] = append(late[fetch.keys], fetch.source)
	}
}

// recordLatePage doubles the timeouts once an honest executor has been late too.
func (c *snapshotClient) recordLatePage(from *source) {
	s := c.current
	if from.timeoutCount == 0 || slices.Contains(s.slowExecutors, from) {
		return
	}
	if s.slowExecutors = append(s.slowExecutors, from); len(s.slowExecutors) > c.committee.GetFaultBound(peer.Executor) {
		s.slowExecutors, c.timeoutDoublings = nil, min(c.timeoutDoublings+1, maxTimeoutDoublings)
	}
}

// takeLateFetch returns a fetch for page if it is a late reply that is still needed, or nil. It replaces any later request.
func (c *snapshotClient) takeLateFetch(from *source, page *StatePage) *pageFetch {
	s := c.current
	lateIndex := slices.Index(s.lateSources[page.Keys], from)
	if lateIndex < 0 {
		return nil
	}
	s.lateSources[page.Keys] = slices.Delete(s.lateSources[page.Keys], lateIndex, lateIndex+1)
	if index := slices.Index(s.missing, page.Keys); index >= 0 {
		s.missing = slices.Delete(s.missing, index, index+1)
	} else if later := s.requests[page.Keys.Start]; later != nil && later.keys == page.Keys {
		c.expireRequest(later)
	} else {
		return nil
	}
	return &pageFetch{keys: page.Keys, source: from}
}

func (c *snapshotClient) retryFetch(fetch *pageFetch) {
	c.current.missing = append(c.current.missing, fetch.keys)
	c.advanceSync()
}

func (c *snapshotClient) handlePage(sender peer.ID, page *StatePage) {
	if c.current == nil {
		return
	}
	fetch := c.current.requests[page.Keys.Start]
	from, isRefusal := c.sources.members[sender.Index], page.Seal == nil || page.Seal.Header.Height < c.current.record.Seal.Header.Height
	switch {
	case fetch != nil && fetch.source == from && fetch.keys == page.Keys:
		if c.finishRequest(fetch); isRefusal {
			c.sources.reportFailure(sender, refusalPenalty)
			c.retryFetch(fetch)
			return
		}
		from.timeoutCount = 0
	case isRefusal:
		return
	default:
		c.recordLatePage(from)
		if fetch = c.takeLateFetch(from, page); fetch == nil {
			return
		}
	}
	fetch.reply = page
	from.recordPage(c.env.Now())
	c.current.replies = append(c.current.replies, fetch)
	c.advanceSync()
}

// checkPage verifies the seal of reply and its range proof.
func checkPage(committee *protocol.Committee, reply *StatePage) (*state.RangePage, error) {
	if err := committee.VerifySeal(reply.Seal); err != nil {
		return nil, err
	}
	return state.OpenRange(reply.Seal.Header.StateRoot, reply.Proof, reply.Keys, pageLeafCount)
}

// startJob checks the reply of fetch and stores its entries, off the loop.
func (c *snapshotClient) startJob(fetch *pageFetch) {
	s, committee, height := c.current, c.committee, fetch.reply.Seal.Header.Height
	var page *state.RangePage
	var err error
	c.ledger.env.Go(func() {
		if page, err = checkPage(committee, fetch.reply); err == nil {
			c.ledger.state.applyPage(page, height)
		}
	}, func() {
		if s.jobCount--; err != nil {
			c.invalidCounter.Inc()
			// The job may outlive its epoch, and the ID then names another executor.
			if slices.Contains(c.sources.members, fetch.source) {
				c.sources.reportInvalid(fetch.source.id, err)
			}
			c.retryFetch(fetch)
			return
		}
		s.pageCount, s.entryCount, s.progressAt = s.pageCount+1, s.entryCount+len(page.Entries), c.env.Now()
		s.record.CompleteHeight = max(s.record.CompleteHeight, height)
		delete(s.lateSources, fetch.keys)
		s.addMissing(page.Remainder)
		c.ledger.checkpointer.replayBytes++ // A sweep needs a change, and snapshot pages add no replay.
		c.entryCounter.Add(float64(len(page.Entries)))
		c.advanceSync()
	})
}

// addMissing adds the consecutive ranges of remainder. It joins the first ones, and all of them if
// there are enough ranges to keep every request in use.
func (s *snapshot) addMissing(remainder []state.KeyRange) {
	if len(remainder) == 0 {
		return
	}
	splitCount := max(0, min(len(remainder)-1, maxRangeSplits, maxActivePages-len(s.missing)-s.countActive()-1))
	kept := remainder[len(remainder)-1-splitCount:]
	kept[0].Start = remainder[0].Start
	s.missing = append(s.missing, kept...)
}
