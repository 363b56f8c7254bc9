package follower

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestClockIsBlamedOnlyIfOldTipsAdvanceInTime(t *testing.T) {
	const arrivalInterval = 4 * time.Second
	for blockInterval, isBlamed := range map[time.Duration]bool{2 * time.Millisecond: false, arrivalInterval: true} {
		f := newFixture(t, true)
		for _, id := range f.committee.ListIDs(peer.Consensus) {
			f.faults[id] = dropAll
		}
		blockTime := f.world.Now().Add(-time.Minute)
		for height := range uint64(2) {
			f.follower.advance(&protocol.BlockHeader{Height: height + 1, TimeMs: uint64(blockTime.UnixMilli())}, protocol.QuorumSignature{}, nil)
			blockTime = blockTime.Add(blockInterval)
			f.world.RunFor(arrivalInterval)
		}
		require.Equal(t, isBlamed, f.follower.arrivals.clockErr != nil, "blockInterval=%s", blockInterval)
	}
}
