package node

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/runtime/storage"
)

// ErrLaterEpoch reports a store or an option that fits only an epoch which the node does not know yet.
var ErrLaterEpoch = errors.New("the node needs a later epoch")

// epochTable holds the epoch of a store's content, unless that is 0. All other tables precede it.
const epochTable = 0xff

// OpenEpochStore opens a store whose content is valid in one epoch only, and erases that of an
// earlier one. carryOver, if not nil, reads the old content and adds the first writes of the new.
func OpenEpochStore(env Env, name string, profile storage.Profile, epoch uint64, carryOver func(storage.Store, *storage.Batch) error) (storage.Store, error) {
	store, err := env.OpenStore(name, profile)
	if err != nil {
		return nil, err
	}
	value, found, err := store.Get([]byte{epochTable})
	if err != nil {
		return nil, err
	}
	storedEpoch, size := binary.Uvarint(value)
	switch {
	case found && size <= 0:
		return nil, fmt.Errorf("store %q has the malformed epoch %x", name, value)
	case storedEpoch > epoch:
		return nil, fmt.Errorf("%w: store %q is of epoch %d, expected at most %d", ErrLaterEpoch, name, storedEpoch, epoch)
	case storedEpoch == epoch:
		return store, nil
	}
	var batch storage.Batch
	batch.DeleteRange([]byte{0}, []byte{epochTable})
	batch.Set([]byte{epochTable}, binary.AppendUvarint(nil, epoch))
	if carryOver != nil {
		if err := carryOver(store, &batch); err != nil {
			return nil, err
		}
	}
	return store, store.Apply(&batch)
}
