package state

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/parallel"
)

const (
	// maxConcurrentReads bounds the goroutines of one readPages.
	maxConcurrentReads = 32
	// A goroutine reads as many pages in a row as take readGroupDuration, within these bounds.
	minReadGroupPages, maxReadGroupPages = 4, 32
	readGroupDuration                    = 3 * time.Millisecond
)

// readGroupSizer follows the speed of the store. It is safe for concurrent use, and may lose an update.
type readGroupSizer struct{ meanReadNanoseconds atomic.Int64 }

func (s *readGroupSizer) recordReads(readCount int, duration time.Duration) {
	const windowReads = 8 * maxReadGroupPages
	mean := s.meanReadNanoseconds.Load()
	s.meanReadNanoseconds.Store(mean + (int64(duration)-mean*int64(readCount))/windowReads)
}

func (s *readGroupSizer) getPageCount() int {
	return int(min(max(int64(readGroupDuration)/(1+s.meanReadNanoseconds.Load()), minReadGroupPages), maxReadGroupPages))
}

// storedPage is the records of a page, or the failure to read them.
type storedPage struct {
	data []byte
	err  error
}

func (d *Database) readStoredPage(id pageID) storedPage {
	data, found, err := d.pages.Get(id.appendStoreKey(make([]byte, 0, storeKeyBytes)))
	d.counters.pageReads.Add(1)
	d.counters.readBytes.Add(int64(len(data)))
	if err == nil && !found {
		err = fmt.Errorf("%w: it is absent", ErrCorruptPage)
	}
	return storedPage{data, err}
}

// readPage reads and hashes the page with id. It needs no lock.
func (d *Database) readPage(id pageID) (loadedPage, error) {
	return d.buildPage(id, d.readStoredPage(id))
}

// readPages sorts requests and sets their results. Consecutive reads of neighbouring keys find the store's
// code and indexes in the processor's cache, so only a slow disk gets many goroutines.
func (d *Database) readPages(requests []pageRequest) {
	slices.SortFunc(requests, func(a, b pageRequest) int { return comparePageIDs(a.stub.id, b.stub.id) })
	groupPages := d.readGroups.getPageCount()
	groupCount := (len(requests) + groupPages - 1) / groupPages
	parallel.ForEachLimited(groupCount, maxConcurrentReads, func(groupIndex int) {
		group := requests[groupIndex*len(requests)/groupCount : (groupIndex+1)*len(requests)/groupCount]
		var stored [maxReadGroupPages]storedPage
		startTime := time.Now()
		for index := range group {
			stored[index] = d.readStoredPage(group[index].stub.id)
		}
		d.readGroups.recordReads(len(group), time.Since(startTime))
		for index := range group {
			group[index].page, group[index].err = d.buildPage(group[index].stub.id, stored[index])
		}
	})
}
