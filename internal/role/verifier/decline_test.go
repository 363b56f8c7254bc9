package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

// pushWithLimit pushes a chunk with a time limit of 70 ms.
func (f *fixture) pushWithLimit(height uint64) *protocol.ChunkPush {
	push := f.makePush(height, true)
	push.TimeLimitMs = 70
	f.pushChunk(push)
	return push
}

// recordSlowVerification makes the verifier's last chunk take 200 ms.
func (f *fixture) recordSlowVerification() {
	f.verifier.load.startVerification(f.world.Now().Add(-200*time.Millisecond), 8)
	f.verifier.load.finishVerification(f.world.Now())
}

func TestLateChunkIsDeclinedUntilItIsRequired(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	release, push := f.holdVerification(), f.pushWithLimit(1)
	f.runFor(65 * time.Millisecond)
	require.Empty(t, listSent[*protocol.Decline](f))
	f.runFor(30 * time.Millisecond)
	require.Len(t, listSent[*protocol.Decline](f), len(f.committee.ListAggregators(1, 0)))

	release()
	f.sent = nil
	f.requestChunk(0, push)
	f.runFor(time.Second)
	require.Len(t, listSent[*protocol.Decline](f), 1)
	f.requireVerified()

	f.consensus[0].Env().Send(&protocol.VerifyRequest{Ticket: push.Ticket, IsRequired: true}, verifierID)
	f.runFor(time.Second)
	require.NotEmpty(t, f.listApprovalRecipients(push))
	require.Empty(t, listSent[*protocol.ChunkRequest](f))
	require.Zero(t, f.report.SupplierRank)
}

func TestSlowVerifierDeclinesAtOnceAndLaterTriesAgain(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	f.recordSlowVerification()
	f.pushWithLimit(1)
	f.runFor(20 * time.Millisecond)
	require.NotEmpty(t, listSent[*protocol.Decline](f))
	f.runFor(time.Second)
	f.pushWithLimit(2)
	f.runFor(20 * time.Millisecond)
	f.requireVerified(2)
}

func TestSupplierCannotCauseDeclinesWithAShortTimeLimit(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	release, push := f.holdVerification(), f.makePush(1, true)
	push.TimeLimitMs = 1
	f.pushChunk(push)
	f.runFor(40 * time.Millisecond)
	release()
	f.runFor(time.Second)
	require.Empty(t, listSent[*protocol.Decline](f))
	require.NotEmpty(t, f.listApprovalRecipients(push))
}

func TestShortTimeLimitIsRaisedAboveTheUsualTimePerChunk(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	for range 4 * usualTimeDivisor {
		f.recordSlowVerification()
	}
	push := f.pushWithLimit(1)
	f.runFor(time.Second)
	require.Empty(t, listSent[*protocol.Decline](f))
	require.NotEmpty(t, f.listApprovalRecipients(push))
}

func TestVerifierListedAsSlowQueuesNothing(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	pushAsSlow := func(height uint64) {
		push := f.makePush(height, true)
		push.Slow = bitmap.New(verifierID.Index)
		f.pushChunk(push)
		f.runFor(300 * time.Millisecond)
	}
	release := f.holdVerification()
	pushAsSlow(1)
	release()
	pushAsSlow(2)
	f.requireVerified(2)
	require.Empty(t, listSent[*protocol.Decline](f))
	require.True(t, f.report.IsListedAsSlow)
}

func TestRequestDoesNotReorderPushedChunks(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	f.pushChunk(f.makePush(1, true))
	f.runFor(50 * time.Millisecond)
	release, requested := f.holdVerification(), f.makePush(3, true)
	f.pushChunk(f.makePush(2, true))
	f.pushChunk(requested)
	f.requestChunk(0, requested)
	f.runFor(50 * time.Millisecond)
	release()
	f.runFor(time.Second)
	f.requireVerified(1, 2, 3)
}
