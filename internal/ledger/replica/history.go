package replica

import (
	"errors"
	"time"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A reply from the archive ends at maxHistoryRecords or maxHistoryChunks.
	maxHistoryRecords = 128
	maxHistoryChunks  = 1024
	// historyChunkBytes estimates a chunk's share of a record, with its approvals.
	historyChunkBytes = 512
	// historyTimeout is the time after which another executor is asked. It doubles, up to maxRequestTimeout, while no
	// executor answers, because further copies of a reply would only fill a slow link.
	historyTimeout = 250 * time.Millisecond
)

// historyFetcher obtains the seal records of earlier epochs, which consensus nodes do not keep, from
// the archives of executors. The last one, and its block, come from the committee's Transition.
type historyFetcher struct {
	env         node.Env
	committee   *protocol.Committee
	ledger      *ledger
	window      *window
	records     *recordCursor
	fetcher     *follower.RecordFetcher
	cancelTimer func()
	// unansweredCount counts the requests since the last valid records or refusal.
	unansweredCount int
}

func startHistoryFetcher(env node.Env, committee *protocol.Committee, l *ledger, w *window, records *recordCursor) {
	h := &historyFetcher{env: env, committee: committee, ledger: l, window: w, records: records, cancelTimer: func() {}}
	h.fetcher = follower.NewRecordFetcher(env, follower.RecordFetcherConfig{
		Committee: committee, SourceRoles: []peer.Role{peer.Executor}, MaxOpenRequests: len(committee.Executors),
		SelectHeights: h.selectHeights, OnVerified: h.addRecords,
	})
	node.Handle(env, h.handleRefusal, peer.Executor)
	env.After(0, h.fetchNext)
}

func (h *historyFetcher) fetchNext() {
	baseHeight, timeout := h.committee.GetBaseHeight(), historyTimeout
	h.cancelTimer()
	h.records.skipCommittedHeights()
	switch height := h.records.nextHeight; {
	case height > baseHeight:
		h.records.updateSealRange()
		return
	case h.fetcher.IsVerifying() || height+maxHistoryRecords > h.ledger.getHeight()+windowHeights:
	case height == baseHeight:
		transition := h.committee.Transition
		s := h.addRecord(&transition.Record)
		s.getPart(0).data = &checkedPart{resultID: s.resultID, block: transition.Block}
		h.records.updateSealRange()
		h.window.onChange()
		return
	default:
		if h.sendRequest(height) {
			timeout = backoff.ComputeDelay(historyTimeout, h.unansweredCount, maxRequestTimeout)
			h.unansweredCount++
		}
	}
	h.cancelTimer = h.env.After(timeout, h.fetchNext)
}

// sendRequest asks a random executor, and avoids those that have not answered. It replaces an earlier
// request to that executor. It returns false if no executor can be asked now.
func (h *historyFetcher) sendRequest(height uint64) bool {
	target := h.window.sources.selectSource(func(candidate *source, _ time.Duration) (time.Duration, bool) {
		cost := time.Duration(h.env.Random().Int64N(int64(2 * historyTimeout)))
		if h.fetcher.HasOpenRequest(candidate.id) {
			cost += historyTimeout
		}
		return cost, !candidate.lacksHeight(height, h.env.Now())
	})
	if target != nil {
		h.fetcher.CloseRequest(target.id)
		h.fetcher.SendRequest(target.id, height)
	}
	return target != nil
}

// selectHeights returns the next heights that are in the window and below the base height.
func (h *historyFetcher) selectHeights(uint64) heights.Range {
	return heights.Range{First: h.records.nextHeight, Last: min(h.committee.GetBaseHeight()-1, h.window.baseHeight+windowHeights)}
}

func (h *historyFetcher) addRecords(sender peer.ID, records []*protocol.SealRecord, err error) {
	h.records.skipCommittedHeights()
	for _, record := range records {
		if record.Approved.Result.Header.Height == h.records.nextHeight {
			h.addRecord(record)
			h.unansweredCount = 0
		}
	}
	if err != nil {
		h.window.sources.reportInvalid(sender, err)
	}
	h.fetchNext()
	h.window.onChange()
}

// addRecord adds the next record, whose seal and evidence are verified and which is in the window.
func (h *historyFetcher) addRecord(record *protocol.SealRecord) *slot {
	s := h.window.addRecord(record)
	s.evidence = evidenceState{isValid: true}
	h.records.nextHeight++
	return s
}

// handleRefusal notes a pruned archive, so that enough of them start a snapshot.
func (h *historyFetcher) handleRefusal(sender peer.ID, refusal *PartRefusal) {
	if source := h.window.sources.members[sender.Index]; h.fetcher.HasOpenRequest(sender) {
		source.firstHeight, source.refusedAt = refusal.FirstHeight, h.env.Now()
		h.unansweredCount = 0
		h.window.onChange()
	}
}

// handleSealRequest serves a historyFetcher, or a consensus node whose peers have lost the records.
func (s *server) handleSealRequest(sender peer.ID, request *protocol.SealRequest) {
	if !s.pendingReads.hasCapacity(sender) || !s.limiter.AdmitRequest(sender) {
		return
	}
	closeRequest := s.pendingReads.openRequest(sender)
	var reply protocol.SealRecords
	chunkCount := 0
	s.env.Go(func() {
		for len(reply.Records) < maxHistoryRecords && chunkCount < maxHistoryChunks {
			head, err := s.store.GetHead(request.FromHeight + uint64(len(reply.Records)))
			if errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotRetained) {
				break
			} else if err != nil {
				s.env.Fail(err)
				return
			}
			reply.Records, chunkCount = append(reply.Records, head.Record), chunkCount+len(head.Record.Approved.Result.Chunks)
		}
		if len(reply.Records) > 0 {
			s.env.Send(&reply, sender)
		} else {
			s.sendRefusal(sender, &PartRequest{Height: request.FromHeight})
		}
	}, func() {
		closeRequest()
		s.limiter.ChargeReply(sender, len(reply.Records)*blockstore.HeightOverheadBytes+chunkCount*historyChunkBytes)
	})
}
