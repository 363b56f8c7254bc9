package replica

import (
	"errors"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/parallel"
)

const (
	// A reply from the archive ends at maxHistoryRecords or maxHistoryChunks.
	maxHistoryRecords = 128
	maxHistoryChunks  = 1024
	// historyChunkBytes estimates a chunk's share of a record, with its approvals.
	historyChunkBytes = 512
	// historyTimeout is the time after which another executor is asked.
	historyTimeout = 250 * time.Millisecond
)

// historyFetcher obtains the seal records of earlier epochs, which consensus nodes do not keep, from
// the archives of executors. The last one, and its block, come from the committee's Transition.
type historyFetcher struct {
	core      *core
	env       node.Env
	committee *protocol.Committee
	// isAsked is indexed by executor.
	isAsked     []bool
	isVerifying bool
	cancelTimer func()
}

func startHistoryFetcher(c *core) {
	h := &historyFetcher{core: c, env: c.env, committee: c.config.Committee, isAsked: make([]bool, len(c.window.sources)), cancelTimer: func() {}}
	node.Handle(h.env, h.handleRecords, peer.Executor)
	node.Handle(h.env, h.handleRefusal, peer.Executor)
	h.env.After(0, h.fetchNext)
}

func (h *historyFetcher) fetchNext() {
	c, baseHeight := h.core, h.committee.GetBaseHeight()
	h.cancelTimer()
	c.nextRecordHeight = max(c.nextRecordHeight, c.ledger.getHeight()+1)
	switch height := c.nextRecordHeight; {
	case height > baseHeight:
		c.updateSealRange()
		return
	case h.isVerifying || height+maxHistoryRecords > c.ledger.getHeight()+windowHeights:
	case height == baseHeight:
		transition := h.committee.Transition
		s := h.addRecord(&transition.Record)
		s.getPart(0).data = &checkedPart{resultID: s.resultID, block: transition.Block}
		c.updateSealRange()
		c.advance()
		return
	default:
		h.sendRequest(height)
	}
	h.cancelTimer = h.env.After(historyTimeout, h.fetchNext)
}

// sendRequest asks a random executor, and avoids those that have not answered.
func (h *historyFetcher) sendRequest(height uint64) {
	target := selectSource(h.env, h.core.window.sources, func(candidate *source, _ time.Duration) (time.Duration, bool) {
		cost := time.Duration(h.env.Random().Int64N(int64(2 * historyTimeout)))
		if h.isAsked[candidate.id.Index] {
			cost += historyTimeout
		}
		return cost, !candidate.lacksHeight(height, h.env.Now())
	})
	if target != nil {
		h.isAsked[target.id.Index] = true
		h.env.Send(&protocol.SealRequest{FromHeight: height}, target.id)
	}
}

// addRecord adds the next record, whose seal and evidence are verified and which is in the window.
func (h *historyFetcher) addRecord(record *protocol.SealRecord) *slot {
	s := h.core.window.addRecord(record)
	s.evidence = evidenceState{isValid: true}
	h.core.nextRecordHeight++
	return s
}

func (h *historyFetcher) handleRecords(sender peer.ID, message *protocol.SealRecords) {
	c := h.core
	if !h.isAsked[sender.Index] || h.isVerifying {
		return
	}
	h.isAsked[sender.Index] = false
	var records []*protocol.SealRecord
	for index := range message.Records {
		height := message.Records[index].Approved.Result.Header.Height
		if height == c.nextRecordHeight+uint64(len(records)) && height < h.committee.GetBaseHeight() && c.window.getSlot(height) != nil {
			records = append(records, &message.Records[index])
		}
	}
	if h.isVerifying = len(records) > 0; !h.isVerifying {
		return
	}
	errs := make([]error, len(records))
	h.env.Go(func() {
		parallel.ForEach(len(records), func(index int) {
			errs[index] = h.committee.VerifyRecord(records[index])
		})
	}, func() {
		h.isVerifying = false
		for index, record := range records {
			height := record.Approved.Result.Header.Height
			if errs[index] != nil {
				c.window.sources[sender.Index].reportInvalid(h.env, errs[index])
				break
			}
			if c.nextRecordHeight = max(c.nextRecordHeight, c.ledger.getHeight()+1); height == c.nextRecordHeight {
				h.addRecord(record)
			}
		}
		h.fetchNext()
		c.advance()
	})
}

// handleRefusal notes a pruned archive, so that enough of them start a snapshot.
func (h *historyFetcher) handleRefusal(sender peer.ID, refusal *PartRefusal) {
	if source := h.core.window.sources[sender.Index]; h.isAsked[sender.Index] {
		source.firstHeight, source.refusedAt = refusal.FirstHeight, h.env.Now()
		h.core.advance()
	}
}

// handleSealRequest serves a historyFetcher.
func (s *server) handleSealRequest(sender peer.ID, request *protocol.SealRequest) {
	if !s.pendingReads.hasCapacity(sender) || !s.limiter.AdmitRequest(sender) {
		return
	}
	closeRequest := s.pendingReads.openRequest(sender)
	var reply protocol.SealRecords
	chunkCount := 0
	s.env.Go(func() {
		for len(reply.Records) < maxHistoryRecords && chunkCount < maxHistoryChunks {
			head, err := s.archive.getHead(request.FromHeight + uint64(len(reply.Records)))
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
		s.limiter.ChargeReply(sender, len(reply.Records)*heightOverheadBytes+chunkCount*historyChunkBytes)
	})
}
