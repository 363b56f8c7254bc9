// Package availability holds batches for collectors and executors.
//
// A holder checks each BatchOffer against its header, syncs it, and only then answers with an
// AvailabilityVote. It serves the batch to any BatchRequest until the sealed height reaches the
// batch's ExpiryHeight (I5). A quota per author keeps faulty collectors from displacing the others.
// An executor also refuses the batches of an author whose earlier ones did not pay (package credit).
//
// The store "batches" holds the batches, ordered by ExpiryHeight. All else is rebuilt from it.
package availability

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	mebibyte = 1 << 20
	// maxPendingBytes bounds, for each peer, the batches that are being checked, synced or read.
	maxPendingBytes = 4 * mebibyte
	// staleTipSlack is the number of heights by which the holder's tip may trail the author's.
	staleTipSlack = 300
	// executorCacheBytes covers the default window, so that an executor rarely reads its disk.
	executorCacheBytes = 64 * mebibyte
	pruneInterval      = 2 * time.Second
)

// Chain is the holder's verified view of the chain, which may be stale.
type Chain interface {
	GetTip() *protocol.BlockHeader
	GetLatestSeal() protocol.Seal
}

// Config configures a Holder.
type Config struct {
	Committee *protocol.Committee
	Identity  protocol.Identity
	Chain     Chain
	// OnBatch, if not nil, receives each newly offered batch after its check and before its sync.
	// It is not called for a batch that Fetch obtained first. The batch is shared and read-only.
	OnBatch func(*protocol.Batch)
	// Memory, if not nil, is shared by the epochs of an executor's process.
	Memory *Memory
}

// Holder stores, serves and fetches batches. Its methods may be called only from the loop.
type Holder struct {
	env    node.Env
	config Config
	store  *batchStore
	cache  *cache.FIFO[protocol.Hash, *protocol.Batch]

	// credits is nil at a collector.
	credits      *authorCredits
	pendingBytes map[peer.ID]int
	// replyLimits limits the bytes served to each peer, and requestLimit the node's own requests.
	replyLimits  map[peer.ID]*rate.Limiter
	requestLimit *rate.Limiter
	fetches      map[protocol.Hash]*fetch

	prefetches     *cache.FIFO[protocol.Hash, *prefetch]
	prefetchLimits map[peer.ID]*rate.Limiter

	refusedOffers, servedBatches, fetchedBatches prometheus.Counter
	storeTimer                                   node.StageTimer
}

// NewHolder opens the store of a collector or executor and starts answering.
func NewHolder(env node.Env, config Config) (*Holder, error) {
	store, err := openBatchStore(env, config.Committee)
	if err != nil {
		return nil, err
	}
	h := &Holder{
		env: env, config: config, store: store, cache: cache.NewFIFO[protocol.Hash, *protocol.Batch](0),
		pendingBytes:   map[peer.ID]int{},
		replyLimits:    map[peer.ID]*rate.Limiter{},
		requestLimit:   rate.NewLimiter(requestsPerSecond, requestBurst),
		fetches:        map[protocol.Hash]*fetch{},
		prefetches:     cache.NewFIFO[protocol.Hash, *prefetch](prefetchCacheBytes),
		prefetchLimits: map[peer.ID]*rate.Limiter{},
		refusedOffers:  node.NewCounter(env, "remint_availability_refused_offers_total", "Offers that were invalid or exceeded a bound."),
		servedBatches:  node.NewCounter(env, "remint_availability_served_batches_total", "Batches sent in answer to a request."),
		fetchedBatches: node.NewCounter(env, "remint_availability_fetched_batches_total", "Batches obtained by a request."),
		storeTimer:     node.NewStageTimer(env, "batch_store"),
	}
	if env.Self().Role == peer.Executor {
		h.cache = cache.NewFIFO[protocol.Hash, *protocol.Batch](executorCacheBytes)
		h.credits = newAuthorCredits(config.Committee)
		if config.Memory != nil {
			config.Memory.transferSavings(config.Committee, h.credits.balances)
		}
	}
	node.Handle(env, h.handleOffer, peer.Collector)
	node.Handle(env, h.handleRequest, peer.Executor, peer.Consensus)
	node.Handle(env, h.handleReply, peer.Collector, peer.Executor, peer.Consensus)
	node.Repeat(env, pruneInterval, func() { store.prune(h.getSealedHeight()) })
	return h, nil
}

func (h *Holder) getSealedHeight() uint64 {
	return max(h.config.Chain.GetLatestSeal().Header.Height, h.config.Chain.GetTip().ChainState.SealedHeight)
}

