package availability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

var sourceID = peer.ID{Role: peer.Consensus}

func TestPrefetchedBatchIsStoredAndChargedOnlyWhenAdopted(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	batch, doneCount := f.makeBatch(0, 50, 3), 0
	for index, served := range []protocol.Batch{corruptBatch(batch), batch, batch} {
		f.serveBatch(peer.ID{Role: peer.Executor, Index: 1 + index}, served)
	}
	f.holder.Prefetch(sourceID, &batch.Header, func(*protocol.Batch) { doneCount++ })
	f.runFor(time.Second)
	require.Equal(t, 1, doneCount)
	require.Equal(t, &batch, f.holder.GetCached(&batch.Header))
	for _, isAdopted := range []bool{false, true} {
		require.Equal(t, isAdopted, f.requestBatch(batch.Header))
		require.Equal(t, isAdopted, f.holder.credits.isCharged(batch.Header.ComputeFingerprint()))
		f.holder.AdoptPrefetched([]protocol.BatchHeader{batch.Header})
	}
}

func TestPrefetchSkipsInvalidHeaderAndUncheckedOffer(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{MaxWorkDelay: time.Hour})
	offered, invalid := f.makeBatch(0, 50, 1), f.makeBatch(1000, 50, 1)
	require.False(t, f.offerBatch(0, offered))
	f.holder.Prefetch(sourceID, &offered.Header, func(*protocol.Batch) {})
	f.holder.Prefetch(sourceID, &invalid.Header, func(*protocol.Batch) {})
	f.runFor(time.Second)
	require.Zero(t, f.requestCount)
}

func TestPrefetchesAreLimitedPerSource(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	const allowedCount, sourceCount = prefetchBytesPerSecond / minPrefetchBytes, 2
	for _, source := range peer.ListIDs(peer.Consensus, sourceCount) {
		for range 3 * allowedCount {
			batch := f.makeBatch(0, 50, 1)
			f.holder.Prefetch(source, &batch.Header, func(*protocol.Batch) {})
		}
	}
	f.runFor(time.Second)
	require.Equal(t, sourceCount*allowedCount*(len(f.committee.Executors)-1), f.requestCount)
}
