package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A search asks searchAttempts times, searchInterval apart, before the batch is attested missing.
	searchAttempts = 4
	searchInterval = 400 * time.Millisecond
	// An executor may have searchBurst searches charged to it. A charge expires after searchCharge,
	// or when the search fails, so only requests for available batches are limited in rate.
	searchBurst  = 128
	searchCharge = 30 * time.Second
)

// batchSearch is the attempt to obtain one ordered batch for the executors that lack it.
type batchSearch struct {
	void         protocol.Void
	header       protocol.BatchHeader
	requesters   []peer.ID
	attemptCount int
	// repliers holds the senders whose reply was or is being checked.
	repliers []peer.ID
	// refund cancels the charge of the first requester.
	refund func()
}

// batchSearcher answers missing-batch challenges.
type batchSearcher struct {
	*localNode
	// findBatch is disputeRules.findMissingBatch.
	findBatch func(peer.ID, protocol.Void) *protocol.BatchHeader
	// onFailure is called when no holder has supplied a batch.
	onFailure func(protocol.Void)

	searches map[protocol.BatchHeader]*batchSearch
	charges  map[peer.ID]int
}

func startBatchSearcher(local *localNode, findBatch func(peer.ID, protocol.Void) *protocol.BatchHeader, onFailure func(protocol.Void)) *batchSearcher {
	b := &batchSearcher{localNode: local, findBatch: findBatch, onFailure: onFailure, searches: map[protocol.BatchHeader]*batchSearch{}, charges: map[peer.ID]int{}}
	node.Handle(b.env, b.handleMissingBatch, peer.Executor)
	node.Handle(b.env, b.handleBatchReply, peer.Executor, peer.Collector)
	return b
}

// isSearching reports whether a batch at or below height is searched for.
func (b *batchSearcher) isSearching(height uint64) bool {
	for _, search := range b.searches {
		if search.void.Height <= height {
			return true
		}
	}
	return false
}

func (b *batchSearcher) handleMissingBatch(sender peer.ID, message *protocol.MissingBatch) {
	header := b.findBatch(sender, message.Batch)
	if header == nil {
		return
	}
	if search := b.searches[*header]; search != nil {
		if !slices.Contains(search.requesters, sender) {
			search.requesters = append(search.requesters, sender)
		}
		return
	}
	if b.charges[sender] >= searchBurst {
		return
	}
	search := &batchSearch{void: message.Batch, header: *header, requesters: []peer.ID{sender}, refund: b.chargeSearch(sender)}
	b.searches[*header] = search
	b.continueSearch(search)
}

func (b *batchSearcher) chargeSearch(executor peer.ID) (refund func()) {
	b.charges[executor]++
	cancel := b.env.After(searchCharge, func() { b.charges[executor]-- })
	expiresAt := b.env.Now().Add(searchCharge)
	return func() {
		if b.env.Now().Before(expiresAt) {
			cancel()
			b.charges[executor]--
		}
	}
}

// continueSearch asks two random holders first, since the batch is usually available, then all.
func (b *batchSearcher) continueSearch(search *batchSearch) {
	if b.searches[search.header] != search {
		return
	}
	if search.attemptCount == searchAttempts {
		delete(b.searches, search.header)
		search.refund()
		b.onFailure(search.void)
		return
	}
	holders := slices.Clone(b.executors)
	for _, collector := range b.committee.GetCluster(search.header.Author) {
		holders = append(holders, peer.ID{Role: peer.Collector, Index: collector})
	}
	if search.attemptCount == 0 {
		b.env.Random().Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
		holders = holders[:2]
	}
	search.attemptCount++
	b.env.Send(&protocol.BatchRequest{Header: search.header}, holders...)
	b.env.After(searchInterval, func() { b.continueSearch(search) })
}

func (b *batchSearcher) handleBatchReply(sender peer.ID, reply *protocol.BatchReply) {
	search := b.searches[reply.Batch.Header]
	if search == nil || slices.Contains(search.repliers, sender) {
		return
	}
	search.repliers = append(search.repliers, sender)
	var err error
	b.env.Go(func() { err = reply.Batch.CheckContent() }, func() {
		if err == nil && b.searches[search.header] == search {
			delete(b.searches, search.header)
			b.env.Send(reply, search.requesters...)
		}
	})
}
