package verifier

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/stretchr/testify/require"
)

// widenableCount is a number of verifiers whose first sample is not all of them.
const widenableCount = 64

func TestPushIsVerifiedOnceAndApprovedToAllExecutors(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{Network: simulation.Network{Delay: time.Millisecond, DuplicationRate: 1}})
	push := f.makePush(5, positionPlanned)
	f.pushChunk(push)
	f.runFor(50 * time.Millisecond)
	f.pushChunk(push)
	f.runFor(50 * time.Millisecond)
	f.requireVerified(5)
	actual, expected := f.listApprovalRecipients(push), f.committee.ListIDs(peer.Executor)
	if !slices.Equal(actual, expected) {
		t.Fatalf("approval went to %v, expected %v", actual, expected)
	}
}

func TestSentApprovalSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{MaxSyncDelay: 100 * time.Millisecond})
	var heights []uint64
	for height := uint64(1); height <= 8; height++ {
		push := f.makePush(height, positionPlanned)
		f.pushChunk(push)
		if !f.world.RunUntil(func() bool { return len(f.listApprovalRecipients(push)) > 0 }, time.Second) {
			t.Fatalf("height %d was not approved", height)
		}
		f.verifierNode.Restart()
		f.sent = nil
		f.requestChunk(push, 2)
		f.runFor(50 * time.Millisecond)
		recipients := f.listApprovalRecipients(push)
		if !slices.Equal(recipients, []peer.ID{f.executors[2].ID()}) {
			t.Fatalf("height %d: the stored approval went to %v, expected only the requester", height, recipients)
		}
		heights = append(heights, height)
	}
	f.requireVerified(heights...)
}

func TestWrongChunkIsChallenged(t *testing.T) {
	for name, data := range map[string][]byte{"malformed data": []byte("malformed"), "empty data": nil} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, simulation.Options{})
			f.verifier.verifyChunk = execution.VerifyChunk
			push := f.drawResult(1, protocol.Chunk{}, data)
			f.repeatRequest(push, 0)
			f.runFor(100 * time.Millisecond)
			challenges := listSent[*protocol.Challenge](f)
			if len(challenges) != 3 || len(f.listApprovalRecipients(push)) > 0 {
				t.Fatalf("%d challenges, expected one for each of the first 3 recipients, and no approval",
					len(challenges))
			}
			statement := f.committee.Statements().EncodeChallenge(push.Ticket.Header.ComputeID(), 0)
			if !f.committee.Signatures().VerifyNodeSignature(verifierID, statement, challenges[0].Challenger.Signature) || !slices.Equal(challenges[0].Data, data) {
				t.Fatal("the challenge has the wrong signature or data")
			}
		})
	}
}

func TestChallengeReachesAnHonestConsensusNode(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	f.repeatRequest(f.drawResult(1, protocol.Chunk{WorkHash: protocol.Hash{1}}, []byte("wrong")), 0)
	f.runFor(2 * time.Second)
	recipients := map[peer.ID]bool{}
	for _, sent := range f.sent {
		_, isChallenge := sent.message.(*protocol.Challenge)
		if isChallenge {
			recipients[sent.to] = true
		}
	}
	require.Greater(t, len(recipients), f.committee.GetFaultBound(peer.Consensus))
}

func TestInvalidPushIsIgnoredAndChangesSupplier(t *testing.T) {
	for name, alter := range map[string]func(*fixture, *protocol.ChunkPush){
		"data": func(_ *fixture, push *protocol.ChunkPush) { push.Data = []byte("other") },
		"draw": func(f *fixture, push *protocol.ChunkPush) {
			push.Ticket.Draw = f.makePush(2, positionPlanned).Ticket.Draw
		},
		"chunk":       func(_ *fixture, push *protocol.ChunkPush) { push.Ticket.Proof.Chunk.EndRoot[0]++ },
		"chunk index": func(_ *fixture, push *protocol.ChunkPush) { push.Ticket.Proof.Path.Index++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, widenableCount, simulation.Options{})
			faulty, genuine := f.getSupplier(), f.makePush(1, positionPlanned)
			altered := *genuine
			alter(f, &altered)
			f.pushChunk(&altered)
			f.runFor(250 * time.Millisecond)
			if f.requireVerified(); f.getSupplier() == faulty {
				t.Fatal("the verifier kept its supplier")
			}
			f.pushChunk(genuine)
			f.runFor(100 * time.Millisecond)
			f.requireVerified(1)
		})
	}
}

