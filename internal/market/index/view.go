package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// maxGapHeights bounds the heights that a view reads from the ledger. A gap exists for an instant
// after each seal, because the state includes a height before the loop calls Add.
const maxGapHeights = 16

// View answers lookups over exactly the heights up to one sealed height. It is safe for concurrent
// use.
type View struct {
	// IsLocal makes a lookup return replica.ErrRemote instead of reading the external archive.
	IsLocal bool
	coverage
	// indexedHeight is the highest height of the view that has postings.
	indexedHeight uint64
	// recent holds the heights above it, in ascending order.
	recent []*replica.Sealed
}

// OpenView returns the view up to height, which the ledger must hold, or replica.ErrIndexLagging.
func (x *Index) OpenView(height uint64) (*View, error) {
	x.mutex.Lock()
	indexedHeight, coveredHeight, recent, current := x.indexedHeight, x.getCoveredHeight(), x.recent, x.getCoverage()
	x.mutex.Unlock()
	if height > coveredHeight+maxGapHeights {
		return nil, fmt.Errorf("%w: it is at height %d of %d", replica.ErrIndexLagging, coveredHeight, height)
	}
	recentCount := min(max(height, indexedHeight), coveredHeight) - indexedHeight
	view := &View{coverage: current, indexedHeight: min(indexedHeight, height), recent: slices.Clip(recent[:recentCount])}
	for next := coveredHeight + 1; next <= height; next++ {
		sealed, err := x.ledger.GetLocalBlock(next)
		if err != nil {
			return nil, err
		}
		view.recent = append(view.recent, sealed)
	}
	return view, nil
}

// FindTransaction reports whether isMatch accepted the executed copy of a transaction above baseHeight.
// A view that cannot search all of those heights returns an error instead of false.
func (v *View) FindTransaction(id protocol.Hash, baseHeight uint64, isMatch Matcher) (found bool, err error) {
	// The external archive comes last, because it is the slowest.
	query := postingQuery{
		table: transactionPostings, key: id[:], heights: heights.Range{First: baseHeight + 1, Last: v.indexedHeight},
		isNewestFirst: true, isUnique: true, isLocal: true,
	}
	if found, err = v.findPosting(query, isMatch); found {
		return true, nil
	}
	for _, sealed := range v.recent {
		for chunkIndex, checked := range sealed.Checked {
			outcomes := sealed.Block.Effects[chunkIndex].Outcomes
			for index := range checked.TransactionIDs {
				if checked.TransactionIDs[index] == id && outcomes[index].Reason.Status() != protocol.StatusSkipped {
					return isMatch(protocol.Location{Height: sealed.Block.Block.Header.Height, ChunkIndex: chunkIndex, Index: index})
				}
			}
		}
	}
	query.isLocal = v.IsLocal
	if !v.IsLocal && errors.Is(err, replica.ErrRemote) {
		return v.findPosting(query, isMatch)
	}
	return false, err
}

// FindNextWrite reports whether isMatch accepted the first chunk above height that wrote key.
func (v *View) FindNextWrite(key state.Key, height uint64, isMatch Matcher) (found bool, err error) {
	query := postingQuery{table: writePostings, key: key[:], heights: heights.Range{First: height + 1, Last: v.indexedHeight}, isUnique: true, isLocal: v.IsLocal}
	if found, err = v.findPosting(query, isMatch); found || err != nil {
		return found, err
	}
	for _, sealed := range v.recent {
		location := protocol.Location{Height: sealed.Block.Block.Header.Height}
		if location.Height <= height {
			continue
		}
		for location.ChunkIndex = range sealed.Block.Effects {
			if _, found := protocol.SearchWrites(sealed.Block.Effects[location.ChunkIndex].Writes, key); found {
				return isMatch(location)
			}
		}
	}
	return false, nil
}
