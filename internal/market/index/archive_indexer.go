package index

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"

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

// readGroupHeights bounds the blocks of a segment that are in memory together.
const readGroupHeights = 32

// archiveIndexer computes the index of each segment of the external archive from its verified blocks, the
// newest first, stores it there unless another gateway has, and records its digest. One job runs at a time.
// It stores an index object together with its supplement, and again if either is missing at the start or found damaged.
type archiveIndexer struct {
	index   *Index
	archive *segments.Archive
	// levels holds, for each level, the heights of the segments whose numbers have both objects.
	levels [segments.LevelCount]heights.Set
	// postponed holds the same for failed jobs, which wait until no other job is left.
	postponed [segments.LevelCount]heights.Set
	// failed holds the heights of level 0 whose segment a job of this process found damaged.
	failed heights.Set
	// nextLevel makes the levels take turns.
	nextLevel int
	isBusy    bool
	// isListed is set once levels has been compared with the archive, which may not be the one of the previous start.
	isListed bool

	failures       *node.FailureLog
	objectCounter  prometheus.Counter
	unindexedGauge prometheus.Gauge
}

func startArchiveIndexer(x *Index) error {
	a := &archiveIndexer{index: x, archive: x.ledger.GetExternalArchive()}
	if a.archive == nil {
		return nil
	}
	if err := a.dropStaleCatalog(); err != nil {
		return err
	}
	for level := range a.levels {
		if err := loadRecord(x.store, storage.MakeKey(supplementLevelTable, uint64(level)), &a.levels[level]); err != nil {
			return err
		}
	}
	if err := loadRecord(x.store, storage.MakeKey(levelTable, 0), &x.archived); err != nil {
		return err
	}
	x.archiveIndexer, x.supplemented = a, a.levels[0]
	a.failures = node.NewFailureLog(x.env, "remint_archive_index_failures_total", "Failed attempts to index a segment of the archive.")
	a.objectCounter = node.NewCounter(x.env, "remint_archive_index_objects_total", "Index objects that were stored or verified.")
	a.unindexedGauge = node.NewGauge(x.env, "remint_archive_unindexed_heights", "Sealed heights without a verified index in the archive.")
	node.Repeat(x.env, backgroundInterval, a.startJob)
	return nil
}

// dropStaleCatalog deletes all records of the archive's objects if its segments had another length at the previous start.
func (a *archiveIndexer) dropStaleCatalog() error {
	current := a.archive.GetHeights(0)
	previous, key := current, storage.MakeKey(firstSegmentTable)
	if err := loadRecord(a.index.store, key, &previous); err != nil {
		return err
	}
	var batch storage.Batch
	if previous != current {
		for _, table := range []byte{catalogTable, levelTable, supplementCatalogTable, supplementLevelTable} {
			batch.DeleteRange([]byte{table}, []byte{table + 1})
		}
	}
	batch.Set(key, wire.Encode(&current))
	return a.index.store.Apply(&batch)
}

// listDueHeights returns the heights whose objects of level can be built and are not in levels.
func (a *archiveIndexer) listDueHeights(level int) heights.Set {
	_, sources := a.index.ledger.ListHeights()
	if sources = sources.IntersectSet(heights.MakeSet(1, a.index.sealedHeight)); level > 0 {
		sources = a.levels[level-1]
	}
	return a.archive.TrimToGroups(sources, level).RemoveRanges(a.levels[level]...)
}

// listPendingHeights returns the heights that have no complete postings yet, except those of damaged segments. a may be nil.
func (a *archiveIndexer) listPendingHeights() heights.Set {
	if a == nil {
		return nil
	}
	x, due := a.index, a.listDueHeights(0)
	// Before its listings and during an outage, the archive may have any segment, and at first also lack any index object.
	if _, remote := x.ledger.ListHeights(); !a.isListed {
		due = heights.MakeSet(1, x.sealedHeight)
	} else if len(remote) == 0 {
		due = heights.MakeSet(1, x.sealedHeight).RemoveRanges(a.levels[0]...)
	}
	local := x.stored.RemoveRanges(x.outdated...)
	return due.IntersectSet(heights.MakeSet(1, x.segment.baseHeight)).RemoveRanges(local...).RemoveRanges(a.failed...)
}

