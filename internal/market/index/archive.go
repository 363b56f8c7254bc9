package index

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	// readGroupHeights bounds the blocks of a segment that are in memory together.
	readGroupHeights = 32
	// chunkPositionCount exceeds every index in a chunk. It is part of the archive's format.
	chunkPositionCount = 128
	// This fails to compile if chunks outgrow it.
	_ uint = chunkPositionCount - protocol.MaxBatchTransactions
)

// packLocation returns a location within the segment of span as a number that is small for a low chunk index.
func packLocation(span heights.Range, location protocol.Location) uint64 {
	return (uint64(location.ChunkIndex)*span.CountHeights()+location.Height-span.First)*chunkPositionCount + uint64(location.Index)
}

func unpackLocation(span heights.Range, value uint64) protocol.Location {
	chunk := value / chunkPositionCount
	return protocol.Location{
		Height: span.First + chunk%span.CountHeights(), ChunkIndex: int(min(chunk/span.CountHeights(), protocol.MaxLocationIndex)), Index: int(value % chunkPositionCount),
	}
}

func makeCatalogKey(id segments.IndexID) []byte {
	return storage.MakeKey(catalogTable, uint64(id.Level), id.Number)
}

// getDigest is the segments.Catalog of x.
func (x *Index) getDigest(id segments.IndexID) (*segments.Digest, error) {
	data, found, err := x.store.Get(makeCatalogKey(id))
	if err != nil || !found {
		return nil, err
	}
	return (*segments.Digest)(data), nil
}

// searchArchive visits the locations of query in the external archive, until visit returns false.
func (x *Index) searchArchive(query postingQuery, isVerified bool, visit func(protocol.Location) bool) error {
	archive := x.ledger.GetExternalArchive()
	search := segments.Query{Hash: segments.HashKey(byte(query.table), query.key), Heights: query.heights, IsNewestFirst: query.isNewestFirst}
	if isVerified {
		search.Catalog = x.getDigest
	}
	return archive.Search(search, func(number uint64, values []uint64) bool {
		for index, value := range values {
			values[index] = unpackLocation(archive.GetHeights(number), value).Pack()
		}
		if slices.Sort(values); query.isNewestFirst {
			slices.Reverse(values)
		}
		return !slices.ContainsFunc(values, func(packed uint64) bool { return !visit(protocol.UnpackLocation(packed)) })
	})
}

// archiveIndexer computes the index of each segment of the external archive from its verified blocks, the
// newest first, stores it there unless another gateway has, and records its digest. One job runs at a time.
type archiveIndexer struct {
	index   *Index
	archive *segments.Archive
	// levels holds, for each level, the heights of the segments whose numbers the catalog has.
	levels [segments.LevelCount]heights.Set
	// postponed holds the same for failed jobs, which wait until no other job is left.
	postponed [segments.LevelCount]heights.Set
	// nextLevel makes the levels take turns.
	nextLevel int
	isBusy    bool

	failures       *node.FailureLog
	objectCounter  prometheus.Counter
	unindexedGauge prometheus.Gauge
}

func startArchiveIndexer(x *Index) error {
	a := &archiveIndexer{index: x, archive: x.ledger.GetExternalArchive()}
	if a.archive == nil {
		return nil
	}
	for level := range a.levels {
		if err := loadRecord(x.store, storage.MakeKey(levelTable, uint64(level)), &a.levels[level]); err != nil {
			return err
		}
	}
	x.archived = a.levels[0]
	a.failures = node.NewFailureLog(x.env, "remint_archive_index_failures_total", "Failed attempts to index a segment of the archive.")
	a.objectCounter = node.NewCounter(x.env, "remint_archive_index_objects_total", "Index objects that were stored or verified.")
	a.unindexedGauge = node.NewGauge(x.env, "remint_archive_unindexed_heights", "Sealed heights without a verified index in the archive.")
	node.Repeat(x.env, backgroundInterval, a.startJob)
	return nil
}

