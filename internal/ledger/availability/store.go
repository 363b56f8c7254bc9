package availability

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	batchTable    = 'b'
	recordVersion = 1

	// batchOverheadBytes is charged for each batch, so that a bound on bytes also bounds their number.
	batchOverheadBytes = 1024
	// The authors share totalQuotaBytes equally, within these bounds. The upper bound holds 100 s of
	// 25,000 transactions per second, which one author may carry in a small network.
	totalQuotaBytes = 8 << 30
	minQuotaBytes   = 32 * mebibyte
	maxQuotaBytes   = 512 * mebibyte

	// With this many clusters, a collector's share of the load suits the Spool profile.
	spoolProfileClusters = 4
)

func getCost(header *protocol.BatchHeader) int { return header.ByteCount + batchOverheadBytes }

// batchStore is the durable set of batches, with an index in memory.
type batchStore struct {
	env   node.Env
	store storage.Store

	fingerprints map[protocol.Hash]bool
	byExpiry     map[uint64][]indexEntry
	authorBytes  []int
	quotaBytes   int
	storedBytes  prometheus.Gauge
}

type indexEntry struct {
	fingerprint  protocol.Hash
	author, cost int
}

// GetStore returns the store of the batches, which is erased with each epoch. The caller may use the key prefix 't'.
func (h *Holder) GetStore() storage.Store { return h.store.store }

func openBatchStore(env node.Env, committee *protocol.Committee) (*batchStore, error) {
	profile := storage.Bulk
	if env.Self().Role == peer.Collector && len(committee.Clusters) >= spoolProfileClusters {
		profile = storage.Spool
	}
	store, err := node.OpenEpochStore(env, "batches", profile, committee.Epoch, nil)
	if err != nil {
		return nil, err
	}
	s := &batchStore{
		env: env, store: store,
		fingerprints: map[protocol.Hash]bool{},
		byExpiry:     map[uint64][]indexEntry{},
		authorBytes:  make([]int, len(committee.Collectors)),
		quotaBytes:   min(max(totalQuotaBytes/len(committee.Collectors), minQuotaBytes), maxQuotaBytes),
		storedBytes:  node.NewGauge(env, "remint_availability_stored_bytes", "Bytes of the batches held."),
	}
	var recordErr error
	err = store.Scan(storage.MakeKey(batchTable), storage.MakeKey(batchTable+1), func(_, record []byte) bool {
		var batch protocol.Batch
		if recordErr = wire.Decode(record, codeRecord(&batch)); recordErr == nil {
			recordErr = committee.Batches().CheckHeader(&batch.Header)
		}
		if recordErr == nil {
			s.addToIndex(&batch.Header, batch.Header.ComputeFingerprint())
		}
		return recordErr == nil
	})
	if err == nil {
		err = recordErr
	}
	if err != nil {
		return nil, fmt.Errorf("load stored batches: %w", err)
	}
	return s, nil
}

func codeRecord(batch *protocol.Batch) wire.Coder {
	return wire.AddVersion("stored batch", recordVersion, batch)
}

// checkAndEncode returns the stored form of batch, or nil if it does not match its header.
func checkAndEncode(batch *protocol.Batch) []byte {
	if batch.CheckContent() != nil {
		return nil
	}
	return encodeRecord(batch)
}

func encodeRecord(batch *protocol.Batch) []byte {
	return wire.Append(make([]byte, 0, getCost(&batch.Header)), codeRecord(batch))
}

func makeKey(header *protocol.BatchHeader, fingerprint protocol.Hash) []byte {
	return append(storage.MakeKey(batchTable, header.ExpiryHeight), fingerprint[:]...)
}

func (s *batchStore) has(fingerprint protocol.Hash) bool { return s.fingerprints[fingerprint] }

func (s *batchStore) hasQuota(header *protocol.BatchHeader) bool {
	return s.authorBytes[header.Author]+getCost(header) <= s.quotaBytes
}

func (s *batchStore) addToIndex(header *protocol.BatchHeader, fingerprint protocol.Hash) {
	entry := indexEntry{fingerprint, header.Author, getCost(header)}
	s.fingerprints[fingerprint] = true
	s.byExpiry[header.ExpiryHeight] = append(s.byExpiry[header.ExpiryHeight], entry)
	s.authorBytes[entry.author] += entry.cost
	s.storedBytes.Add(float64(entry.cost))
}

// put stores record unless it is present, and reports whether it was new. durable waits for a sync
// in both cases, because the first copy may not be synced yet.
func (s *batchStore) put(header *protocol.BatchHeader, fingerprint protocol.Hash, record []byte, durable func()) bool {
	var changes storage.Batch
	isNew := !s.has(fingerprint)
	if isNew {
		s.addToIndex(header, fingerprint)
		changes.Set(makeKey(header, fingerprint), record)
	}
	s.env.Persist(s.store, &changes, durable)
	return isNew
}

// read returns the batch, or nil if it was pruned. It stops the node on corruption, and is safe
// off the loop.
func (s *batchStore) read(header *protocol.BatchHeader, fingerprint protocol.Hash) *protocol.Batch {
	record, found, err := s.store.Get(makeKey(header, fingerprint))
	if err == nil && !found {
		return nil
	}
	var batch protocol.Batch
	if err == nil {
		err = wire.Decode(record, codeRecord(&batch))
	}
	if err != nil {
		s.env.Fail(fmt.Errorf("read batch %s: %w", fingerprint, err))
		return nil
	}
	return &batch
}

// prune deletes the batches whose ExpiryHeight is at most sealedHeight (I5).
func (s *batchStore) prune(sealedHeight uint64) {
	lowest := sealedHeight + 1
	for expiryHeight, entries := range s.byExpiry {
		if expiryHeight > sealedHeight {
			continue
		}
		for _, entry := range entries {
			delete(s.fingerprints, entry.fingerprint)
			s.authorBytes[entry.author] -= entry.cost
			s.storedBytes.Sub(float64(entry.cost))
		}
		delete(s.byExpiry, expiryHeight)
		lowest = min(lowest, expiryHeight)
	}
	if lowest <= sealedHeight {
		var changes storage.Batch
		changes.DeleteRange(storage.MakeKey(batchTable, lowest), storage.MakeKey(batchTable, sealedHeight+1))
		s.env.Persist(s.store, &changes, nil)
	}
}
