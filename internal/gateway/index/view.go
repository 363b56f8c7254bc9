package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

// maxGapHeights bounds the heights that a view reads from the archive. A gap exists for an instant
// after each seal, because the state includes a height before the loop calls Add.
const maxGapHeights = 16

// ErrLagging reports that the index is still catching up with the archive.
var ErrLagging = errors.New("the index is catching up")

// View answers lookups over exactly the heights up to one sealed height. It is safe for concurrent
// use.
type View struct {
	store  storage.Store
	height uint64
	// storedHeight is the highest height of the view up to which the store is complete.
	storedHeight uint64
	// recent holds the heights that the store may lack, in ascending order.
	recent []*replica.Sealed
}

// OpenView returns the view up to height, which the archive must hold, or ErrLagging.
func (x *Index) OpenView(height uint64) (*View, error) {
	x.mutex.Lock()
	storedHeight, coveredHeight, recent := x.storedHeight, x.getCoveredHeight(), x.recent
	x.mutex.Unlock()
	if height > coveredHeight+maxGapHeights {
		return nil, fmt.Errorf("%w: it is at height %d of %d", ErrLagging, coveredHeight, height)
	}
	recentCount := min(max(height, storedHeight), coveredHeight) - storedHeight
	view := &View{store: x.store, height: height, storedHeight: min(storedHeight, height), recent: slices.Clip(recent[:recentCount])}
	for next := coveredHeight + 1; next <= height; next++ {
		sealed, err := x.loadSealed(next)
		if err != nil {
			return nil, err
		}
		view.recent = append(view.recent, sealed)
	}
	return view, nil
}

// FindTransaction returns the location of the executed copy of a transaction. The caller compares
// the ID at that location with id.
func (v *View) FindTransaction(id protocol.Hash) (location Location, found bool, err error) {
	data, found, err := v.store.Get(appendTransactionKey(nil, id))
	if err != nil {
		return location, false, err
	}
	if found {
		err = wire.Decode(data, &location)
		return location, err == nil && location.Height <= v.height, err
	}
	for _, sealed := range v.recent {
		for chunkIndex, checked := range sealed.Checked {
			outcomes := sealed.Block.Effects[chunkIndex].Outcomes
			for index := range checked.TransactionIDs {
				if checked.TransactionIDs[index] == id && outcomes[index].Reason.Status() != protocol.StatusSkipped {
					return Location{Height: sealed.Block.Block.Header.Height, ChunkIndex: chunkIndex, Index: index}, true, nil
				}
			}
		}
	}
	return location, false, nil
}

// FindNextWrite returns the first chunk above height that wrote key.
func (v *View) FindNextWrite(key state.Key, height uint64) (location Location, found bool, err error) {
	var decodeErr error
	err = v.store.Scan(appendWriteKey(nil, key, height+1), appendWriteKey(nil, key, max(v.storedHeight, height)+1), func(_, value []byte) bool {
		found, decodeErr = true, wire.Decode(value, &location)
		return false
	})
	if err = errors.Join(err, decodeErr); err != nil || found {
		return location, err == nil, err
	}
	for _, sealed := range v.recent {
		location.Height = sealed.Block.Block.Header.Height
		if location.Height <= height {
			continue
		}
		for location.ChunkIndex = range sealed.Block.Effects {
			if _, found := SearchWrites(sealed.Block.Effects[location.ChunkIndex].Writes, key); found {
				return location, true, nil
			}
		}
	}
	return Location{}, false, nil
}

// SearchWrites returns the index of the write of key among the writes of one chunk.
func SearchWrites(writes []protocol.Write, key state.Key) (index int, found bool) {
	return slices.BinarySearchFunc(writes, key, func(write protocol.Write, key state.Key) int {
		return state.CompareKeys(write.Key, key)
	})
}
