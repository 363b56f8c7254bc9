package routing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
)

func TestFlushIntervalFollowsLongBlockInterval(t *testing.T) {
	parameters, now := protocol.GetDefaultParameters(), time.Unix(1_000_000, 0)
	for blockIntervalMs, expected := range map[uint64]time.Duration{
		5: minFlushInterval, parameters.BlockIntervalMs: minFlushInterval, 400: 160 * time.Millisecond,
	} {
		parameters.BlockIntervalMs = blockIntervalMs
		p := newPacer(&parameters)
		p.lastFlushAt = now
		if partial, full := p.getDelay(now, 1), p.getDelay(now, parameters.ChunkTransactions); partial != expected || full != 0 {
			t.Errorf("BlockIntervalMs=%d: delays %s for a partial and %s for a full request, expected %s and 0", blockIntervalMs, partial, full, expected)
		}
	}
}

func TestFlushIntervalGrowsOnlyWhileBusyBlocksStayLate(t *testing.T) {
	parameters, now := protocol.GetDefaultParameters(), time.Unix(1_000_000, 0)
	for name, test := range map[string]struct {
		gapsMs           []uint64
		transactionCount uint64
		expected         time.Duration
	}{
		"late blocks": {[]uint64{130, 130, 130, 130}, 1, 80 * time.Millisecond},
		"long gaps":   {[]uint64{900, 900}, 1, maxBlockDelay},
		"one stall":   {[]uint64{50, 50, 50, 50, 50, 900}, 1, minFlushInterval},
		"recovery":    {[]uint64{900, 900, 50, 50, 50, 50, 50}, 1, minFlushInterval},
		"idle":        {[]uint64{250, 250, 250}, 0, minFlushInterval},
	} {
		p, header := newPacer(&parameters), protocol.BlockHeader{}
		for _, gapMs := range test.gapsMs {
			header.Height, header.TimeMs, header.OrderedTransactions = header.Height+1, header.TimeMs+gapMs, header.OrderedTransactions+test.transactionCount
			p.recordBlock(&header)
		}
		if p.lastFlushAt = now; p.getDelay(now, 1) != test.expected {
			t.Errorf("%s: delay %s, expected %s", name, p.getDelay(now, 1), test.expected)
		}
	}
}
