package sealing

import (
	"errors"
	"math"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// A node excludes an executor whose conviction it joins, or for which it has shared a draw that a seal contradicts. It stores that by node key and
// keeps it in later epochs, because a conviction after an epoch's last block does not reach the next one.

// contradictedValue marks the exclusion of an executor that this node has counted toward a wrong result. Any other has an empty value.
var contradictedValue = []byte{1}

func makeExclusionKey(executor *protocol.Member) []byte {
	return append(storage.MakeKey(tableExclusions), executor.NodeKey[:]...)
}

// carryExclusions adds to batch the exclusions in the store of an earlier epoch, and the attempts that may still cause one.
func carryExclusions(store storage.Store, batch *storage.Batch) error {
	err := store.Scan(storage.MakeKey(tableExclusions), storage.MakeKey(tableMissedAttempts+1), func(key, value []byte) bool {
		batch.Set(slices.Clone(key), slices.Clone(value))
		return true
	})
	return errors.Join(err, carryAttempts(store, 0, math.MaxUint64, batch))
}

// loadExclusions restores the exclusions of the epoch's executors, and returns their convictions.
func (t *heightTable) loadExclusions() (convictions []protocol.Decision, err error) {
	for index := range t.committee.Executors {
		value, isExcluded, err := t.store.Get(makeExclusionKey(&t.committee.Executors[index]))
		if err != nil {
			return nil, err
		}
		if isExcluded {
			t.commitments.Exclude(index, len(value) > 0)
			convictions = append(convictions, protocol.Decision{Kind: protocol.ConvictWrongResult, Index: index})
		}
	}
	return convictions, nil
}

// joinConviction votes for a conviction that an honest node has voted for. It replaces an exclusion that the node may have missed or lost.
func (p *decisionPool) joinConviction(b *ballot) {
	if b.decision.Kind == protocol.ConvictWrongResult && !b.voted && !p.commitments.IsExcluded(b.decision.Index) {
		var batch storage.Batch
		batch.Set(makeExclusionKey(&p.committee.Executors[b.decision.Index]), nil)
		p.env.Persist(p.store, &batch, nil)
		p.commitments.Exclude(b.decision.Index, false)
	}
	p.castVote(b.decision)
}
