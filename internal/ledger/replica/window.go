package replica

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// windowHeights bounds the heights above the sealed one for which records and parts are kept.
	windowHeights = 512
	// maxPulledChunks bounds the chunks that are requested ahead of the sealed height, about 50 MB.
	maxPulledChunks = 1024
	// maxPushedBytes is the amount of buffered parts above which pushed ones are dropped.
	maxPushedBytes = 128 << 20
)

// window assembles the sealed blocks above the local sealed height, from verified seal records and
// from parts that executors push or that it pulls.
type window struct {
	env       node.Env
	committee *protocol.Committee
	// onChange is called when a block may have become complete or a request may be due.
	onChange   func()
	baseHeight uint64
	slots      map[uint64]*slot
	sources    *sourceSet
	// queues is indexed by executor.
	queues []pullQueue
	// hasBacklog is true if the last pullParts found no executor for a part that has not timed out.
	hasBacklog bool
	// streamSource is the executor whose pushes are accepted, or nil.
	streamSource   *source
	bufferedBytes  int
	retryScheduled bool
	// onPart, if not nil, receives each checked part.
	onPart func(height uint64, part *checkedPart)
	// restoredHeight is the highest height that addBlock has received.
	restoredHeight uint64

	pulledCounter, invalidCounter prometheus.Counter
}

func newWindow(env node.Env, committee *protocol.Committee, baseHeight uint64, onChange func()) *window {
	w := &window{
		env: env, committee: committee, onChange: onChange, baseHeight: baseHeight, slots: map[uint64]*slot{},
		sources:        newSourceSet(env, committee),
		pulledCounter:  node.NewCounter(env, "remint_replica_part_requests_total", "Parts of sealed blocks requested from executors."),
		invalidCounter: node.NewCounter(env, "remint_replica_invalid_parts_total", "Parts and whole blocks that failed their checks."),
	}
	w.queues = make([]pullQueue, len(w.sources.members))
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
	if s == nil || s.evidence.isValid {
		return s
	}
	s.record, s.resultID, s.recordedAt = record, header.ComputeID(), w.env.Now()
	for index := range s.parts {
		if part := &s.parts[index]; part.data != nil && part.data.resultID != s.resultID {
			w.dropPart(part)
		}
	}
	return s
}

// addBlock stores a block whose seal, evidence and content are verified.
func (w *window) addBlock(sealed *Sealed) {
	s := w.addRecord(&sealed.Block.Record)
	if s == nil {
		return
	}
	s.evidence, w.restoredHeight = evidenceState{isValid: true}, max(w.restoredHeight, sealed.Block.Block.Header.Height)
	for partIndex := range countParts(s.countChunks()) {
		start, end := getPartRange(partIndex, s.countChunks())
		part := s.getPart(partIndex)
		part.data = &checkedPart{resultID: s.resultID, block: sealed.Block.Block, effects: sealed.Block.Effects[start:end], checked: sealed.Checked[start:end]}
		for index := start; index < end; index++ {
			part.data.encoded = append(part.data.encoded, sealed.GetEncodedEffects(index))
		}
		part.isChecking = false
		part.finishRequest()
	}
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

func (w *window) releaseSlot(height uint64) {
	if s := w.slots[height]; s != nil {
		for index := range s.parts {
			s.parts[index].finishRequest()
			w.dropPart(&s.parts[index])
		}
		delete(w.slots, height)
	}
}

func (w *window) handlePart(sender peer.ID, message *BlockPart) {
	header, from := &message.Result.Header, w.sources.members[sender.Index]
	w.queues[sender.Index].recordReply(header.Height, message.PartIndex, w.env.Now())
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
			w.sources.reportInvalid(sender, fmt.Errorf("part of height %d: %w", header.Height, err))
		}
		w.storePart(header.Height, message.PartIndex, data)
	})
}

// storePart ends the check of a part. data is nil if the check failed.
func (w *window) storePart(height uint64, partIndex int, data *checkedPart) {
	s := w.slots[height]
	if s == nil || !s.getPart(partIndex).isChecking {
		return
	}
	part := s.getPart(partIndex)
	part.isChecking, part.data = false, data
	if data == nil || (s.record != nil && data.resultID != s.resultID) {
		w.dropPart(part)
	} else if part.finishRequest(); w.onPart != nil {
		w.onPart(height, data)
	}
	w.onChange()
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
		sealed.EncodedEffects = append(sealed.EncodedEffects, part.data.encoded...)
		sealed.Checked = append(sealed.Checked, part.data.checked...)
	}
	return sealed
}

// listComplete returns the blocks with valid evidence that follow the base height, for one commit.
func (w *window) listComplete() []*Sealed {
	var blocks []*Sealed
	chunkCount := 0
	for height := w.baseHeight + 1; w.getRecord(height) != nil && w.slots[height].evidence.isValid && chunkCount < blockstore.MaxGroupChunks; height++ {
		sealed := w.assembleBlock(height)
		// A seal does not name its epoch. A block of view 0 begins one, so this committee's evidence for it is void.
		if sealed == nil || sealed.Block.Block.Header.View == 0 && height > w.committee.GetBaseHeight()+1 {
			break
		}
		blocks, chunkCount = append(blocks, sealed), chunkCount+len(sealed.Checked)
	}
	return blocks
}

// checkResults returns the blocks that precede the first for whose height the window has the seal of another result, and
// then an error that wraps archive.ErrForked. Every block must pass it before addBlock.
func (w *window) checkResults(blocks []*Sealed) ([]*Sealed, error) {
	for index, sealed := range blocks {
		header := &sealed.Block.Record.Approved.Result.Header
		if w.getRecord(header.Height) != nil && w.slots[header.Height].resultID != header.ComputeID() {
			return blocks[:index], fmt.Errorf("block %d: %w", header.Height, archive.ErrForked)
		}
	}
	return blocks, nil
}

// listRecordedHeights returns the consecutive heights above the base for which the window has a seal.
func (w *window) listRecordedHeights() heights.Set {
	height := w.baseHeight
	for w.getRecord(height+1) != nil {
		height++
	}
	return heights.MakeSet(w.baseHeight+1, height)
}
