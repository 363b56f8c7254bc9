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
		for queuedCount, expectedDelay := range map[int]time.Duration{
			parameters.GetTargetBatchSize() - 1: expected * 5 / 2,
			parameters.GetTargetBatchSize():     expected,
			parameters.ChunkTransactions:        0,
		} {
			require.Equal(t, expectedDelay, p.getDelay(now, queuedCount),
				"BlockIntervalMs=%d queuedCount=%d", blockIntervalMs, queuedCount)
		}
	}
}