// listDueHeights returns the heights whose objects of level can be built and are not in the catalog.
func (a *archiveIndexer) listDueHeights(level int) heights.Set {
	_, sources := a.index.ledger.ListHeights()
	if sources = sources.IntersectSet(heights.MakeSet(1, a.index.sealedHeight)); level > 0 {
		sources = a.levels[level-1]
	}
	return a.archive.TrimToGroups(sources, level).RemoveRanges(a.levels[level]...).RemoveRanges(a.postponed[level]...)
}

func (a *archiveIndexer) startJob() {
	a.unindexedGauge.Set(float64(heights.MakeSet(1, a.index.sealedHeight).RemoveRanges(a.levels[0]...).CountHeights()))
	if a.isBusy || a.archive.CheckAvailable() != nil {
		return
	}
	for range a.levels {
		level := a.nextLevel
		a.nextLevel = (level + 1) % len(a.levels)
		if due := a.listDueHeights(level); len(due) > 0 {
			a.runJob(segments.IndexID{Level: level, Number: a.archive.FindSegment(due[len(due)-1].Last)})
			return
		}
	}
	clear(a.postponed[:])
}

func (a *archiveIndexer) runJob(id segments.IndexID) {
	x, span := a.index, a.archive.GetHeights(id.Number)
	a.isBusy = true
	var rows storage.Batch
	var digest segments.Digest
	var err error
	x.env.Go(func() { digest, err = a.storeObject(id, &rows) }, func() {
		if a.isBusy = false; errors.Is(err, segments.ErrDamaged) || errors.Is(err, segments.ErrUnavailable) {
			a.postponed[id.Level] = a.postponed[id.Level].AddRange(span)
			a.failures.ReportFailure("cannot index a segment", err)
			return
		}
		a.levels[id.Level] = a.levels[id.Level].AddRange(span)
		rows.Set(makeCatalogKey(id), digest[:])
		rows.Set(storage.MakeKey(levelTable, uint64(id.Level)), wire.Encode(&a.levels[id.Level]))
		if err == nil {
			err = x.store.Apply(&rows)
		}
		if err != nil {
			x.env.Fail(fmt.Errorf("index segment %d at level %d: %w", id.Number, id.Level, err))
			return
		}
		x.mutex.Lock()
		x.archived = a.levels[0]
		x.mutex.Unlock()
		a.objectCounter.Inc()
		a.startJob()
	})
}

// storeObject computes and stores the object of id, and adds the decisions of its blocks to rows.
func (a *archiveIndexer) storeObject(id segments.IndexID, rows *storage.Batch) (segments.Digest, error) {
	if id.Level > 0 {
		return a.archive.MergeIndex(id, a.index.getDigest)
	}
	var entries []segments.Entry
	span := a.archive.GetHeights(id.Number)
	writer := postingWriter{addPosting: func(table postingTable, key []byte, location protocol.Location) {
		entries = append(entries, segments.Entry{Hash: segments.HashKey(byte(table), key), Value: packLocation(span, location)})
	}}
	// The signatures of the blocks take most of the time. Half of the cores remain for clients.
	threadCount := (runtime.GOMAXPROCS(0) + 1) / 2
	for height := span.First; height <= span.Last; height += readGroupHeights {
		count := min(readGroupHeights, span.Last-height+1)
		blocks, errs := make([]*replica.Sealed, count), make([]error, count)
		parallel.ForEachLimited(len(blocks), threadCount, func(index int) {
			blocks[index], errs[index] = a.index.ledger.GetCheckedBlock(height + uint64(index))
		})
		if err := cmp.Or(errs...); err != nil {
			return segments.Digest{}, err
		}
		for _, sealed := range blocks {
			writer.addOldBlock(sealed, rows)
		}
	}
	return a.archive.StoreIndex(id, entries)
}
