package replica

import (
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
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
	// pull is the fetch of the part, or nil.
	pull *fetch.Job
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

func (p *partState) isChecked() bool { return p.data != nil }

func (p *partState) isReceived() bool { return p.data != nil || p.isChecking }

func (p *partState) cancelPull() {
	p.pull.Cancel()
	p.pull = nil
}
