package sealing

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/storage"
)

// A node that skips seals, or enters an epoch without the last ones, keeps its attempts at those heights until it has compared
// them with the sealed results. Meanwhile they count against its drawn heights, so withholding those results gains no draw.

// carryAttempts adds to batch a copy in tableMissedAttempts of each attempt from firstHeight to below endHeight.
func carryAttempts(store storage.Store, firstHeight, endHeight uint64, batch *storage.Batch) error {
	return store.Scan(storage.MakeKey(tableHeights, firstHeight), storage.MakeKey(tableHeights, endHeight), func(key, value []byte) bool {
		if len(key) == len(makeHeightKey(0, 0, protocol.Hash{})) && binary.BigEndian.Uint64(key[9:]) == kindAttempt {
			batch.Set(append([]byte{tableMissedAttempts}, key[1:]...), slices.Clone(value))
		}
		return true
	})
}

func (t *heightTable) loadMissedAttempts() error {
	t.missedAttempts = map[uint64][]safety.AttemptRecord{}
	err := t.scanTable(tableMissedAttempts, func(_, value []byte) error {
		var record safety.AttemptRecord
		err := decodeValue(value, &record)
		t.missedAttempts[record.Header.Height] = append(t.missedAttempts[record.Header.Height], record)
		return err
	})
	t.commitments.SetMissedHeightCount(len(t.missedAttempts))
	return err
}

// resolveAttempts releases the missed attempts at the heights of sealed. It excludes the executors that those results contradict,
// and returns the convictions of the current ones.
func (t *heightTable) resolveAttempts(sealed []protocol.ResultHeader) (convictions []protocol.Decision) {
	var batch storage.Batch
	for index := range sealed {
		header := &sealed[index]
		records := t.missedAttempts[header.Height]
		if len(records) == 0 {
			continue
		}
		executors := t.committee.FindByHeight(header.Height).Executors
		for _, record := range records {
			if !record.Header.HasSameInput(header) || record.Header.ComputeID() == header.ComputeID() {
				continue
			}
			for signer := range record.Executors.All() {
				batch.Set(makeExclusionKey(&executors[signer]), contradictedValue)
				if id, isMember := t.committee.FindMember(executors[signer].NodeKey); isMember && id.Role == peer.Executor {
					t.commitments.Exclude(id.Index, true)
					convictions = append(convictions, protocol.Decision{Kind: protocol.ConvictWrongResult, Index: id.Index})
				}
			}
		}
		delete(t.missedAttempts, header.Height)
		batch.DeleteRange(storage.MakeKey(tableMissedAttempts, header.Height), storage.MakeKey(tableMissedAttempts, header.Height+1))
	}
	t.commitments.SetMissedHeightCount(len(t.missedAttempts))
	t.env.Persist(t.store, &batch, nil)
	return convictions
}

// attemptTracer follows the parent IDs from the node's seal down to its missed attempts.
type attemptTracer struct {
	*heightTable
	fetcher *fetch.Fetcher
	// onTraced receives the results of resolveAttempts.
	onTraced  func(convictions []protocol.Decision)
	isTracing bool
}

// traceAttempts starts a trace if the node has a missed attempt at or below its seal.
func (a *attemptTracer) traceAttempts() {
	if a.isTracing || len(a.missedAttempts) == 0 {
		return
	}
	lowestHeight := slices.Min(slices.Collect(maps.Keys(a.missedAttempts)))
	if lowestHeight <= a.getSealedHeight() {
		a.env.Logger().Info("tracing the results of missed seals", "from_height", lowestHeight, "height_count", len(a.missedAttempts))
		a.continueTrace(lowestHeight, []protocol.ResultHeader{a.seal.Header})
	}
}

// continueTrace takes sealed results, in descending order of height.
func (a *attemptTracer) continueTrace(lowestHeight uint64, sealed []protocol.ResultHeader) {
	convictions, last := a.resolveAttempts(sealed), &sealed[len(sealed)-1]
	if a.isTracing = last.Height > lowestHeight; a.isTracing {
		// The order changes, so that no faulty source sets the pace with short replies.
		sources := slices.Concat(a.executors, a.peers)
		a.env.Random().Shuffle(len(a.executors), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
		ancestry.FetchAncestors(a.fetcher, sources, heights.Range{First: lowestHeight, Last: last.Height - 1}, last.Parent,
			func(ancestors []protocol.ResultHeader) { a.continueTrace(lowestHeight, ancestors) })
	}
	a.onTraced(convictions)
}
