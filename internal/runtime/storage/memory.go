package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"
)

// Memory is an in-memory Store that models power loss and write errors.
type Memory struct {
	mutex   sync.Mutex
	entries *btreemap.BTreeMap[string, []byte]
	// undoLog has one element per unsynced batch, oldest first.
	undoLog     [][]undoRecord
	syncedCount int
	writeErr    error
}

// undoRecord is the state of key before an operation.
type undoRecord struct {
	key     string
	value   []byte
	existed bool
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{entries: btreemap.New[string, []byte](16, strings.Compare)}
}

// Get implements Store.
func (m *Memory) Get(key []byte) ([]byte, bool, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, value, found := m.entries.Get(string(key))
	return bytes.Clone(value), found, nil
}

// Scan implements Store.
func (m *Memory) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	m.takeSnapshot().AscendFunc(btreemap.GE(string(start)), makeUpperBound(end), adaptVisitor(visit))
	return nil
}

// ScanReverse implements Store.
func (m *Memory) ScanReverse(start, end []byte, visit func(key, value []byte) bool) error {
	m.takeSnapshot().DescendFunc(makeUpperBound(end), btreemap.GE(string(start)), adaptVisitor(visit))
	return nil
}

// takeSnapshot returns a copy-on-write view, so that a visitor may use the store.
func (m *Memory) takeSnapshot() *btreemap.BTreeMap[string, []byte] {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.entries.Clone()
}

func makeUpperBound(end []byte) btreemap.UpperBound[string] {
	if end == nil {
		return btreemap.Max[string]()
	}
	return btreemap.LT(string(end))
}

// adaptVisitor passes visit a buffer that is erased after each call, so that a caller that retains
// its arguments fails in tests as it would with Pebble.
func adaptVisitor(visit func(key, value []byte) bool) func(string, []byte) bool {
	var buffer []byte
	return func(key string, value []byte) bool {
		buffer = append(append(buffer[:0], key...), value...)
		defer clear(buffer)
		return visit(buffer[:len(key):len(key)], buffer[len(key):])
	}
}

// Apply implements Store.
func (m *Memory) Apply(batch *Batch) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeErr != nil {
		return m.writeErr
	}
	undo := make([]undoRecord, 0, len(batch.Operations))
	for _, operation := range batch.Operations {
		undo = m.applyOperation(operation, undo)
	}
	m.undoLog = append(m.undoLog, undo)
	return nil
}

func (m *Memory) applyOperation(operation Operation, undo []undoRecord) []undoRecord {
	record := undoRecord{key: string(operation.Key)}
	switch operation.Kind {
	case Set:
		_, record.value, record.existed = m.entries.ReplaceOrInsert(record.key, append([]byte{}, operation.Value...))
	case Append:
		_, record.value, record.existed = m.entries.Get(record.key)
		m.entries.ReplaceOrInsert(record.key, slices.Concat(record.value, operation.Value))
	case Delete:
		_, record.value, record.existed = m.entries.Delete(record.key)
	case DeleteRange:
		firstIndex := len(undo)
		for key, value := range m.entries.Ascend(btreemap.GE(record.key), btreemap.LT(string(operation.Value))) {
			undo = append(undo, undoRecord{key, value, true})
		}
		for _, deleted := range undo[firstIndex:] {
			m.entries.Delete(deleted.key)
		}
		return undo
	}
	return append(undo, record)
}

// Ingest implements Store.
func (m *Memory) Ingest(batch *Batch) error {
	if err := m.Apply(batch); err != nil {
		return err
	}
	return m.Sync()
}

// Sync implements Store.
func (m *Memory) Sync() error { return m.BeginSync()() }

// BeginSync starts a sync that takes time: finish makes durable the batches applied before
// BeginSync, and no later ones. finish must not be called after a Crash.
func (m *Memory) BeginSync() (finish func() error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	appliedCount := m.syncedCount + len(m.undoLog)
	return func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.writeErr == nil && appliedCount > m.syncedCount {
			m.undoLog = slices.Delete(m.undoLog, 0, appliedCount-m.syncedCount)
			m.syncedCount = appliedCount
		}
		return m.writeErr
	}
}

// Crash models a power loss: it keeps a prefix of the unsynced batches, of a length drawn from
// random. What remains is durable.
func (m *Memory) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keptCount := random.IntN(len(m.undoLog) + 1)
	for _, undo := range slices.Backward(m.undoLog[keptCount:]) {
		for _, record := range slices.Backward(undo) {
			if record.existed {
				m.entries.ReplaceOrInsert(record.key, record.value)
			} else {
				m.entries.Delete(record.key)
			}
		}
	}
	m.undoLog = nil
}

// Clone returns an independent store in which everything applied so far is durable.
func (m *Memory) Clone() *Memory { return &Memory{entries: m.takeSnapshot()} }

// SetWriteError makes Apply and Sync return err and have no effect, until it is called with nil.
func (m *Memory) SetWriteError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeErr = err
}