func TestRequestedChunkIsPulledFromOnlyHonestExecutor(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	honestIndex := (f.getSupplier().ID().Index + 1) % len(f.executors)
	for index, e := range f.executors {
		e.withholds, e.corrupts = index != honestIndex && index%2 == 0, index != honestIndex && index%2 == 1
	}
	push := f.makePush(1, positionReserve)
	f.requestChunk(push, 0, 1, 2, 3)
	f.runFor(maxTaskAge)
	f.requireVerified(1)
	if !slices.Contains(f.listApprovalRecipients(push), f.executors[0].ID()) {
		t.Fatal("the requester received no approval")
	}
}

func TestReminderRestartsExhaustedPull(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	push := f.makePush(1, positionReserve)
	clear(f.chunkData)
	f.repeatRequest(push, 0)
	f.runFor(500 * time.Millisecond)
	f.requireVerified()
	f.chunkData[push.Ticket.Header.ComputeID()] = push.Data
	f.repeatRequest(push, 0)
	f.runFor(100 * time.Millisecond)
	f.requireVerified(1)
}

func TestLowestHeightIsVerifiedFirst(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	release := f.holdVerification()
	for _, height := range []uint64{7, 9, 8} {
		f.pushChunk(f.makePush(height, positionPlanned))
		f.runFor(20 * time.Millisecond)
	}
	release()
	f.runFor(100 * time.Millisecond)
	f.requireVerified(7, 8, 9)
}

func TestRequestBeyondTheFirstStageNeedsFPlusOneExecutors(t *testing.T) {
	for _, position := range []samplePosition{positionSpare, positionReserve} {
		f := newFixture(t, widenableCount, simulation.Options{})
		push := f.makePush(1, position)
		f.requestChunk(push, 0, 1, 2, 2)
		f.runFor(time.Second)
		f.requireVerified()
		f.requestChunk(push, 3)
		f.runFor(50 * time.Millisecond)
		f.requireVerified(1)
	}
}

func TestPushBeyondTheBaseStageDoesNotRun(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	f.pushChunk(f.makePush(1, positionReserve))
	f.runFor(time.Second)
	f.requireVerified()
}

func TestHedgesOfOneExecutorHaveABudget(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	height := uint64(0)
	countVerified := func(pushCount int, position samplePosition) int {
		f.verifiedHeights = nil
		for range pushCount {
			height++
			push := f.makePush(height, position)
			push.IsHedge = position != positionPlanned
			f.pushChunk(push)
		}
		f.runFor(time.Second)
		return len(f.verifiedHeights)
	}
	require.Equal(t, hedgeBurst, countVerified(hedgeBurst+2, positionReserve))
	require.Equal(t, 4, countVerified(1/hedgeShare, positionPlanned))
	require.Equal(t, 1, countVerified(2, positionReserve))
}

func TestFaultyExecutorCannotSpendTheHedgesOfAnother(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	pushHedge := func(e *scriptedExecutor, height uint64) {
		push := f.makePush(height, positionReserve)
		push.IsHedge = true
		e.Env().Send(push, verifierID)
		f.runFor(50 * time.Millisecond)
	}
	for height := range uint64(hedgeBurst + 1) {
		pushHedge(f.getExecutor(9), height+1)
	}
	f.verifiedHeights = nil
	pushHedge(f.getSupplier(), 100)
	f.requireVerified(100)
}

func TestNeededChecksPrecedeRepeatedAndSpareOnes(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	release := f.holdVerification()
	for height := range uint64(4) {
		f.repeatRequest(f.makePush(height+1, positionReserve), 0)
	}
	f.pushChunk(f.makePush(5, positionSpare))
	f.requestChunk(f.makePush(6, positionReserve), 0, 1, 2, 3)
	f.pushChunk(f.makePush(7, positionSpare))
	f.pushChunk(f.makePush(8, positionPlanned))
	f.runFor(100 * time.Millisecond)
	release()
	f.runFor(time.Second)
	// The spare check of height 5 is too old, and that of height 7 waits for one turn of the other sender.
	f.requireVerified(6, 8, 1, 7, 2, 3, 4)
}

