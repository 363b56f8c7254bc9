package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/events"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/storage"
)

// maxGapHeights bounds the heights that a view reads from the archive. A gap exists for an instant
// after each seal, because the state includes a height before the loop calls Add.
const maxGapHeights = 16

// ErrLagging reports that the index is still catching up with the archive.
var ErrLagging = errors.New("the index is catching up")

// View answers lookups over exactly the heights up to one sealed height. It is safe for concurrent
// use.
type View struct {
	store   storage.Store
	segment *segment
	// firstHeight is the lowest height of the view.
	firstHeight uint64
	// indexedHeight is the highest height of the view up to which the postings are complete.
	indexedHeight uint64
	// recent holds the heights that the postings may lack, in ascending order.
	recent []*replica.Sealed
}

// OpenView returns the view up to height, which the archive must hold, or ErrLagging.
func (x *Index) OpenView(height uint64) (*View, error) {
	if tail := x.getTail(); tail != nil {
		return tail.OpenView(height)
	}
	x.mutex.Lock()
	indexedHeight, coveredHeight, recent, current := x.indexedHeight, x.getCoveredHeight(), x.recent, x.segment
	x.mutex.Unlock()
	if height > coveredHeight+maxGapHeights {
		return nil, fmt.Errorf("%w: it is at height %d of %d", ErrLagging, coveredHeight, height)
	}
	recentCount := min(max(height, indexedHeight), coveredHeight) - indexedHeight
	view := &View{store: x.store, segment: current, firstHeight: x.firstHeight, indexedHeight: min(indexedHeight, height), recent: slices.Clip(recent[:recentCount])}
	for next := coveredHeight + 1; next <= height; next++ {
		sealed, err := x.loadSealed(next)
		if err != nil {
			return nil, err
		}
		view.recent = append(view.recent, sealed)
	}
	return view, nil
}

// Matcher reports whether the archive holds the sought entry at location. The postings may name
// locations of other keys, and a lookup ends at the first location that its Matcher accepts.
type Matcher func(location events.Location) (bool, error)

func decodeLocation(value []byte) events.Location {
	return events.UnpackLocation(binary.BigEndian.Uint64(value))
}

// findPosting reports whether isMatch accepts a location of query, from its minHeight on.
func (v *View) findPosting(query postingQuery, isMatch Matcher) (found bool, err error) {
	var matchErr error
	err = v.segment.scanPostings(v.store, query, func(value []byte) bool {
		if location := decodeLocation(value); location.Height >= query.minHeight && location.Height <= v.indexedHeight {
			found, matchErr = isMatch(location)
		}
		return !found && matchErr == nil
	})
	return found, errors.Join(err, matchErr)
}

// FindTransaction reports whether isMatch accepted the executed copy of a transaction. A view
// that lacks the first heights returns replica.ErrNotRetained instead of false.
func (v *View) FindTransaction(id protocol.Hash, isMatch Matcher) (found bool, err error) {
	found, err = v.findPosting(postingQuery{table: transactionPostings, key: id[:], isNewestFirst: true}, isMatch)
	if found || err != nil {
		return found, err
	}
	for _, sealed := range v.recent {
		for chunkIndex, checked := range sealed.Checked {
			outcomes := sealed.Block.Effects[chunkIndex].Outcomes
			for index := range checked.TransactionIDs {
				if checked.TransactionIDs[index] == id && outcomes[index].Reason.Status() != protocol.StatusSkipped {
					return isMatch(events.Location{Height: sealed.Block.Block.Header.Height, ChunkIndex: chunkIndex, Index: index})
				}
			}
		}
	}
	return false, checkCoverage(v.firstHeight, 0)
}

// FindNextWrite reports whether isMatch accepted the first chunk above height that wrote key.
func (v *View) FindNextWrite(key state.Key, height uint64, isMatch Matcher) (found bool, err error) {
	if err := checkCoverage(v.firstHeight, height); err != nil {
		return false, err
	}
	found, err = v.findPosting(postingQuery{table: writePostings, key: key[:], minHeight: height + 1}, isMatch)
	if found || err != nil {
		return found, err
	}
	for _, sealed := range v.recent {
		location := events.Location{Height: sealed.Block.Block.Header.Height}
		if location.Height <= height {
			continue
		}
		for location.ChunkIndex = range sealed.Block.Effects {
			if _, found := events.SearchWrites(sealed.Block.Effects[location.ChunkIndex].Writes, key); found {
				return isMatch(location)
			}
		}
	}
	return false, nil
}
