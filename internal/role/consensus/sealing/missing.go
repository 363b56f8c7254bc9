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
	sealer   *Sealer
	searches map[protocol.BatchHeader]*batchSearch
	charges  map[peer.ID]int
}

func startBatchSearcher(s *Sealer) {
	b := &batchSearcher{sealer: s, searches: map[protocol.BatchHeader]*batchSearch{}, charges: map[peer.ID]int{}}
	node.Handle(s.env, b.handleMissingBatch, peer.Executor)
	node.Handle(s.env, b.handleBatchReply, peer.Executor, peer.Collector)
}

func (b *batchSearcher) handleMissingBatch(sender peer.ID, message *protocol.MissingBatch) {
	s, void := b.sealer, message.Batch
	state := s.getHeight(void.Height)
	if state == nil || void.Height > s.tip.Height || s.tip.ChainState.ConvictedExecutors.Has(sender.Index) {
		return
	}
	block := s.loadBlock(state)
	if block == nil || void.BatchIndex >= len(block.Payload.Batches) || s.getVoided(state).Has(void.BatchIndex) {
		return
	}
	header := block.Payload.Batches[void.BatchIndex]
	if search := b.searches[header]; search != nil {
		if !slices.Contains(search.requesters, sender) {
			search.requesters = append(search.requesters, sender)
		}
		return
	}
	if b.charges[sender] >= searchBurst {
		return
	}
	search := &batchSearch{void: void, header: header, requesters: []peer.ID{sender}, refund: b.chargeSearch(sender)}
	b.searches[header] = search
	b.continueSearch(search)
}

func (b *batchSearcher) chargeSearch(executor peer.ID) (refund func()) {
	b.charges[executor]++
	cancel := b.sealer.env.After(searchCharge, func() { b.charges[executor]-- })
	expiresAt := b.sealer.env.Now().Add(searchCharge)
	return func() {
		if b.sealer.env.Now().Before(expiresAt) {
			cancel()
			b.charges[executor]--
		}
	}
}

// continueSearch asks two random holders first, since the batch is usually available, then all.
func (b *batchSearcher) continueSearch(search *batchSearch) {
	s := b.sealer
	if b.searches[search.header] != search {
		return
	}
	if search.attemptCount == searchAttempts {
		delete(b.searches, search.header)
		search.refund()
		s.attestVoid(search.void)
		return
	}
	holders := slices.Clone(s.executors)
	for _, collector := range s.committee.GetCluster(search.header.Author) {
		holders = append(holders, peer.ID{Role: peer.Collector, Index: collector})
	}
	if search.attemptCount == 0 {
		s.env.Random().Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
		holders = holders[:2]
	}
	search.attemptCount++
	s.env.Send(&protocol.BatchRequest{Header: search.header}, holders...)
	s.env.After(searchInterval, func() { b.continueSearch(search) })
}

func (b *batchSearcher) handleBatchReply(sender peer.ID, reply *protocol.BatchReply) {
	search := b.searches[reply.Batch.Header]
	if search == nil || slices.Contains(search.repliers, sender) {
		return
	}
	search.repliers = append(search.repliers, sender)
	var err error
	b.sealer.env.Go(func() { err = reply.Batch.CheckContent() }, func() {
		if err == nil && b.searches[search.header] == search {
			delete(b.searches, search.header)
			b.sealer.env.Send(reply, search.requesters...)
		}
	})
}

// attestVoid attests that a batch is missing, if the rules allow it.
func (s *Sealer) attestVoid(void protocol.Void) {
	decision := protocol.Decision{Kind: protocol.VoidBatch, Height: void.Height, Index: void.BatchIndex}
	state := s.getHeight(void.Height)
	if state == nil || !s.decisions.isUndecided(decision) {
		return
	}
	// The last entries of ChainState.Voids are reserved for the height whose seal frees entries.
	if void.Height > s.getSealedHeight()+1 && len(s.tip.ChainState.Voids) >= protocol.MaxVoids/2 {
		return
	}
	isStored := s.commitments.GetAttested(void.Height).Has(void.BatchIndex)
	if !s.commitments.AttestVoid(s.getChain(), void, s.decisions.countVotes(decision), func(resultID protocol.Hash) bool {
		r := state.findResult(resultID)
		return r != nil && r.superseded
	}) {
		return
	}
	if attested := s.commitments.GetAttested(void.Height); !isStored {
		s.env.Persist(s.store, s.makeHeightBatch(state, kindAttestations, protocol.Hash{}, &attested), nil)
	}
	s.decisions.castVote(decision)
}
