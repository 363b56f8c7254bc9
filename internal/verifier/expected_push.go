package verifier

import (
	"time"

	"github.com/remint/remint/internal/peer"
)

const (
	// A supplier has a push timeout from the request for a chunk that it should have pushed. The
	// timeout doubles on each expiry, so that verifiers stop moving if every executor is slow.
	minPushTimeout = 250 * time.Millisecond
	maxPushTimeout = 16 * time.Second
	// maxExpectedAge keeps a replayed request for an old chunk from counting against the supplier.
	maxExpectedAge = time.Minute
	// maxRecordedPushes covers maxExpectedAge at the full load.
	maxRecordedPushes = 1024
)

// expectPush notes that the first-stage chunk with key, of a block with blockTime, was requested
// before it was pushed. The verifier leaves the supplier unless the push follows.
func (l *lease) expectPush(key chunkKey, blockTime time.Time) {
	if l.cancelPushTimer != nil || l.grantor != l.supplier || l.pushedKeys.Get(key) ||
		blockTime.Before(l.acceptedAt) || l.env.Now().Sub(blockTime) > maxExpectedAge {
		return
	}
	l.executors[l.supplier].expectedPush = key
	l.cancelPushTimer = l.env.After(l.pushTimeout, func() {
		l.cancelPushTimer, l.pushTimeout = nil, min(2*l.pushTimeout, maxPushTimeout)
		l.reportFault(makeExecutorID(l.supplier))
	})
}

// recordPush notes a push. One that was expected and is late shows a slow executor, whose penalty
// it shortens.
func (l *lease) recordPush(sender peer.ID, key chunkKey) {
	if sender.Index == l.supplier && sender.Index == l.grantor {
		l.busyUntil = l.tickCount + busyTicks
		l.postponeProbe()
	}
	if (sender.Index == l.supplier || sender.Index == l.grantor) && !l.pushedKeys.Get(key) {
		l.pushedKeys.Add(key, true, 1)
	}
	e := &l.executors[sender.Index]
	if e.expectedPush != key {
		return
	}
	e.expectedPush, e.avoidedUntil = chunkKey{}, min(e.avoidedUntil, l.tickCount+unavailablePenaltyTicks)
	if sender.Index == l.supplier {
		l.stopPushTimer()
	}
}

func (l *lease) stopPushTimer() {
	if l.cancelPushTimer != nil {
		l.cancelPushTimer()
		l.cancelPushTimer = nil
	}
}
