package replica

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// windowHeights bounds the heights above the sealed one for which records and parts are kept.
	windowHeights = 512
	// maxPulledChunks bounds the chunks that are requested ahead of the sealed height, about 50 MB.
	maxPulledChunks = 1024
	// maxPushedBytes is the amount of buffered parts above which pushed ones are dropped.
	maxPushedBytes = 128 << 20
	// maxCommitChunks bounds the chunks that one commit merges, unless a single block has more.
	maxCommitChunks = 128

	// A request times out after baseRequestTimeout, two round trips and partServiceTime for each
	// request ahead of it. The timeout doubles with each attempt, up to maxRequestTimeout.
	baseRequestTimeout = 120 * time.Millisecond
	partServiceTime    = 15 * time.Millisecond
	maxRequestTimeout  = 5 * time.Second
	pullRetryDelay     = 50 * time.Millisecond
)

// slot collects the seal record and the parts of one height, which arrive in any order.
type slot struct {
	record     *protocol.SealRecord
	recordedAt time.Time
	resultID   protocol.Hash
	evidence   evidenceState
	parts      []partState
}

// partState is the progress of one part.
type partState struct {
	data       *checkedPart
	byteCount  int
	isChecking bool
	// asked holds the executors that were asked, whose replies are still accepted after a timeout.
	asked        bitmap.Bitmap
	timeoutCount int
	// source and cancelTimeout are set while a request is unanswered.
	source        *source
	cancelTimeout func()
}

func (s *slot) countChunks() int { return len(s.record.Approved.Result.Chunks) }

// getPart returns a pointer that is valid until the next call.
func (s *slot) getPart(partIndex int) *partState {
	for len(s.parts) <= partIndex {
		s.parts = append(s.parts, partState{})
	}
	return &s.parts[partIndex]
}

// hasAllParts reports whether isPresent holds for every part of the sealed result.
func (s *slot) hasAllParts(isPresent func(*partState) bool) bool {
	for partIndex := range countParts(s.countChunks()) {
		if !isPresent(s.getPart(partIndex)) {
			return false
		}
	}
	return true
}

func (p *partState) isChecked() bool  { return p.data != nil }
func (p *partState) isReceived() bool { return p.data != nil || p.isChecking }

func (p *partState) finishRequest() {
	if p.source != nil {
		p.source.requestCount--
		p.cancelTimeout()
		p.source = nil
	}
}

// window assembles the sealed blocks above the local sealed height, from verified seal records and
// from parts that executors push or that it pulls.
type window struct {
	env node.Env
	// onChange is called when a block may have become complete or a request may be due.
	onChange   func()
	baseHeight uint64
	slots      map[uint64]*slot
	sources    []*source
	// streamSource is the executor whose pushes are accepted, or nil.
	streamSource   *source
	bufferedBytes  int
	retryScheduled bool

	// maxChunks bounds the chunks that are requested ahead of baseHeight.
	maxChunks int
	partCounters
}

// partCounters holds the metrics that the windows of a node share.
type partCounters struct {
	pulledCounter, invalidCounter prometheus.Counter
}

func newPartCounters(env node.Env) partCounters {
	return partCounters{
		pulledCounter:  node.NewCounter(env, "remint_replica_part_requests_total", "Parts of sealed blocks requested from executors."),
		invalidCounter: node.NewCounter(env, "remint_replica_invalid_parts_total", "Parts that failed their checks."),
	}
}

func newWindow(env node.Env, committee *protocol.Committee, counters partCounters, maxChunks int, onChange func()) *window {
	w := &window{
		env: env, onChange: onChange, slots: map[uint64]*slot{}, sources: listSources(committee),
		maxChunks: maxChunks, partCounters: counters,
	}
	for _, id := range committee.ListIDs(peer.Executor) {
		if id != env.Self() {
			env.Connect(id)
		}
	}
	node.Handle(env, w.handlePart, peer.Executor)
	node.Handle(env, w.handleRefusal, peer.Executor)
	return w
}

