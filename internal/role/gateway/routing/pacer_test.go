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
		if partial, full := p.getDelay(now, 1), p.getDelay(now, parameters.ChunkTransactions); partial != expected || full != 0 {
			t.Errorf("BlockIntervalMs=%d: delays %s for a partial and %s for a full request, expected %s and 0", blockIntervalMs, partial, full, expected)
		}
	}
}

func TestSmallRequestWaitsForHalfACertification(t *testing.T) {
	parameters, now := protocol.GetDefaultParameters(), time.Unix(1_000_000, 0)
	for name, test := range map[string]struct {
		queuedCount               int
		certifyDuration, expected time.Duration
	}{
		"one site":      {31, 5 * time.Millisecond, 20 * time.Millisecond},
		"three regions": {31, 84 * time.Millisecond, 42 * time.Millisecond},
		"stall":         {31, 4 * time.Second, 75 * time.Millisecond},
		"large request": {32, 4 * time.Second, 20 * time.Millisecond},
	} {
		p := newPacer(&parameters)
		p.lastFlushAt, p.certifyDuration = now, test.certifyDuration
		require.Equal(t, test.expected, p.getDelay(now, test.queuedCount), name)
	}
}
