package replica

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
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
	fetcher    *fetch.Fetcher
	// isPulling is false while no executor is asked for parts.
	isPulling bool
	// stream is nil on an executor.
	stream        *stream
	bufferedBytes int
	// onPart, if not nil, receives each checked part.
	onPart func(height uint64, part *checkedPart)
	// restoredHeight is the highest height that addBlock has received.
	restoredHeight uint64

	pulledCounter, invalidCounter prometheus.Counter
}

func newWindow(env node.Env, fetcher *fetch.Fetcher, committee *protocol.Committee, sources *sourceSet, baseHeight uint64, onChange func()) *window {
	return &window{
		env: env, fetcher: fetcher, committee: committee, onChange: onChange, baseHeight: baseHeight, slots: map[uint64]*slot{},
		sources:        sources,
		pulledCounter:  node.NewCounter(env, "remint_replica_part_requests_total", "Parts of sealed blocks requested from executors."),
		invalidCounter: node.NewCounter(env, "remint_replica_invalid_parts_total", "Pushed parts that failed their checks."),
	}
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
		part.cancelPull()
	}
}

func (w *window) dropPart(part *partState) {
	w.bufferedBytes -= part.byteCount
	part.data, part.byteCount = nil, 0
}

// dropUnsealedParts drops the pushed parts of the heights without a record.
func (w *window) dropUnsealedParts() {
	for height, s := range w.slots {
		if s.record == nil {
			w.releaseSlot(height)
		}
	}
}

// advanceBase releases the heights up to height.
func (w *window) advanceBase(height uint64) {
	for released := w.baseHeight + 1; released <= min(height, w.baseHeight+windowHeights); released++ {
		w.releaseSlot(released)
	}
	w.baseHeight = max(w.baseHeight, height)
}

func (w *window) releaseSlot(height uint64) {
	if s := w.slots[height]; s != nil {
		for index := range s.parts {
			s.parts[index].cancelPull()
			w.dropPart(&s.parts[index])
		}
		delete(w.slots, height)
	}
}

// addPushedPart checks a part from the stream's source. One of another result than the sealed one is no fault.
func (w *window) addPushedPart(sender peer.ID, message *BlockPart) {
	height, resultID := message.Result.Header.Height, message.Result.Header.ComputeID()
	if w.bufferedBytes > maxPushedBytes {
		return
	}
	s := w.getSlot(height)
	if s == nil || message.PartIndex >= countParts(len(message.Result.Chunks)) || s.record != nil && resultID != s.resultID {
		return
	}
	part := s.getPart(message.PartIndex)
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
			node.BlamePeer(w.env, sender, fmt.Errorf("part of height %d: %w", height, err))
			w.fetcher.BanSource(fetch.Part, sender)
		}
		switch part := s.getPart(message.PartIndex); {
		case w.slots[height] != s || !part.isChecking:
		case err != nil || s.record != nil && resultID != s.resultID:
			part.isChecking = false
			w.dropPart(part)
			w.onChange()
		default:
			w.storePart(height, part, data)
		}
	})
}

// storePart gives part of height its checked data.
func (w *window) storePart(height uint64, part *partState, data *checkedPart) {
	part.isChecking, part.data = false, data
	if part.cancelPull(); w.onPart != nil {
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