// getSlot returns the slot of height, or nil if height is outside the window.
func (w *window) getSlot(height uint64) *slot {
	if height <= w.baseHeight || height-w.baseHeight > windowHeights {
		return nil
	}
	if w.slots[height] == nil {
		w.slots[height] = &slot{}
	}
	return w.slots[height]
}

// getRecord returns the seal record of height, or nil.
func (w *window) getRecord(height uint64) *protocol.SealRecord {
	if s := w.slots[height]; s != nil {
		return s.record
	}
	return nil
}

// addRecord stores a verified record, and drops the pushed parts of any other result.
func (w *window) addRecord(record *protocol.SealRecord) *slot {
	header := &record.Approved.Result.Header
	s := w.getSlot(header.Height)
	if s == nil {
		return nil
	}
	s.record, s.resultID, s.recordedAt = record, header.ComputeID(), w.env.Now()
	for index := range s.parts {
		if part := &s.parts[index]; part.data != nil && part.data.resultID != s.resultID {
			w.dropPart(part)
		}
	}
	return s
}

func (w *window) dropPart(part *partState) {
	w.bufferedBytes -= part.byteCount
	part.data, part.byteCount = nil, 0
}

// advanceBase releases the heights up to height.
func (w *window) advanceBase(height uint64) {
	for ; w.baseHeight < height; w.baseHeight++ {
		w.releaseSlot(w.baseHeight + 1)
	}
}

// resetBase releases every height and moves the window to the heights above height.
func (w *window) resetBase(height uint64) {
	for released := range w.slots {
		w.releaseSlot(released)
	}
	w.baseHeight = height
}

func (w *window) releaseSlot(height uint64) {
	if s := w.slots[height]; s != nil {
		for index := range s.parts {
			s.parts[index].finishRequest()
			w.dropPart(&s.parts[index])
		}
		delete(w.slots, height)
	}
}

// countPrunedSources returns the number of executors that say that they do not keep the next height.
func (w *window) countPrunedSources() (count int) {
	for _, candidate := range w.sources {
		if candidate.lacksHeight(w.baseHeight+1, w.env.Now()) {
			count++
		}
	}
	return count
}

func (w *window) handlePart(sender peer.ID, message *BlockPart) {
	header, from := &message.Result.Header, w.sources[sender.Index]
	s := w.getSlot(header.Height)
	if s == nil || message.PartIndex >= countParts(len(message.Result.Chunks)) {
		return
	}
	part, resultID := s.getPart(message.PartIndex), header.ComputeID()
	if !part.asked.Has(sender.Index) && (from != w.streamSource || w.bufferedBytes > maxPushedBytes) {
		return
	}
	// A push of another result is no fault, and a false reply to a request runs into its timeout.
	if s.record != nil && resultID != s.resultID {
		return
	}
	if part.source == from {
		part.finishRequest()
	}
	if part.isChecking || (part.data != nil && part.data.resultID == resultID) {
		return
	}
	w.dropPart(part)
	part.isChecking, part.byteCount = true, message.countBytes()
	w.bufferedBytes += part.byteCount
	var data *checkedPart
	var err error
	w.env.Go(func() { data, err = checkPart(message) }, func() {
		if err != nil {
			w.invalidCounter.Inc()
			from.reportInvalid(w.env, fmt.Errorf("part of height %d: %w", header.Height, err))
		}
		w.storePart(header.Height, message.PartIndex, data)
	})
}

// storePart ends the check of a part. data is nil if the check failed.
func (w *window) storePart(height uint64, partIndex int, data *checkedPart) {
	s := w.slots[height]
	if s == nil {
		return
	}
	part := s.getPart(partIndex)
	part.isChecking, part.data = false, data
	if data == nil || (s.record != nil && data.resultID != s.resultID) {
		w.dropPart(part)
	} else {
		part.finishRequest()
	}
	w.onChange()
}

