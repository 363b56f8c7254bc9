package gateway

import (
	"errors"
	"sync/atomic"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
)

const (
	maxArchiveLookups       = 4
	maxQueuedArchiveLookups = 1024
	// lookupGenerationSize finished lookups take about 4 MB.
	lookupGenerationSize = 4096
)

// archiveLookup is the search of the external archive for a resubmitted transaction.
type archiveLookup struct {
	id protocol.Hash
	// Once isDone, update is the receipt, or nil if the transaction has not executed up to height.
	isDone atomic.Bool
	update *Update
	height uint64
}

// archiveLookups keeps the external archive off the path of submissions: a transaction that needs it
// gets a retryable refusal, and its next attempt finds the result here.
type archiveLookups struct {
	results *cache.Generational[protocol.Hash, *archiveLookup]
	queue   chan *archiveLookup
	// runningCount belongs to the loop.
	runningCount int
}

func newArchiveLookups() *archiveLookups {
	return &archiveLookups{
		results: cache.NewGenerational[protocol.Hash, *archiveLookup](lookupGenerationSize), queue: make(chan *archiveLookup, maxQueuedArchiveLookups),
	}
}

// requestLookup returns the finished lookup of id, or nil after queueing it if there is room. It is safe
// for concurrent use.
func (a *archiveLookups) requestLookup(id protocol.Hash) *archiveLookup {
	lookup := a.results.GetOrCreate(id, func() *archiveLookup {
		created := &archiveLookup{id: id}
		select {
		case a.queue <- created:
			return created
		default:
			return nil
		}
	})
	if lookup == nil {
		a.results.Remove(id)
	} else if lookup.isDone.Load() {
		return lookup
	}
	return nil
}

func (l *sealedLedger) startArchiveLookups() {
	for a := l.archiveLookups; a.runningCount < maxArchiveLookups && len(a.queue) > 0; {
		lookup := <-a.queue
		a.runningCount++
		l.env.Go(func() {
			finder := proofFinder{ledger: l, height: l.getSealedHeight()}
			update, err := finder.findReceipt(lookup.id, 0)
			if lookup.height = finder.height; err == nil {
				lookup.update = &update
			} else if !errors.Is(err, ErrNotFound) {
				a.results.Remove(lookup.id)
				return
			}
			lookup.isDone.Store(true)
		}, func() {
			a.runningCount--
			l.startArchiveLookups()
		})
	}
}