func TestTicketsOfCertainlySealedHeightsAreIgnored(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	for _, height := range []uint64{1000, 1000 - maxUnsealedHeights - 1, 1000 - maxUnsealedHeights} {
		push := f.makePush(height, positionPlanned)
		f.pushChunk(push)
		f.repeatRequest(push, 0)
		f.runFor(100 * time.Millisecond)
	}
	f.requireVerified(1000, 1000-maxUnsealedHeights)
}

func TestReportCountsOnlyNeededChecksAsBusy(t *testing.T) {
	for position, isBusy := range map[samplePosition]bool{positionPlanned: true, positionReserve: false} {
		f := newFixture(t, widenableCount, simulation.Options{MaxWorkDelay: 400 * time.Millisecond})
		for height := range uint64(20) {
			push := f.makePush(height+1, position)
			f.pushChunk(push)
			f.repeatRequest(push, 0)
		}
		f.runFor(1500 * time.Millisecond)
		require.NotEmpty(t, f.verifiedHeights)
		require.Equal(t, isBusy, f.report.BusyPercent > 60, "position=%d, BusyPercent=%d",
			position, f.report.BusyPercent)
		require.Equal(t, isBusy, f.report.BacklogMs > f.report.CheckMs, "position=%d, report=%+v", position, f.report)
		f.runFor(10 * time.Second)
		require.Zero(t, f.report.BusyPercent)
		require.Zero(t, f.report.BacklogMs)
	}
}

func TestReportedCheckIncludesItsSync(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{MaxSyncDelay: 400 * time.Millisecond})
	var totalCheck, totalDelay time.Duration
	for height := range uint64(10) {
		f.report.Approval = nil
		f.pushChunk(f.makePush(height+1, positionPlanned))
		pushedAt := f.world.Now()
		require.True(t, f.world.RunUntil(func() bool { return f.report.Approval != nil }, time.Second))
		totalCheck, totalDelay = totalCheck+time.Duration(f.report.CheckMs)*time.Millisecond, totalDelay+f.world.Now().Sub(pushedAt)
	}
	require.InEpsilon(t, totalDelay, totalCheck, 0.1)
}

func TestFullQueueShedsHeaviestSender(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	queue, light, heavy := f.verifier.queue, f.executors[0].ID(), f.executors[1].ID()
	queue.add(chunkKey{}, &protocol.ChunkTicket{}, positionPlanned, light)
	for index := range 100 {
		added := queue.add(chunkKey{ChunkIndex: index + 1}, &protocol.ChunkTicket{}, positionPlanned, heavy)
		added.setData(make([]byte, 1<<20), f.world.Now())
		if queue.shedTasks(); queue.countWaitingBytes() > maxQueueBytes || queue.get(chunkKey{}) == nil {
			t.Fatalf("the queue has %d bytes of at most %d, or lost the task of the light sender", queue.countWaitingBytes(), maxQueueBytes)
		}
	}
	f.runFor(maxTaskAge + time.Second)
	if queue.shedTasks(); len(queue.tasks) > 0 {
		t.Fatalf("%d tasks outlived maxTaskAge", len(queue.tasks))
	}
}

func TestAnswerLogIsBounded(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	const answerCount = 3*retainedAnswers + 1
	var ticket protocol.ChunkTicket
	for index := range answerCount {
		ticket.Proof.Path.Index = index
		f.verifier.answers.add(&ticket, &protocol.Approval{ChunkIndex: index}, func() {})
	}
	f.runFor(time.Second)
	f.verifierNode.Restart()
	log, recordCount := f.verifier.answers, 0
	if err := log.store.Scan([]byte{answerTable}, []byte{answerTable + 1}, func(_, _ []byte) bool { recordCount++; return true }); err != nil {
		t.Fatal(err)
	}
	if recordCount > 2*retainedAnswers || log.cache.Len() != retainedAnswers || log.get(makeChunkKey(&ticket)) == nil {
		t.Fatalf("%d records and %d cached answers, expected the latest %d", recordCount, log.cache.Len(), retainedAnswers)
	}
}
