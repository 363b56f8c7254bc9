package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/simulation"
)

// pullChunk lets executor 0 request a chunk at height, and returns the verifier's requests during duration.
func (f *fixture) pullChunk(height uint64, duration time.Duration) (requestCount int) {
	push := f.makePush(height, positionPlanned)
	f.sent = nil
	f.requestChunk(push, 0)
	f.runFor(duration)
	require.Len(f, f.listApprovalRecipients(push), len(f.executors))
	return len(listSent[*protocol.ChunkRequest](f))
}

func TestQueuedReplyIsNotRequestedAgainOnceAllSourcesAreKnownToBeSlow(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	for _, e := range f.executors {
		e.replyDelay = 500 * time.Millisecond
	}
	requestCount := 0
	for height := range uint64(3) {
		requestCount += f.pullChunk(1+height, time.Second)
	}
	require.LessOrEqual(t, requestCount, len(f.executors)+2)
	require.Equal(t, 1, f.pullChunk(4, time.Second))
}

func TestSourceGainsNothingByALongTimeout(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	f.executors[0].replyDelay = 900 * time.Millisecond
	require.Equal(t, 2, f.pullChunk(1, time.Second))
	f.executors[0].withholds = true
	require.Equal(t, 1, f.pullChunk(2, 50*time.Millisecond))
}
