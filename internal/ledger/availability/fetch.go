package availability

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// requestFanout is the number of peers asked at once. A certificate does not reach the fetcher, and
	// a peer without the batch is silent. If 5 of 9 other executors hold it, 4 all miss it once in 126.
	requestFanout = 4
	// The time between rounds of requests grows by half, between these bounds.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second

	requestsPerSecond = 4000
	requestBurst      = 1024
)

// fetch is the search for one batch, shared by all calls of Fetch that wait for it.
type fetch struct {
	header      protocol.BatchHeader
	fingerprint protocol.Hash
	waiters     []*waiter
	// candidates holds the peers that the current pass has not asked yet.
	candidates  []peer.ID
	retryDelay  time.Duration
	cancelTimer func()
}

// waiter is one call of Fetch. done is nil after a cancellation.
type waiter struct{ done func(*protocol.Batch) }

// Fetch calls done on the loop with the batch that has header, unless cancel is called first. It
// never calls done itself. header must come from a finalized block, because a fetched batch is
// stored regardless of its author's quota. The batch is shared and read-only.
//
// Fetch tries memory, then the disk, then the other executors and the author's cluster, without end.
func (h *Holder) Fetch(header protocol.BatchHeader, done func(*protocol.Batch)) (cancel func()) {
	fingerprint := header.ComputeFingerprint()
	f := h.fetches[fingerprint]
	if f == nil {
		f = &fetch{header: header, fingerprint: fingerprint, retryDelay: minRetryDelay, cancelTimer: func() {}}
		h.fetches[fingerprint] = f
		h.startFetch(f)
	}
	w := &waiter{done}
	f.waiters = append(f.waiters, w)
	return func() {
		w.done = nil
		if h.fetches[fingerprint] != f {
			return
		}
		if f.waiters = slices.DeleteFunc(f.waiters, func(other *waiter) bool { return other == w }); len(f.waiters) == 0 {
			h.removeFetch(f)
		}
	}
}

// GetCached returns the batch with header if it is in memory, or nil. header may be untrusted. The
// batch is shared and read-only.
func (h *Holder) GetCached(header *protocol.BatchHeader) *protocol.Batch {
	fingerprint := header.ComputeFingerprint()
	return cmp.Or(h.cache.Get(fingerprint), h.getPrefetched(fingerprint))
}

func (h *Holder) startFetch(f *fetch) {
	switch batch := h.cache.Get(f.fingerprint); {
	case batch != nil:
		f.cancelTimer = h.env.After(0, func() { h.finishFetch(f.fingerprint, batch) })
	case h.store.has(f.fingerprint):
		h.env.Go(func() { batch = h.store.read(&f.header, f.fingerprint) }, func() {
			if batch != nil {
				h.finishFetch(f.fingerprint, batch)
			} else if h.fetches[f.fingerprint] == f {
				h.scheduleRequests(f)
			}
		})
	default:
		h.scheduleRequests(f)
	}
}

// scheduleRequests sends the next round of requests as soon as the rate limit allows.
func (h *Holder) scheduleRequests(f *fetch) {
	now := h.env.Now()
	f.cancelTimer = h.env.After(h.requestLimit.ReserveN(now, requestFanout).DelayFrom(now), func() {
		if len(f.candidates) == 0 {
			f.candidates = h.listCandidates(f.header.Author)
		}
		count := min(requestFanout, len(f.candidates))
		h.env.Send(&protocol.BatchRequest{Header: f.header}, f.candidates[:count]...)
		f.candidates = f.candidates[count:]
		f.cancelTimer = h.env.After(f.retryDelay, func() { h.scheduleRequests(f) })
		f.retryDelay = min(f.retryDelay*3/2, maxRetryDelay)
	})
}

// listCandidates returns the other executors and then the cluster of author, each in random order.
func (h *Holder) listCandidates(author int) []peer.ID {
	committee, random := h.config.Committee, h.env.Random()
	var candidates []peer.ID
	for _, index := range random.Perm(len(committee.Executors)) {
		candidates = append(candidates, peer.ID{Role: peer.Executor, Index: index})
	}
	cluster := committee.GetCluster(author)
	for _, index := range random.Perm(len(cluster)) {
		candidates = append(candidates, peer.ID{Role: peer.Collector, Index: cluster[index]})
	}
	return slices.DeleteFunc(candidates, func(id peer.ID) bool { return id == h.env.Self() })
}

func (h *Holder) handleReply(sender peer.ID, reply *protocol.BatchReply) {
	h.acceptFetched(sender, &reply.Batch, reply.Batch.Header.ComputeFingerprint())
}

// acceptFetched checks and delivers batch if a fetch or a prefetch waits for it.
func (h *Holder) acceptFetched(sender peer.ID, batch *protocol.Batch, fingerprint protocol.Hash) {
	if h.fetches[fingerprint] == nil && h.getPendingPrefetch(fingerprint) == nil || !hasDeclaredSize(batch) {
		return
	}
	release, ok := h.reserveWork(sender, &batch.Header)
	if !ok {
		return
	}
	var record []byte
	h.env.Go(func() { record = checkAndEncode(batch) }, func() {
		if release(); record == nil {
			return
		}
		if h.fetches[fingerprint] != nil {
			h.storeOrdered(batch, fingerprint, record)
		} else if p := h.getPendingPrefetch(fingerprint); p != nil {
			p.batch = batch
			p.done(batch)
		}
	})
}

// storeOrdered stores a checked batch of a finalized block, and charges its author regardless of any limit.
func (h *Holder) storeOrdered(batch *protocol.Batch, fingerprint protocol.Hash, record []byte) {
	h.fetchedBatches.Inc()
	if h.credits != nil {
		h.credits.chargeBatch(batch, fingerprint)
	}
	h.store.put(&batch.Header, fingerprint, record, nil)
	h.cacheBatch(fingerprint, batch)
	h.finishFetch(fingerprint, batch)
}

func (h *Holder) removeFetch(f *fetch) {
	f.cancelTimer()
	delete(h.fetches, f.fingerprint)
}

func (h *Holder) finishFetch(fingerprint protocol.Hash, batch *protocol.Batch) {
	f := h.fetches[fingerprint]
	if f == nil {
		return
	}
	h.removeFetch(f)
	for _, w := range f.waiters {
		if w.done != nil {
			w.done(batch)
		}
	}
}
