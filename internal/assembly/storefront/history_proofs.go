package storefront

import (
	"fmt"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// hasOlderRules reports whether the ledger has heights whose events no market.Counters count.
func (s *service) hasOlderRules() bool {
	return s.backend.GetCommittee().FindByEpoch(0).Parameters.RulesVersion < protocol.Rules6
}

// findLastUncountedHeight returns the last height before protocol.Rules6, which is the highest one while those are not active.
func (s *service) findLastUncountedHeight() uint64 {
	height := uint64(protocol.MaxLocationHeight)
	for committee := s.backend.GetCommittee(); committee != nil && committee.Parameters.RulesVersion >= protocol.Rules6; committee = committee.Previous {
		height = committee.GetBaseHeight()
	}
	return height
}

// proveLeafAt returns the leaf of key at the end of the chunk of location, with its proof for state.GetLeafAfter.
func (s *service) proveLeafAt(key state.Key, location protocol.Location) (leaf state.Leaf, proof []byte, err error) {
	chunkCount := 0
	if location.ChunkIndex < protocol.MaxLocationIndex {
		chunkCount, err = s.countChunks(location.Height)
	}
	for next := location; err == nil && proof == nil && next.ChunkIndex < chunkCount; next.ChunkIndex++ {
		proof, err = s.proveWrite(key, next)
	}
	if err == nil && proof == nil {
		proof, err = s.proveValue(key, &location.Height)
	}
	if err != nil {
		return leaf, nil, err
	}
	var decoded protocol.ValueProof
	if err = wire.Decode(proof, &decoded); err == nil {
		leaf, err = state.GetLeafAfter(&decoded, key, location)
	}
	return leaf, proof, err
}

// proveValue returns the value proof of key at height, or at the latest one if that is nil.
func (s *service) proveValue(key state.Key, height *uint64) ([]byte, error) {
	_, values, err := s.backend.ReadValues([]state.Key{key}, height)
	if err != nil {
		return nil, err
	}
	return values[0].Proof, nil
}

// proveWrite returns the value proof of the write of key in the chunk of location, or nil if there is none.
func (s *service) proveWrite(key state.Key, location protocol.Location) ([]byte, error) {
	chunk, err := s.loadEvents(location)
	if err != nil || chunk.findWrite(key) == nil {
		return nil, err
	}
	prover, err := chunk.getProver()
	if err != nil {
		return nil, err
	}
	return prover.ProveWrite(key)
}

// readWithProof is readSpans for a page with a HistoryProof. The page has only counted events and a mint, or only older ones.
func (p *historyPage) readWithProof(lists index.Lists) (nextCursor string, err error) {
	s, history := p.service, p.history
	if p.request.GetPage().GetCursor() == "" {
		p.newest = protocol.MakeEndLocation(lists.Height)
	}
	p.start, p.proof = p.newest, new(remintv1.HistoryProof)
	var counters state.Leaf
	if counters, p.proof.Upper, err = s.proveLeafAt(history.MakeCountersKey(), p.start); err != nil {
		return "", err
	}
	p.startCounters = counters.Value
	firstCountedHeight := uint64(1)
	if history.Item != nil && s.hasOlderRules() {
		if firstCountedHeight, p.proof.Status, err = s.proveFirstCountedHeight(); err != nil {
			return "", err
		}
	}
	if p.remainingCount = history.CountEvents(counters.Value); p.remainingCount > 0 {
		return p.readCountedEvents(lists, firstCountedHeight)
	}
	return p.readOlderEvents(lists)
}

func (s *service) proveFirstCountedHeight() (height uint64, proof []byte, _ error) {
	_, values, err := s.backend.ReadValues([]state.Key{market.MakeCounterStatusKey()}, nil)
	if err != nil {
		return 0, nil, err
	}
	status, err := market.DecodeCounterStatus(values[0].Value)
	return status.FirstHeight, values[0].Proof, err
}

// readCountedEvents reads whole chunks. It needs no height below the oldest counted event, except for a mint.
func (p *historyPage) readCountedEvents(lists index.Lists, firstCountedHeight uint64) (nextCursor string, err error) {
	p.readsWholeChunks, p.newest = true, p.newest.GetChunkEnd()
	if _, err = p.readSpans(lists); err != nil {
		return "", err
	}
	if !p.canEnd() {
		return "", fmt.Errorf("%w: it lacks %d events before cursor=%s", replica.ErrIndexLagging, p.remainingCount, p.start.FormatCursor())
	}
	oldest := p.oldest
	p.newest = oldest.GetChunkStart().GetPrevious()
	if p.proof.Lower, err = p.service.proveWrite(p.history.MakeCountersKey(), oldest); err != nil {
		return "", err
	}
	hasOlderEvents := p.service.hasOlderRules()
	switch {
	case p.remainingCount > 0:
		return p.newest.FormatCursor(), nil
	case p.hasBeginning || p.history.Item == nil && !hasOlderEvents:
		return "", nil
	case p.history.Item == nil:
		return p.newest.FormatCursor(), nil
	}
	nextCursor = p.newest.FormatCursor()
	item, err := p.proveOrigin()
	if err != nil || item.Height == 0 && !hasOlderEvents {
		return "", err
	}
	if item.Height >= firstCountedHeight {
		// The write of item is its mint. If that is unavailable, the next page reports it.
		p.readsWholeChunks, p.limit, p.byteCount, p.chunkCount, p.rowCount = false, 1, 0, 0, 0
		if _, err := p.readSpans(lists); p.hasBeginning || err != nil && item.Height == oldest.Height {
			return "", err
		}
	}
	return nextCursor, nil
}

// readOlderEvents reads the events below the counted ones: a mint, or events under earlier rules.
func (p *historyPage) readOlderEvents(lists index.Lists) (nextCursor string, err error) {
	if p.history.Item != nil {
		p.newest = p.newest.GetChunkEnd() // The mint may follow the cursor.
		item, err := p.proveOrigin()
		if err != nil || item.Height == 0 && (len(item.Value) == 0 || !p.service.hasOlderRules()) {
			return "", err
		}
	} else if !p.service.hasOlderRules() {
		return "", nil
	}
	nextCursor, err = p.readSpans(lists)
	switch {
	case err != nil || p.hasBeginning:
		return "", err
	case nextCursor == "" && p.history.Item != nil:
		_, err = p.proveOrigin()
	case nextCursor != "" && p.rowCount == 0:
		p.proof.Progress, err = p.service.proveWrite(p.history.MakeRecordKey(), p.searchedWrite)
	}
	return nextCursor, err
}

// proveOrigin returns the item before the chunk of the oldest event, or at the start of a page without events.
func (p *historyPage) proveOrigin() (item state.Leaf, err error) {
	location := p.start
	if len(p.events) > 0 {
		location = p.oldest.GetChunkStart().GetPrevious()
	}
	item, p.proof.Origin, err = p.service.proveLeafAt(p.history.MakeRecordKey(), location)
	return item, err
}

// canEnd reports whether a client would accept that the page ends before the end of its list.
func (p *historyPage) canEnd() bool {
	switch {
	case p.proof == nil:
		return p.chunkCount > 0
	case p.readsWholeChunks:
		return p.rowCount > 0 || p.remainingCount == 0
	}
	return p.rowCount > 0 || p.searchedWrite.Height > 0
}
