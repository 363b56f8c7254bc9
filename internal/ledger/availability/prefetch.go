package availability

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// prefetchCacheBytes bounds the batches that only an unfinalized block names.
	prefetchCacheBytes = 32 * mebibyte
	// prefetchBytesPerSecond bounds the prefetches for each source, so that a faulty one cannot displace
	// those for the others (I14). A batch counts as at least minPrefetchBytes, which bounds the requests.
	prefetchBytesPerSecond, minPrefetchBytes = 4 * mebibyte, 16 << 10
)

// prefetch is one call of Prefetch. batch is nil until a valid reply arrives.
type prefetch struct {
	batch *protocol.Batch
	done  func(*protocol.Batch)
}

// Prefetch asks all other executors once for the batch with header, unless it was offered or requested
// already. It calls done on the loop if the batch arrives, which GetCached then returns.
//
// source may have forged header, so the batch is neither stored nor charged to its author before AdoptPrefetched.
func (h *Holder) Prefetch(source peer.ID, header *protocol.BatchHeader, done func(*protocol.Batch)) {
	committee, fingerprint := h.config.Committee, header.ComputeFingerprint()
	if h.store.has(fingerprint) || h.prefetches.Get(fingerprint) != nil || committee.Batches().CheckHeader(header) != nil ||
		h.credits.isCharged(fingerprint) || !h.admitPrefetch(source, header) {
		return
	}
	h.prefetches.Add(fingerprint, &prefetch{done: done}, getCost(header))
	others := slices.DeleteFunc(committee.ListIDs(peer.Executor), func(id peer.ID) bool { return id == h.env.Self() })
	h.env.Send(&protocol.BatchRequest{Header: *header}, others...)
}

func (h *Holder) admitPrefetch(source peer.ID, header *protocol.BatchHeader) bool {
	if h.prefetchLimits[source] == nil {
		h.prefetchLimits[source] = rate.NewLimiter(prefetchBytesPerSecond, prefetchBytesPerSecond)
	}
	return h.prefetchLimits[source].AllowN(h.env.Now(), max(getCost(header), minPrefetchBytes))
}

// AdoptPrefetched stores the prefetched batches among headers, which come from a finalized block.
func (h *Holder) AdoptPrefetched(headers []protocol.BatchHeader) {
	for index := range headers {
		fingerprint := headers[index].ComputeFingerprint()
		if batch := h.getPrefetched(fingerprint); batch != nil && !h.store.has(fingerprint) {
			h.storeOrdered(batch, fingerprint, encodeRecord(batch))
		}
	}
}

func (h *Holder) getPrefetched(fingerprint protocol.Hash) *protocol.Batch {
	if p := h.prefetches.Get(fingerprint); p != nil {
		return p.batch
	}
	return nil
}

// getPendingPrefetch returns the prefetch that still lacks the batch with fingerprint, or nil.
func (h *Holder) getPendingPrefetch(fingerprint protocol.Hash) *prefetch {
	if p := h.prefetches.Get(fingerprint); p != nil && p.batch == nil && !h.store.has(fingerprint) {
		return p
	}
	return nil
}