func (a *archiveIndexer) startJob() {
	a.unindexedGauge.Set(float64(heights.MakeSet(1, a.index.sealedHeight).RemoveRanges(a.levels[0]...).CountHeights()))
	if a.isBusy || a.archive.CheckAvailable() != nil {
		return
	}
	if !a.isListed {
		a.withdrawMissing()
		return
	}
	a.withdrawDamaged()
	for range a.levels {
		level := a.nextLevel
		a.nextLevel = (level + 1) % len(a.levels)
		if due := a.listDueHeights(level).RemoveRanges(a.postponed[level]...); len(due) > 0 {
			a.runJob(segments.IndexID{Level: level, Number: a.archive.FindSegment(due[len(due)-1].Last)})
			return
		}
	}
	clear(a.postponed[:])
}

// withdrawMissing removes from levels the objects that the archive does not list.
func (a *archiveIndexer) withdrawMissing() {
	a.isBusy = true
	levels := a.levels
	var err error
	a.index.env.Go(func() {
		for level := 0; level < len(levels) && err == nil; level++ {
			if len(levels[level]) > 0 {
				var listed heights.Set
				listed, err = a.archive.ListIndexHeights(level)
				levels[level] = levels[level].IntersectSet(listed)
			}
		}
	}, func() {
		if a.isBusy = false; err != nil {
			a.failures.ReportFailure("cannot list the index objects", err)
			return
		}
		a.levels, a.isListed = levels, true
		a.startJob()
	})
}

// withdrawDamaged removes from levels the objects that lookups have reported, and publishes level 0.
func (a *archiveIndexer) withdrawDamaged() {
	x := a.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for level, damaged := range x.damaged {
		a.levels[level], x.damaged[level] = a.levels[level].RemoveRanges(damaged...), nil
	}
	x.supplemented = a.levels[0]
}

func (a *archiveIndexer) runJob(id segments.IndexID) {
	x, span := a.index, a.archive.GetHeights(id.Number)
	a.isBusy = true
	var rows storage.Batch
	var err error
	x.env.Go(func() { err = a.storeObjects(id, &rows) }, func() {
		if a.isBusy = false; errors.Is(err, segments.ErrDamaged) || errors.Is(err, segments.ErrUnavailable) {
			a.postponed[id.Level] = a.postponed[id.Level].AddRange(span)
			if id.Level == 0 && errors.Is(err, segments.ErrDamaged) {
				a.failed = a.failed.AddRange(span)
			}
			a.failures.ReportFailure("cannot index a segment", err)
			return
		}
		a.levels[id.Level] = a.levels[id.Level].AddRange(span)
		rows.Set(storage.MakeKey(supplementLevelTable, uint64(id.Level)), wire.Encode(&a.levels[id.Level]))
		archived := x.archived
		if id.Level == 0 {
			archived = archived.AddRange(span)
			rows.Set(storage.MakeKey(levelTable, 0), wire.Encode(&archived))
		}
		if err != nil {
			x.env.Fail(fmt.Errorf("index segment %d at level %d: %w", id.Number, id.Level, err))
			return
		}
		// The blocks may be pruned already, so a start without these rows could not list their heights.
		x.env.Persist(x.store, &rows, nil)
		x.mutex.Lock()
		x.archived, x.supplemented = archived, a.levels[0]
		x.mutex.Unlock()
		a.objectCounter.Inc()
		a.startJob()
	})
}

// storeObjects computes and stores the object of id and its supplement. It adds their digests, and the decisions of
// their blocks, to rows.
func (a *archiveIndexer) storeObjects(id segments.IndexID, rows *storage.Batch) (err error) {
	var entries map[bool][]segments.Entry
	if id.Level == 0 {
		if entries, err = a.computeEntries(id.Number, rows); err != nil {
			return err
		}
	}
	for _, id.IsSupplement = range []bool{false, true} {
		var digest segments.Digest
		if id.Level == 0 {
			digest, err = a.archive.StoreIndex(id, entries[id.IsSupplement])
		} else {
			digest, err = a.archive.MergeIndex(id, a.index.getDigest)
		}
		if err != nil {
			return err
		}
		rows.Set(makeCatalogKey(id), digest[:])
	}
	return nil
}

// computeEntries returns the entries of the segment with number, by IndexID.IsSupplement, and adds its decisions to rows.
func (a *archiveIndexer) computeEntries(number uint64, rows *storage.Batch) (map[bool][]segments.Entry, error) {
	entries, span := map[bool][]segments.Entry{}, a.archive.GetHeights(number)
	writer := postingWriter{addPosting: func(table postingTable, key []byte, location protocol.Location) {
		entry := segments.Entry{Hash: segments.HashKey(byte(table), key), Value: packLocation(span, location)}
		isSupplement := table == unchangedItemPostings
		entries[isSupplement] = append(entries[isSupplement], entry)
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
			return nil, err
		}
		for _, sealed := range blocks {
			writer.addOldBlock(sealed, rows)
		}
	}
	return entries, nil
}
