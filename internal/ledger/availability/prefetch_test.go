package availability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestPrefetchedBatchIsStoredAndChargedOnlyWhenAdopted(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	batch, doneCount := f.makeBatch(0, 50, 3), 0
	for index, served := range []protocol.Batch{corruptBatch(batch), batch, batch} {
		f.serveBatch(peer.ID{Role: peer.Executor, Index: 1 + index}, served)
	}
	f.holder.Prefetch(&batch.Header, func() { doneCount++ })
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
	f.holder.Prefetch(&offered.Header, func() {})
	f.holder.Prefetch(&invalid.Header, func() {})
	f.runFor(time.Second)
	require.Zero(t, f.requestCount)
}
