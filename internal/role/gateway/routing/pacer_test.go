package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestFlushIntervalFollowsLongBlockInterval(t *testing.T) {
	parameters, now := protocol.GetDefaultParameters(), time.Unix(1_000_000, 0)
	for blockIntervalMs, expected := range map[uint64]time.Duration{
		5: 20 * time.Millisecond, parameters.BlockIntervalMs: 20 * time.Millisecond, 400: 160 * time.Millisecond,
	} {
		parameters.BlockIntervalMs = blockIntervalMs
		p := newPacer(&parameters)
		p.lastFlushAt = now
		if partial, full := p.getDelay(now, 1, 0), p.getDelay(now, parameters.ChunkTransactions, 0); partial != expected || full != 0 {
			t.Errorf("BlockIntervalMs=%d: delays %s for a partial and %s for a full request, expected %s and 0", blockIntervalMs, partial, full, expected)
		}
	}
}

func TestSmallRequestWaitsForHalfARoundTrip(t *testing.T) {
	parameters, now := protocol.GetDefaultParameters(), time.Unix(1_000_000, 0)
	for name, test := range map[string]struct {
		queuedCount         int
		roundTrip, expected time.Duration
	}{
		"one site":      {63, 5 * time.Millisecond, 20 * time.Millisecond},
		"three regions": {63, 84 * time.Millisecond, 42 * time.Millisecond},
		"distant":       {63, 4 * time.Second, 75 * time.Millisecond},
		"large request": {64, 4 * time.Second, 20 * time.Millisecond},
	} {
		p := newPacer(&parameters)
		p.lastFlushAt = now
		require.Equal(t, test.expected, p.getDelay(now, test.queuedCount, test.roundTrip), name)
	}
}

func TestRequestLeavesSpaceForCostPadding(t *testing.T) {
	p := newPacer(&protocol.Parameters{ChunkTransactions: 10})
	if count, slotCount := p.fillRequest([]*Transaction{{CostPadding: 3}, {}, {CostPadding: 3}, {CostPadding: 3}}); count != 3 || slotCount != 9 {
		t.Errorf("the request has %d transactions in %d slots, expected 3 in 9", count, slotCount)
	}
}
