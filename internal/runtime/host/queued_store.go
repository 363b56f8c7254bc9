package host

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/remint/remint/internal/runtime/storage"
)

// maxQueuedBytes bounds the memory of a queuedStore whose disk has stalled.
const maxQueuedBytes = 8 << 20

// queuedStore lets the event loop write without waiting for the disk: Pebble blocks a write for two syncs whenever it
// replaces a full memtable. Every method of storage.Store first applies the queued batches, so the queue is invisible.
type queuedStore struct {
	store storage.Store
	// unappliedCount counts the batches that are queued or being applied.
	unappliedCount atomic.Int64
	// applyMutex keeps the batches in order, and guards err, the failure of a queued batch.
	applyMutex sync.Mutex
	err        error

	// queueMutex guards the remaining fields. It is taken after applyMutex.
	queueMutex              sync.Mutex
	queued                  storage.Batch
	queuedCount, queuedSize int
}

// queueBatch is Apply, but it waits only if the queue is full. A later call may return its error.
func (s *queuedStore) queueBatch(batch *storage.Batch) error {
	s.queueMutex.Lock()
	size := s.queuedSize + batch.CountBytes()
	if size > maxQueuedBytes {
		s.queueMutex.Unlock()
		return s.Apply(batch)
	}
	defer s.queueMutex.Unlock()
	for _, operation := range batch.Operations {
		operation.Key, operation.Value = bytes.Clone(operation.Key), bytes.Clone(operation.Value)
		s.queued.Operations = append(s.queued.Operations, operation)
	}
	s.queuedCount, s.queuedSize = s.queuedCount+1, size
	s.unappliedCount.Add(1)
	return nil
}

// applyQueued returns once every batch that was queued before the call is applied. After a failure it always fails.
func (s *queuedStore) applyQueued() error {
	if s.unappliedCount.Load() == 0 {
		return nil
	}
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.queueMutex.Lock()
	batch, count := s.queued, s.queuedCount
	s.queued, s.queuedCount, s.queuedSize = storage.Batch{}, 0, 0
	s.queueMutex.Unlock()
	if s.err == nil && len(batch.Operations) > 0 {
		s.err = s.store.Apply(&batch)
	}
	if s.err == nil {
		s.unappliedCount.Add(-int64(count))
	}
	return s.err
}

func (s *queuedStore) runAfterQueued(call func() error) error {
	if err := s.applyQueued(); err != nil {
		return err
	}
	return call()
}

// Get implements storage.Store.
func (s *queuedStore) Get(key []byte) ([]byte, bool, error) {
	if err := s.applyQueued(); err != nil {
		return nil, false, err
	}
	return s.store.Get(key)
}

// Scan implements storage.Store.
func (s *queuedStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.runAfterQueued(func() error { return s.store.Scan(start, end, visit) })
}

// ScanReverse implements storage.Store.
func (s *queuedStore) ScanReverse(start, end []byte, visit func(key, value []byte) bool) error {
	return s.runAfterQueued(func() error { return s.store.ScanReverse(start, end, visit) })
}

// Apply implements storage.Store.
func (s *queuedStore) Apply(batch *storage.Batch) error {
	return s.runAfterQueued(func() error { return s.store.Apply(batch) })
}

// Ingest implements storage.Store.
func (s *queuedStore) Ingest(batch *storage.Batch) error {
	return s.runAfterQueued(func() error { return s.store.Ingest(batch) })
}

// Sync implements storage.Store.
func (s *queuedStore) Sync() error { return s.runAfterQueued(s.store.Sync) }