func (w *window) handleRefusal(sender peer.ID, message *PartRefusal) {
	s, from := w.slots[message.Request.Height], w.sources[sender.Index]
	if s == nil || message.Request.PartIndex >= len(s.parts) || s.parts[message.Request.PartIndex].source != from {
		return
	}
	s.parts[message.Request.PartIndex].finishRequest()
	from.firstHeight, from.refusedAt = message.FirstHeight, w.env.Now()
	from.exclude(from.refusedAt.Add(refusalPenalty))
	w.onChange()
}

// pullParts requests the missing parts of the lowest sealed heights.
func (w *window) pullParts() {
	chunkCount := 0
	for height := w.baseHeight + 1; w.getRecord(height) != nil && chunkCount < w.maxChunks; height++ {
		s := w.slots[height]
		chunkCount += s.countChunks()
		for partIndex := range countParts(s.countChunks()) {
			if part := s.getPart(partIndex); !part.isReceived() && part.source == nil && !w.requestPart(s, height, partIndex) {
				w.scheduleRetry()
				return
			}
		}
	}
}

// requestPart returns false if no executor can be asked now. The stream source comes last, because
// it has just failed to push the part, and so do executors that were asked before.
func (w *window) requestPart(s *slot, height uint64, partIndex int) bool {
	part := s.getPart(partIndex)
	target := selectSource(w.env, w.sources, func(candidate *source, roundTrip time.Duration) (time.Duration, bool) {
		cost := candidate.estimateWait(roundTrip)
		if candidate == w.streamSource || part.asked.Has(candidate.id.Index) {
			cost += time.Second
		}
		return cost, candidate.requestCount < maxSourceRequests && !candidate.lacksHeight(height, w.env.Now())
	})
	if target == nil {
		return false
	}
	roundTrip := w.env.GetLink(target.id).RoundTrip
	timeout := min((baseRequestTimeout+roundTrip+target.estimateWait(roundTrip))<<min(part.timeoutCount, 6), maxRequestTimeout)
	target.requestCount++
	part.source = target
	part.asked.Set(target.id.Index)
	part.cancelTimeout = w.env.After(timeout, func() {
		expired := s.getPart(partIndex)
		expired.finishRequest()
		expired.timeoutCount++
		target.exclude(w.env.Now().Add(timeoutPenalty))
		w.onChange()
	})
	w.pulledCounter.Inc()
	w.env.Send(&PartRequest{Height: height, ResultID: s.resultID, PartIndex: partIndex}, target.id)
	return true
}

func (w *window) scheduleRetry() {
	if !w.retryScheduled {
		w.retryScheduled = true
		w.env.After(pullRetryDelay, func() {
			w.retryScheduled = false
			w.onChange()
		})
	}
}

// assembleBlock returns the block at height, or nil without its record and all of its parts. The
// record's evidence may be unchecked.
func (w *window) assembleBlock(height uint64) *Sealed {
	s := w.slots[height]
	if s == nil || s.record == nil || !s.hasAllParts((*partState).isChecked) {
		return nil
	}
	sealed := &Sealed{Block: &protocol.SealedBlock{Record: *s.record, Block: s.parts[0].data.block}}
	for _, part := range s.parts[:countParts(s.countChunks())] {
		sealed.Block.Effects = append(sealed.Block.Effects, part.data.effects...)
		sealed.encodedEffects = append(sealed.encodedEffects, part.data.encoded...)
		sealed.Checked = append(sealed.Checked, part.data.checked...)
	}
	return sealed
}

// listComplete returns the blocks with valid evidence that follow the base height, for one commit.
func (w *window) listComplete() []*Sealed {
	var blocks []*Sealed
	chunkCount := 0
	for height := w.baseHeight + 1; w.getRecord(height) != nil && w.slots[height].evidence.isValid && chunkCount < maxCommitChunks; height++ {
		sealed := w.assembleBlock(height)
		if sealed == nil {
			break
		}
		blocks, chunkCount = append(blocks, sealed), chunkCount+len(sealed.Checked)
	}
	return blocks
}
