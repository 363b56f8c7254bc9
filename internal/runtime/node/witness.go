package node

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"

	"github.com/remint/remint/internal/runtime/storage"
)

const syncCountVersion, syncCountBytes = 1, 9

// The keys from reservedStart on belong to WitnessedStore, and no unbounded scan visits them.
var (
	reservedStart = []byte{0xff, 0xff}
	syncCountKey  = []byte{0xff, 0xff, 'c'}
	lostWritesKey = []byte{0xff, 0xff, 'l'}
)

// Witness holds one small record outside a store.
type Witness interface {
	// ReadRecord returns the last record, which is empty if there is none.
	ReadRecord() ([]byte, error)
	// WriteRecord replaces the record by one of the same length, and syncs it.
	WriteRecord(record []byte) error
}

// WitnessedStore detects that a store was deleted or replaced by an older copy (I4). Each sync raises
// a count in the store, and copies it to a Witness after the sync but before anything depends on it.
// A store whose count is below its witness's therefore lacks a synced write. The two syncs cannot
// overlap, because a power loss could then leave an intact store below its witness.
type WitnessedStore struct {
	storage.Store
	witness Witness

	mutex                        sync.Mutex
	startedCount, witnessedCount uint64
}

// MarkNewStore gives witness a record, unless it has one. It must precede the creation of the store, because a crash
// during that leaves a store without a count, which is otherwise taken for an intact one of a release without counts.
func MarkNewStore(witness Witness) error {
	if record, err := witness.ReadRecord(); err != nil || len(record) > 0 {
		return err
	}
	return witness.WriteRecord(encodeSyncCount(0))
}

// NewWitnessedStore wraps store, and sets HasLostWrites if it is older than witness, or if that is damaged. So does MarkNewStore,
// since a new store may replace one that was deleted together with its witness.
func NewWitnessedStore(store storage.Store, witness Witness, logger *slog.Logger) (*WitnessedStore, error) {
	s := &WitnessedStore{Store: store, witness: witness}
	stored, _, err := store.Get(syncCountKey)
	if err != nil {
		return nil, err
	}
	witnessed, err := witness.ReadRecord()
	if err != nil {
		return nil, err
	}
	if s.startedCount, err = decodeSyncCount(stored); err != nil {
		return nil, err
	}
	// WriteRecord cannot shorten a record.
	if s.witnessedCount, err = decodeSyncCount(witnessed[:min(len(witnessed), syncCountBytes)]); err != nil {
		logger.Warn("the store may lack synced writes, because its witness is damaged", "error", err)
	} else if s.startedCount < s.witnessedCount {
		logger.Warn("the store lacks synced writes: it was deleted, damaged or replaced by an older copy",
			"sync_count", s.startedCount, "expected_sync_count", s.witnessedCount)
	} else if isNew := len(stored) == 0 && len(witnessed) > 0; !isNew {
		// A crash may have come between the two syncs.
		return s, s.Sync()
	}
	// The count rises only in a later batch, so a crash cannot hide the loss.
	var batch storage.Batch
	batch.Set(lostWritesKey, nil)
	if err := store.Apply(&batch); err != nil {
		return nil, err
	}
	s.startedCount = max(s.startedCount, s.witnessedCount)
	return s, s.Sync()
}

// HasLostWrites reports whether store, which an Env opened, may lack writes that the node once synced.
// That holds for a new store too, and lasts through restarts until ClearLostWrites.
func HasLostWrites(store storage.Store) (bool, error) {
	_, found, err := store.Get(lostWritesKey)
	return found, err
}

// ClearLostWrites adds to batch the end of HasLostWrites, for a role that has dealt with the loss.
func ClearLostWrites(batch *storage.Batch) { batch.Delete(lostWritesKey) }

func encodeSyncCount(count uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{syncCountVersion}, count)
}

func decodeSyncCount(record []byte) (uint64, error) {
	if len(record) == 0 {
		return 0, nil
	}
	if len(record) != syncCountBytes || record[0] != syncCountVersion {
		return 0, fmt.Errorf("sync count has version %d and %d bytes, expected %d and %d", record[0], len(record), syncCountVersion, syncCountBytes)
	}
	return binary.BigEndian.Uint64(record[1:]), nil
}

// BeginSync raises the count in the store. The caller then syncs the wrapped store and calls finish.
func (s *WitnessedStore) BeginSync() (finish func() error, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedCount++
	count, record := s.startedCount, encodeSyncCount(s.startedCount)
	var batch storage.Batch
	batch.Set(syncCountKey, record)
	return func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if count <= s.witnessedCount {
			return nil
		}
		s.witnessedCount = count
		return s.witness.WriteRecord(record)
	}, s.Apply(&batch)
}

// Sync implements storage.Store.
func (s *WitnessedStore) Sync() error {
	finish, err := s.BeginSync()
	if err != nil {
		return err
	}
	if err := s.Store.Sync(); err != nil {
		return err
	}
	return finish()
}

// Scan implements storage.Store.
func (s *WitnessedStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.Store.Scan(start, excludeReserved(end), visit)
}

// ScanReverse implements storage.Store.
func (s *WitnessedStore) ScanReverse(start, end []byte, visit func(key, value []byte) bool) error {
	return s.Store.ScanReverse(start, excludeReserved(end), visit)
}

func excludeReserved(end []byte) []byte {
	if end == nil {
		return reservedStart
	}
	return end
}
