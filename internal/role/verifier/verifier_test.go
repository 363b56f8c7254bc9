package verifier

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

// widenableCount is a number of verifiers whose first sample is not all of them.
const widenableCount = 64

func TestPushIsVerifiedOnceAndApprovedToAggregators(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{Network: simulation.Network{Delay: time.Millisecond, DuplicationRate: 1}})
	push := f.makePush(5, true)
	f.pushChunk(push)
	f.runFor(50 * time.Millisecond)
	f.pushChunk(push)
	f.runFor(50 * time.Millisecond)
	f.requireVerified(5)
	if actual, expected := f.listApprovalRecipients(push), f.committee.ListAggregators(5, 0); !slices.Equal(actual, expected) {
		t.Fatalf("approval went to %v, expected %v", actual, expected)
	}
}

func TestSentApprovalSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{MaxSyncDelay: 100 * time.Millisecond})
	var heights []uint64
	for height := uint64(1); height <= 8; height++ {
		push := f.makePush(height, true)
		f.pushChunk(push)
		if !f.world.RunUntil(func() bool { return len(f.listApprovalRecipients(push)) > 0 }, time.Second) {
			t.Fatalf("height %d was not approved", height)
		}
		f.verifierNode.Restart()
		f.sent = nil
		f.requestChunk(2, push)
		f.runFor(50 * time.Millisecond)
		if recipients := f.listApprovalRecipients(push); !slices.Equal(recipients, []peer.ID{f.consensus[2].ID()}) {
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
			f.requestChunk(0, push)
			f.runFor(100 * time.Millisecond)
			challenges := listSent[*protocol.Challenge](f)
			if len(challenges) != 3 || len(f.listApprovalRecipients(push)) > 0 {
				t.Fatalf("%d challenges, expected one for each aggregator and the requester, and no approval", len(challenges))
			}
			statement := f.committee.MakeChallengeStatement(push.Ticket.Header.ComputeID(), 0)
			if !f.committee.VerifyNodeSignature(verifierID, statement, challenges[0].Challenger.Signature) || !slices.Equal(challenges[0].Data, data) {
				t.Fatal("the challenge has the wrong signature or data")
			}
		})
	}
}

func TestInvalidPushIsIgnoredAndChangesSupplier(t *testing.T) {
	for name, alter := range map[string]func(*fixture, *protocol.ChunkPush){
		"data":        func(_ *fixture, push *protocol.ChunkPush) { push.Data = []byte("other") },
		"draw":        func(f *fixture, push *protocol.ChunkPush) { push.Ticket.Draw = f.makePush(2, true).Ticket.Draw },
		"chunk":       func(_ *fixture, push *protocol.ChunkPush) { push.Ticket.Proof.Chunk.EndRoot[0]++ },
		"chunk index": func(_ *fixture, push *protocol.ChunkPush) { push.Ticket.Proof.Path.Index++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, widenableCount, simulation.Options{})
			faulty, genuine := f.getSupplier(), f.makePush(1, true)
			altered := *genuine
			alter(f, &altered)
			f.pushChunk(&altered)
			f.runFor(100 * time.Millisecond)
			if f.requireVerified(); f.getSupplier() == faulty {
				t.Fatal("the verifier kept its supplier")
			}
			f.pushChunk(genuine)
			f.runFor(100 * time.Millisecond)
			f.requireVerified(1)
		})
	}
}

func TestWidenedChunkIsPulledFromOnlyHonestExecutor(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	honestIndex := (f.getSupplier().ID().Index + 1) % len(f.executors)
	for index, e := range f.executors {
		e.withholds, e.corrupts = index != honestIndex && index%2 == 0, index != honestIndex && index%2 == 1
	}
	push := f.makePush(1, false)
	f.requestChunk(0, push)
	f.runFor(maxTaskAge)
	if f.requireVerified(1); !slices.Contains(f.listApprovalRecipients(push), f.consensus[0].ID()) {
		t.Fatal("the requester received no approval")
	}
}

func TestReminderRestartsExhaustedPull(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	push := f.makePush(1, false)
	clear(f.chunkData)
	f.requestChunk(0, push)
	f.runFor(500 * time.Millisecond)
	f.requireVerified()
	f.chunkData[push.Ticket.Header.ComputeID()] = push.Data
	f.requestChunk(0, push)
	f.runFor(100 * time.Millisecond)
	f.requireVerified(1)
}

func TestLowestHeightIsVerifiedFirst(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	release := f.holdVerification()
	for _, height := range []uint64{7, 9, 8} {
		f.pushChunk(f.makePush(height, true))
		f.runFor(20 * time.Millisecond)
	}
	release()
	f.runFor(100 * time.Millisecond)
	f.requireVerified(7, 8, 9)
}