// reserveWork counts the batch with header against the pending bytes of id, until release is called.
func (h *Holder) reserveWork(id peer.ID, header *protocol.BatchHeader) (release func(), ok bool) {
	if h.pendingBytes[id] >= maxPendingBytes {
		return nil, false
	}
	cost := getCost(header)
	h.pendingBytes[id] += cost
	return func() { h.pendingBytes[id] -= cost }, true
}

// mayPromise reports whether the holder can promise to keep the batch, from its valid header alone.
func (h *Holder) mayPromise(header *protocol.BatchHeader, fingerprint protocol.Hash) bool {
	return header.ExpiryHeight > h.getSealedHeight() &&
		header.ExpiryHeight <= h.config.Chain.GetTip().Height+protocol.MaxBatchLifetime+staleTipSlack &&
		(h.store.has(fingerprint) || h.store.hasQuota(header))
}

func (h *Holder) isAcceptedAuthor(sender peer.ID, header *protocol.BatchHeader) bool {
	self, collectors := h.env.Self(), h.config.Committee.Collectors
	return header.Author == sender.Index &&
		(self.Role != peer.Collector || collectors[self.Index].Cluster == collectors[sender.Index].Cluster)
}

func (h *Holder) handleOffer(sender peer.ID, offer *protocol.BatchOffer) {
	batch, committee := &offer.Batch, h.config.Committee
	fingerprint := batch.Header.ComputeFingerprint()
	if !h.isAcceptedAuthor(sender, &batch.Header) || committee.Batches().CheckHeader(&batch.Header) != nil ||
		!hasDeclaredSize(batch) || !h.mayPromise(&batch.Header, fingerprint) || !h.chargeOffer(batch, fingerprint) {
		h.refusedOffers.Inc()
		h.acceptFetched(sender, batch, fingerprint)
		return
	}
	release, ok := h.reserveWork(sender, &batch.Header)
	if !ok {
		h.refusedOffers.Inc()
		return
	}
	receivedAt, vote := h.env.Now(), &protocol.AvailabilityVote{Header: batch.Header}
	var record []byte
	h.env.Go(func() {
		if record = checkAndEncode(batch); record != nil {
			vote.Signature = h.config.Identity.NodeKey.Sign(committee.Statements().EncodeAvailability(fingerprint))
		}
	}, func() {
		if record == nil || !h.mayPromise(&batch.Header, fingerprint) {
			release()
			h.refusedOffers.Inc()
			return
		}
		isNew := h.store.put(&batch.Header, fingerprint, record, func() {
			release()
			h.env.Send(vote, offer.ListVoteRecipients(committee)...)
			h.storeTimer.Observe(h.env.Now().Sub(receivedAt))
		})
		h.cacheBatch(fingerprint, batch)
		if isNew && h.config.OnBatch != nil {
			h.config.OnBatch(batch)
		}
		h.finishFetch(fingerprint, batch)
	})
}

// hasDeclaredSize reports whether getCost of the header accounts for the unchecked transactions.
func hasDeclaredSize(batch *protocol.Batch) bool {
	byteCount := 0
	for _, transaction := range batch.Transactions {
		byteCount += len(transaction)
	}
	return byteCount == batch.Header.ByteCount && len(batch.Transactions) == batch.Header.TransactionCount
}

func (h *Holder) handleRequest(sender peer.ID, request *protocol.BatchRequest) {
	header := &request.Header
	fingerprint := header.ComputeFingerprint()
	if !h.store.has(fingerprint) || !h.getReplyLimit(sender).AllowN(h.env.Now(), getCost(header)) {
		return
	}
	release, ok := h.reserveWork(sender, header)
	if !ok {
		return
	}
	batch := h.cache.Get(fingerprint)
	h.env.Go(func() {
		if batch == nil {
			batch = h.store.read(header, fingerprint)
		}
		if batch != nil {
			h.env.Send(&protocol.BatchReply{Batch: *batch}, sender)
			h.servedBatches.Inc()
		}
	}, release)
}

// getReplyLimit gives an executor several times the full load, and a consensus node, which asks only
// about missing batches, less.
func (h *Holder) getReplyLimit(id peer.ID) *rate.Limiter {
	if h.replyLimits[id] == nil {
		bytesPerSecond := rate.Limit(2 * mebibyte)
		if id.Role == peer.Executor {
			bytesPerSecond = 16 * mebibyte
		}
		h.replyLimits[id] = rate.NewLimiter(bytesPerSecond, 16*mebibyte)
	}
	return h.replyLimits[id]
}

func (h *Holder) cacheBatch(fingerprint protocol.Hash, batch *protocol.Batch) {
	if h.cache.Get(fingerprint) == nil {
		h.cache.Add(fingerprint, batch, getCost(&batch.Header))
	}
}
