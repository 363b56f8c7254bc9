package verifier

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestMissingPushesLeadThroughEligibleSuppliersAndBack(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	var ranks []uint16
	for round := range uint64(5) {
		// The second request is for a block that the change could not affect.
		for _, push := range []*protocol.ChunkPush{f.makePush(2*round+1, true), f.makePush(2*round+2, true)} {
			f.requestChunk(0, push)
			f.runFor(300 * time.Millisecond)
		}
		ranks = append(ranks, f.report.SupplierRank)
	}
	f.runFor(preferenceIntervals * f.verifier.choice.interval)
	ranks = append(ranks, f.report.SupplierRank)
	f.committee.Executors[f.getSupplier().ID().Index].Site = "distant"
	f.runFor(time.Second)
	// The first supplier has failed twice, and the third once.
	if ranks, expected := append(ranks, f.report.SupplierRank), []uint16{1, 2, 3, 0, 1, 1, 2}; !slices.Equal(ranks, expected) {
		t.Fatalf("ranks=%v, expected %v", ranks, expected)
	}
}

func TestRequestForPushedOrWidenedChunkKeepsTheSupplier(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	f.holdVerification()
	push := f.makePush(1, true)
	f.pushChunk(push)
	f.runFor(50 * time.Millisecond)
	f.requestChunk(0, push)
	f.requestChunk(0, f.makePush(2, false))
	if f.runFor(time.Second); f.report.SupplierRank != 0 {
		t.Fatalf("SupplierRank=%d, expected 0", f.report.SupplierRank)
	}
}

func TestOnlyWidenedChunkIsPulledFromTheLastPusherFirst(t *testing.T) {
	for _, isPushMissing := range []bool{false, true} {
		f := newFixture(t, widenableCount, simulation.Options{})
		pusher := f.executors[f.verifier.choice.suppliers[2]]
		pusher.Env().Send(f.makePush(1, true), verifierID)
		f.runFor(50 * time.Millisecond)
		f.sent = nil
		f.requestChunk(0, f.makePush(2, isPushMissing))
		f.runFor(50 * time.Millisecond)
		var sources []peer.ID
		for _, sent := range f.sent {
			if _, isPull := sent.message.(*protocol.ChunkRequest); isPull {
				sources = append(sources, sent.to)
			}
		}
		if len(sources) != 1 || (sources[0] == pusher.ID()) == isPushMissing {
			t.Errorf("isPushMissing=%t: pulled from %v, and the last pusher is %s", isPushMissing, sources, pusher.ID())
		}
	}
}

func TestReliableSupplierSurvivesAFewMissingPushes(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	choice := f.verifier.choice
	for range maxScore {
		choice.recordPush(choice.getPreferred())
	}
	missCount := 0
	for ; choice.getRank() == 0; missCount++ {
		choice.recordMissingPush(uint64(f.world.Now().UnixMilli()))
	}
	if missCount != 6 {
		t.Fatalf("the preference changed after %d missing pushes, expected 6", missCount)
	}
}

func TestPullStartsAtTheExecutorThatServedThePreviousOne(t *testing.T) {
	for _, isPushMissing := range []bool{false, true} {
		f := newFixture(t, widenableCount, simulation.Options{})
		for rank, executor := range f.verifier.choice.suppliers {
			f.executors[executor].withholds = rank < 3
		}
		f.requestChunk(0, f.makePush(1, isPushMissing))
		f.runFor(2 * time.Second)
		f.sent = nil
		f.requestChunk(0, f.makePush(2, isPushMissing))
		f.runFor(2 * time.Second)
		f.requireVerified(1, 2)
		if requestCount := len(listSent[*protocol.ChunkRequest](f)); requestCount != 1 {
			t.Errorf("isPushMissing=%t: the second pull has requestCount=%d, expected 1", isPushMissing, requestCount)
		}
	}
}
