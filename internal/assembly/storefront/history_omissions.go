package storefront

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
)

// The index lacks an event with HasRepeatedRecord in the histories of the parties that only its record names. Their counters
// include it. So a page compares the chunks that it has read with the counters, and finds an omitted one by a binary search.

// partyChunk is a chunk that has raised the number of an account's events with market.RoleParty from oldCount to count.
type partyChunk struct {
	location        protocol.Location
	oldCount, count uint64
}

func countPartyEvents(counters []byte) uint64 {
	return market.DecodeCounters(counters).Events[market.RoleParty]
}

// findPartyChunk describes the write of the counters with key in chunk.
func findPartyChunk(chunk *eventChunk, key state.Key) (_ partyChunk, found bool) {
	write := chunk.findWrite(key)
	if write == nil {
		return partyChunk{}, false
	}
	return partyChunk{chunk.location, countPartyEvents(write.Old.Value), countPartyEvents(write.Value)}, true
}

// mayHaveRepeatedRecords reports whether an epoch may have had protocol.Rules6.
func (s *service) mayHaveRepeatedRecords() bool {
	latest := s.backend.GetCommittee()
	return latest.FindByEpoch(0).Parameters.RulesVersion <= protocol.Rules6 && latest.Parameters.RulesVersion >= protocol.Rules6
}

// listOmittedChunks returns chunks with events of the account that p has passed. nextCursor and readErr are the result of p.
func (p *historyPage) listOmittedChunks(lists index.Lists, nextCursor string, readErr error) (omitted []protocol.Location, _ error) {
	if p.history.Item != nil || !p.service.mayHaveRepeatedRecords() {
		return nil, nil
	}
	key, start, counters := p.history.MakeCountersKey(), p.start, p.startCounters
	if start.Height > lists.Height {
		start = protocol.MakeEndLocation(lists.Height)
	}
	if p.proof == nil {
		leaf, _, err := p.service.proveLeafAt(key, start)
		if err != nil {
			return nil, err
		}
		counters = leaf.Value
	}
	// A page with a HistoryProof ends with its oldest event.
	chunks := p.partyChunks
	if readErr != nil || nextCursor == "" {
		chunks = append(chunks, partyChunk{})
	} else if p.proof == nil {
		leaf, _, err := p.service.proveLeafAt(key, p.newest)
		if err != nil {
			return nil, err
		}
		chunks = append(chunks, partyChunk{location: p.newest, count: countPartyEvents(leaf.Value)})
	}
	count, lastHeight := countPartyEvents(counters), start.Height
	for _, next := range chunks {
		for count > next.count {
			found, err := p.service.searchPartyChunk(key, count, next.location.Height, lastHeight)
			if err != nil || slices.Contains(p.unindexedChunks, found.location) {
				return omitted, err
			}
			omitted, count, lastHeight = append(omitted, found.location), found.oldCount, found.location.Height
			if readErr != nil || len(omitted) > p.limit || p.isOverdue() {
				return omitted, nil
			}
		}
		count, lastHeight = next.oldCount, next.location.Height
	}
	return omitted, nil
}

// searchPartyChunk returns the chunk, from firstHeight to lastHeight, with which the counters at key reached count.
func (s *service) searchPartyChunk(key state.Key, count, firstHeight, lastHeight uint64) (partyChunk, error) {
	for firstHeight < lastHeight {
		height := firstHeight + (lastHeight-firstHeight)/2
		_, values, err := s.backend.ReadValues([]state.Key{key}, &height)
		switch {
		case err == nil && countPartyEvents(values[0].Value) >= count:
			lastHeight = height
		case err == nil || errors.Is(err, replica.ErrNotRetained):
			firstHeight = height + 1
		default:
			return partyChunk{}, err
		}
	}
	chunkCount, err := s.countChunks(lastHeight)
	if err != nil {
		return partyChunk{}, err
	}
	for chunkIndex := range chunkCount {
		chunk, err := s.loadEvents(protocol.Location{Height: lastHeight, ChunkIndex: chunkIndex})
		if err != nil {
			return partyChunk{}, err
		}
		if counted, found := findPartyChunk(chunk, key); found && counted.oldCount < count && count <= counted.count {
			return counted, nil
		}
	}
	return partyChunk{}, fmt.Errorf("%w: event %d of the account is below height %d", replica.ErrNotRetained, count, lastHeight)
}
