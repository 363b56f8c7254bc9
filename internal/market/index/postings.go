package index

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// postingTable is an append-only multimap from a hashed key to locations. The numbers are part of the format.
type postingTable uint8

const (
	// transactionPostings maps a transaction ID to the Location of its executed copy.
	transactionPostings postingTable = iota
	// writePostings maps a state key to the first chunk that wrote it in each height (I13).
	writePostings
	// historyPostings maps an account to the Location of each Event that has it as a party, and a makeTaggedKey to chunks.
	historyPostings
	// unchangedItemPostings maps the state key of an item to each chunk that changed the item and then restored it, and
	// so has no write of it. The external archive has this table in its supplement.
	unchangedItemPostings
	postingTableCount
)

const (
	// A lookup reads one bucket, so it reads 1/bucketCount of a table.
	bucketCount      = 1 << 14
	fingerprintBytes = 4
	postingBytes     = fingerprintBytes + 8
)

// hashKey returns the bucket and fingerprint of key. The secret seed keeps clients from choosing
// keys that share a bucket.
func hashKey(seed uint64, key []byte) (bucket uint16, fingerprint uint32) {
	var buffer [48]byte
	hash := xxhash.Sum64(append(binary.LittleEndian.AppendUint64(buffer[:0], seed), key...))
	return uint16(hash % bucketCount), uint32(hash >> 32)
}

func makeBucketKey(table postingTable, bucket uint16, lastHeight uint64) []byte {
	key := append(make([]byte, 0, 12), segmentTable, byte(table))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(key, bucket), lastHeight)
}

// segment holds in memory the postings of the heights above baseHeight, in ledger order. The store
// gets one row per bucket of a full segment, because its cost is per row and hardly per byte.
type segment struct {
	seed, baseHeight uint64
	// byteCount belongs to the writer.
	byteCount int

	// mutex guards logs, whose existing postings never change. A log is nil while it is empty.
	mutex sync.RWMutex
	logs  [postingTableCount]*postingLog
}

// postingLog holds the postings of one table in ledger order, and links those of each bucket. An
// insertion touches only the two ends and newest, which stay in the cache. Positions count from 1.
type postingLog struct {
	postings []byte
	// previous holds, for each posting, the position of the one before it in its bucket, or 0.
	previous []uint32
	newest   [bucketCount]uint32
}

// addPosting requires mutex, unless s has no readers.
func (s *segment) addPosting(table postingTable, key []byte, location protocol.Location) {
	if s.logs[table] == nil {
		s.logs[table] = &postingLog{}
	}
	log := s.logs[table]
	if count := len(log.previous); count == cap(log.previous) {
		// Doubling copies less than the growth of append.
		log.previous, log.postings = slices.Grow(log.previous, count), slices.Grow(log.postings, len(log.postings))
	}
	bucket, fingerprint := hashKey(s.seed, key)
	log.postings = binary.LittleEndian.AppendUint32(log.postings, fingerprint)
	log.postings = binary.BigEndian.AppendUint64(log.postings, location.Pack())
	log.previous = append(log.previous, log.newest[bucket])
	log.newest[bucket] = uint32(len(log.previous))
	s.byteCount += postingBytes
}

// listBucket returns the postings that a bucket has now, newest first.
func (s *segment) listBucket(table postingTable, bucket uint16) iter.Seq[[]byte] {
	var postings []byte
	var previous []uint32
	var newest uint32
	s.mutex.RLock()
	if log := s.logs[table]; log != nil {
		postings, previous, newest = log.postings, log.previous, log.newest[bucket]
	}
	s.mutex.RUnlock()
	return func(yield func([]byte) bool) {
		for position := newest; position != 0 && yield(postings[int(position-1)*postingBytes:][:postingBytes]); {
			position = previous[position-1]
		}
	}
}

// addRows adds the segment, which ends at lastHeight, to batch.
func (s *segment) addRows(batch *storage.Batch, lastHeight uint64) {
	addRangeRow(batch, heights.Range{First: s.baseHeight + 1, Last: lastHeight})
	s.addPostingRows(batch, lastHeight)
}

// addPostingRows is addRows without the row of the segment's heights.
func (s *segment) addPostingRows(batch *storage.Batch, lastHeight uint64) {
	// Each row is filled from its end, so that it is in ledger order.
	rows, start := make([]byte, s.byteCount), s.byteCount
	for table := range postingTableCount {
		for bucket := range uint16(bucketCount) {
			end := start
			for posting := range s.listBucket(table, bucket) {
				start -= len(posting)
				copy(rows[start:], posting)
			}
			if start < end {
				batch.Set(makeBucketKey(table, bucket, lastHeight), rows[start:end])
			}
		}
	}
}

// scanPostings visits the locations of query in store and in s, and some of other heights, until visit
// returns false.
func (s *segment) scanPostings(store storage.Store, query postingQuery, visit func(protocol.Location) bool) error {
	bucket, fingerprint := hashKey(s.seed, query.key)
	shouldContinue := true
	visitBucket := func(_, postings []byte) bool {
		offset, step := 0, postingBytes
		if query.isNewestFirst {
			offset, step = len(postings)-postingBytes, -postingBytes
		}
		for ; shouldContinue && offset >= 0 && offset+postingBytes <= len(postings); offset += step {
			if binary.LittleEndian.Uint32(postings[offset:]) == fingerprint {
				shouldContinue = visit(protocol.UnpackLocation(binary.BigEndian.Uint64(postings[offset+fingerprintBytes:])))
			}
		}
		return shouldContinue
	}
	// The end excludes s itself, which may have been stored since the caller obtained it.
	start, end := makeBucketKey(query.table, bucket, query.heights.First), makeBucketKey(query.table, bucket, s.baseHeight+1)
	unstored := s.listBucket(query.table, bucket)
	if query.isNewestFirst {
		for posting := range unstored {
			if !visitBucket(nil, posting) {
				return nil
			}
		}
		return store.ScanReverse(start, end, visitBucket)
	}
	if err := store.Scan(start, end, visitBucket); err != nil {
		return err
	}
	for _, posting := range slices.Backward(slices.Collect(unstored)) {
		visitBucket(nil, posting)
	}
	return nil
}
