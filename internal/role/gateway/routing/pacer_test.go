package routing

import (
	"testing"
	"time"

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
