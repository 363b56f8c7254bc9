package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// retriedHeights is the number of lowest unsealed heights whose messages are repeated.
	retriedHeights = 32
	// probeInterval is the time without a seal after which messages are repeated. Those of the lowest
	// height have no backoff, which would delay the end of a partition.
	probeInterval = 400 * time.Millisecond
	// maxRetryDelay caps the backoff of repeated messages.
	maxRetryDelay = 4 * time.Second
	// sealRequestTimeout is the time after which another peer is asked for seal records.
	sealRequestTimeout = 300 * time.Millisecond
	// maxOpenRequests is the number of recently asked peers whose seal records are accepted.
	maxOpenRequests = 8
)

// recovery is the state of the retries and of the catch-up.
type recovery struct {
	// The lowest unsealed height is repeated at probeAt, and the others too from retryAt on.
	probeAt, retryAt time.Time
	retryCount       int
	// peerHeights holds the sealed height that each peer claimed since it was last asked.
	peerHeights map[peer.ID]uint64
	// requestAt is the earliest time of the next SealRequest.
	requestAt time.Time
	fetcher   *follower.RecordFetcher
}

func (s *Sealer) restartStallTimers() {
	r := &s.recovery
	r.probeAt = s.env.Now().Add(probeInterval)
	r.retryAt, r.retryCount = r.probeAt, 0
}

// retryStalledHeights fetches the seals that exist elsewhere and, if the sealed height has not risen
// for a timeout, repeats what other nodes may lack.
func (s *Sealer) retryStalledHeights() {
	now, r := s.env.Now(), &s.recovery
	if s.getSealedHeight() >= s.tip.Height {
		s.restartStallTimers()
		return
	}
	lowest := s.getHeight(s.getSealedHeight() + 1)
	s.requestSeals()
	if lowest == nil || now.Before(r.probeAt) {
		return
	}
	heightCount := uint64(1)
	if r.probeAt = now.Add(probeInterval); !now.Before(r.retryAt) {
		heightCount, r.retryAt = retriedHeights, now.Add(backoff.ComputeDelay(probeInterval, r.retryCount, maxRetryDelay))
		r.retryCount++
	}
	s.env.Send(s.makeSealStatus(), s.peers...)
	// Nobody can vote above a height that lacks approvals, so repeats there would only add load.
	isVotable := true
	for _, state := range s.listLowestHeights(heightCount) {
		s.repeatAttestations(state)
		approved := state.findApproved()
		if isVotable = isVotable && approved != nil; isVotable {
			s.repeatVote(state, approved)
		}
	}
	if s.decisions.hasVoidVotes(lowest.height) {
		s.voteToKeep(lowest)
	}
}

func (s *Sealer) repeatAttestations(state *heightState) {
	for batchIndex := range s.commitments.GetAttested(state.height).All() {
		if decision := (protocol.Decision{Kind: protocol.VoidBatch, Height: state.height, Index: batchIndex}); s.decisions.canRepeatVote(decision) {
			s.decisions.castVote(decision)
		}
	}
}

// repeatVote repeats the node's vote for the approved result r, and forwards the approved result
// to the peers that have not voted for it.
func (s *Sealer) repeatVote(state *heightState, r *resultState) {
	if state.seal != nil || s.env.Now().Sub(r.approvedAt) < probeInterval/2 {
		return
	}
	if r.vote != nil {
		s.env.Send(r.vote, s.peers...)
	}
	recipients := slices.DeleteFunc(slices.Clone(s.peers), func(id peer.ID) bool {
		vote := state.votes[id.Index]
		return vote != nil && vote.ResultID == r.id
	})
	s.env.Send(&approvedNotice{Approved: *r.approved}, recipients...)
}

func (s *Sealer) makeSealStatus() *sealStatus {
	return &sealStatus{Height: s.getSealedHeight(), AbstainThroughHeight: s.commitments.GetAbstentionHeight()}
}

func (s *Sealer) handleSealStatus(sender peer.ID, status *sealStatus) {
	if status.Height < s.getSealedHeight() {
		s.env.Send(s.makeSealStatus(), sender)
	}
	s.recovery.peerHeights[sender] = status.Height
	s.recordAbstention(sender.Index, status.AbstainThroughHeight)
	s.requestSeals()
}

// listSealSources returns the nodes that claim the next seal or, if there are none and that seal is known to exist,
// all connected peers. In a stall, it then returns the executors half of the time, because every peer may have lost
// the record.
func (s *Sealer) listSealSources() []peer.ID {
	nextHeight := s.getSealedHeight() + 1
	var claiming, connected []peer.ID
	state := s.heights[nextHeight]
	isSealed := max(s.tip.ChainState.SealedHeight, s.provenHeight) >= nextHeight || (state != nil && state.seal != nil)
	fallbackRole := peer.Consensus
	isStalled := s.recovery.retryCount > 0 || !s.env.Now().Before(s.recovery.probeAt)
	if isSealed && isStalled && s.env.Random().IntN(2) == 0 {
		fallbackRole = peer.Executor
	}
	for _, id := range slices.Concat(s.peers, s.executors) {
		switch {
		case s.faulty.hasPeer(id):
		case s.recovery.peerHeights[id] >= nextHeight:
			claiming = append(claiming, id)
		case isSealed && id.Role == fallbackRole && s.env.GetLink(id).Up:
			connected = append(connected, id)
		}
	}
	if len(claiming) > 0 {
		return claiming
	}
	return connected
}

// requestSeals asks a random source for seal records, unless a request is in progress.
func (s *Sealer) requestSeals() {
	r := &s.recovery
	if r.fetcher.IsVerifying() || s.getSealedHeight() >= s.tip.Height || s.env.Now().Before(r.requestAt) {
		return
	}
	sources := s.listSealSources()
	if len(sources) == 0 {
		return
	}
	source := sources[s.env.Random().IntN(len(sources))]
	delete(r.peerHeights, source)
	r.requestAt = s.env.Now().Add(sealRequestTimeout)
	r.fetcher.SendRequest(source, s.getNextHeight())
}

// selectNextHeights returns the heights that continue the sealed chain with a reply that starts at firstHeight.
func (s *Sealer) selectNextHeights(firstHeight uint64) heights.Range {
	if !s.canSkipTo(firstHeight) {
		firstHeight = s.getSealedHeight() + 1
	}
	return heights.Range{First: firstHeight, Last: s.tip.Height}
}

// appendFetchedSeals is the fetcher's OnVerified.
func (s *Sealer) appendFetchedSeals(sender peer.ID, records []*protocol.SealRecord, err error) {
	s.recovery.requestAt = time.Time{}
	for _, record := range records {
		if height := record.Approved.Result.Header.Height; height > s.getSealedHeight()+1 && s.canSkipTo(height) {
			s.skipToRecord(record)
		} else if height == s.getSealedHeight()+1 && height >= s.config.LowestHeight && s.appendSeal(record) {
			s.metrics.fetchedSeals.Inc()
		}
	}
	if err != nil {
		s.faulty.addPeer(sender, err.Error())
	} else if sender.Role == peer.Executor {
		// Executors send no sealStatus, so one that has served records is asked for the next ones too.
		s.recovery.peerHeights[sender] = s.getSealedHeight() + 1
	}
	s.advanceHeights()
	s.requestSeals()
}
