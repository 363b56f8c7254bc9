package verifier

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/simulation"
)

func (f *fixture) waitForApproval(push *protocol.ChunkPush) *protocol.Approval {
	f.Helper()
	require.True(f, f.world.RunUntil(func() bool { return len(f.listApprovalRecipients(push)) > 0 }, time.Second))
	reports := listSent[*protocol.VerifierReport](f)
	return reports[slices.IndexFunc(reports, func(report *protocol.VerifierReport) bool {
		return report.Approval != nil && report.Approval.Height == push.Ticket.Header.Height
	})].Approval
}

func TestDrawOfASentApprovalSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{MaxSyncDelay: 100 * time.Millisecond})
	for height := uint64(1); height <= 16; height++ {
		earlier := f.makePush(2*height, positionPlanned)
		f.runFor(time.Millisecond)
		push := f.makePush(2*height+1, positionPlanned)
		f.pushChunk(earlier)
		f.pushChunk(push)
		sent := *f.waitForApproval(push)
		f.verifierNode.Restart()
		f.sent = nil
		f.consensus[0].Env().Send(&chaincopy.TipRequest{}, verifierID)
		f.requestChunk(push, 2)
		repeated := *f.waitForApproval(push)
		repeated.Hint = sent.Hint
		require.Equal(t, sent, repeated)
		f.runFor(50 * time.Millisecond)
		require.Equal(t, push.Ticket.Draw, listSent[*chaincopy.TipReply](f)[0].Drawn.Draw, "height=%d", height)
	}
}

func TestSlowSyncDelaysAnswersButNoRun(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{MaxSyncDelay: time.Hour})
	pushes := []*protocol.ChunkPush{f.makePush(1, positionPlanned), f.makePush(2, positionPlanned)}
	for _, push := range pushes {
		f.pushChunk(push)
		f.runFor(20 * time.Millisecond)
	}
	f.requireVerified(1, 2)
	require.Empty(t, f.listApprovalRecipients(pushes[0]))
	require.Empty(t, f.listApprovalRecipients(pushes[1]))
}

func TestRunStartsBeforeItsTicketIsVerifiedOnlyAfterAUsefulPush(t *testing.T) {
	for name, makeUseless := range map[string]func(*fixture, uint64) *protocol.ChunkPush{
		"dormant": func(f *fixture, height uint64) *protocol.ChunkPush { return f.makePush(height, positionReserve) },
		"forged": func(f *fixture, height uint64) *protocol.ChunkPush {
			push := f.makePush(height, positionPlanned)
			push.Ticket.Draw = f.makePush(99, positionPlanned).Ticket.Draw
			return push
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, widenableCount, simulation.Options{})
			supplier, useful := f.getSupplier().Env(), f.makePush(1, positionPlanned)
			supplier.Send(useful, verifierID)
			f.waitForApproval(useful)
			for height := uint64(2); height <= 4; height++ {
				push := makeUseless(f, height)
				supplier.Send(push, verifierID)
				f.runFor(50 * time.Millisecond)
				require.Empty(t, f.listApprovalRecipients(push))
			}
			f.requireVerified(1, 2)
			require.Empty(t, listSent[*protocol.Challenge](f))
			require.Zero(t, f.verifier.runningCount)
			f.consensus[0].Env().Send(&chaincopy.TipRequest{}, verifierID)
			f.runFor(50 * time.Millisecond)
			require.Equal(t, useful.Ticket.Draw, listSent[*chaincopy.TipReply](f)[0].Drawn.Draw)
		})
	}
}

func TestCopiesOfAPendingChunkEarnNoEarlyRun(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{MaxSyncDelay: time.Hour})
	faulty, pending := f.getExecutor(1).Env(), f.makePush(1, positionPlanned)
	f.pushChunk(pending)
	f.runFor(20 * time.Millisecond)
	pending.IsHedge = true
	for height := uint64(2); height <= 4; height++ {
		for _, push := range []*protocol.ChunkPush{pending, f.makePush(height, positionReserve)} {
			faulty.Send(push, verifierID)
			f.runFor(20 * time.Millisecond)
		}
	}
	f.requireVerified(1)
}