func TestReplayedTicketsDoNotStarvePushes(t *testing.T) {
	for name, c := range map[string]struct {
		replayCount, maxIndex int
		replayTicket          func(f *fixture, height uint64)
	}{
		"requests": {80, 2, func(f *fixture, height uint64) { f.requestChunk(0, f.makePush(height, false)) }},
		"pushes": {20, 2, func(f *fixture, height uint64) {
			f.executors[f.verifier.choice.suppliers[1]].Env().Send(f.makePush(height, true), verifierID)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, widenableCount, simulation.Options{MaxWorkDelay: 20 * time.Millisecond})
			release := f.holdVerification()
			for index := range c.replayCount {
				c.replayTicket(f, uint64(index+1))
			}
			f.pushChunk(f.makePush(100, true))
			f.runFor(100 * time.Millisecond)
			release()
			f.runFor(3 * time.Second)
			if index := slices.Index(f.verifiedHeights, 100); index < 0 || index > c.maxIndex || len(f.verifiedHeights) != c.replayCount+1 {
				t.Fatalf("verified heights %v, expected all %d with 100 at an index of at most %d", f.verifiedHeights, c.replayCount+1, c.maxIndex)
			}
		})
	}
}

func TestIrregularTasksOvertakePushesOnlyWithinTheBudget(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	queue, taskCount := f.verifier.queue, 0
	addTask := func(height uint64, sender peer.ID) *task {
		taskCount++
		added := queue.add(chunkKey{ChunkIndex: taskCount}, &protocol.ChunkTicket{Header: protocol.ResultHeader{Height: height}}, sender)
		added.setData(nil, f.world.Now())
		return added
	}
	// Faulty nodes always have a task of a lower height waiting.
	countRegularTurns := func(turnCount int) (regularCount int) {
		for turn := range turnCount {
			addTask(1, f.consensus[turn%len(f.consensus)].ID())
			addTask(2, f.executors[0].ID()).isRegular = true
			if queue.takeReady().isRegular {
				regularCount++
			}
		}
		return regularCount
	}
	if inBurst, afterBurst := countRegularTurns(maxOvertakes*len(f.consensus)), countRegularTurns(100); inBurst != 0 || afterBurst != 75 {
		t.Fatalf("pushes had %d turns in the burst and %d of the next 100, expected 0 and 75", inBurst, afterBurst)
	}
}

func TestOnlyThePreferredSupplierAddsRegularTasksBeyondTheBaseStage(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	f.holdVerification()
	for rank, expected := range []bool{true, false} {
		push := f.makePush(uint64(rank+1), false)
		f.executors[f.verifier.choice.suppliers[rank]].Env().Send(push, verifierID)
		if f.runFor(50 * time.Millisecond); f.verifier.queue.get(makeChunkKey(&push.Ticket)).isRegular != expected {
			t.Errorf("the push of the supplier at rank %d has isRegular=%t", rank, !expected)
		}
	}
}

func TestReportShowsSpeedAndQueue(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{MaxWorkDelay: 400 * time.Millisecond})
	for height := range uint64(20) {
		f.pushChunk(f.makePush(height+1, true))
	}
	// A verification takes 200 ms on average.
	if f.runFor(time.Second); f.report.ChunkMs < 50 || f.report.QueueMs < 250 || f.report.BusyPercent < 60 {
		t.Errorf("report=%+v, expected a slow, busy verifier with a queue", f.report)
	}
	if f.runFor(10 * time.Second); f.report.QueueMs > 0 || f.report.BusyPercent > 0 {
		t.Errorf("report=%+v, expected an idle verifier", f.report)
	}
}

func TestOnlyValidSealDropsWaitingChunks(t *testing.T) {
	for _, isValid := range []bool{true, false} {
		f := newFixture(t, widenableCount, simulation.Options{})
		release := f.holdVerification()
		f.requestChunk(0, f.makePush(1, false))
		f.pushChunk(f.makePush(2, true))
		f.pushChunk(f.makePush(3, true))
		f.runFor(50 * time.Millisecond)
		last, expectedHeights := f.makePush(4, true), []uint64{3, 4}
		if last.Seal = f.makeSeal(2); !isValid {
			last.Seal.Header.Height, expectedHeights = 3, []uint64{1, 2, 3, 4}
		}
		f.pushChunk(last)
		f.runFor(50 * time.Millisecond)
		release()
		f.runFor(100 * time.Millisecond)
		slices.Sort(f.verifiedHeights)
		f.requireVerified(expectedHeights...)
	}
}

func TestFullQueueShedsHeaviestSender(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	queue, light, heavy := f.verifier.queue, f.consensus[0].ID(), f.consensus[1].ID()
	queue.add(chunkKey{}, &protocol.ChunkTicket{}, light)
	for index := range 100 {
		queue.add(chunkKey{ChunkIndex: index + 1}, &protocol.ChunkTicket{}, heavy).setData(make([]byte, 1<<20), f.world.Now())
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
	for index := range answerCount {
		f.verifier.answers.add(chunkKey{ChunkIndex: index}, &protocol.Approval{ChunkIndex: index}, func() {})
	}
	f.runFor(time.Second)
	f.verifierNode.Restart()
	log, recordCount := f.verifier.answers, 0
	if err := log.store.Scan([]byte{answerTable}, []byte{answerTable + 1}, func(_, _ []byte) bool { recordCount++; return true }); err != nil {
		t.Fatal(err)
	}
	if recordCount > 2*retainedAnswers || log.cache.Len() != retainedAnswers || log.get(chunkKey{ChunkIndex: answerCount - 1}) == nil {
		t.Fatalf("%d records and %d cached answers, expected the latest %d", recordCount, log.cache.Len(), retainedAnswers)
	}
}
