package sealing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/role/consensus/demotion"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// breakVerifiers gives behavior to count random verifiers and returns them.
func (n *testNetwork) breakVerifiers(behavior verifierBehavior, count int) []int {
	verifiers := n.world.Random().Perm(len(n.committee.Verifiers))[:count]
	n.verifiers.setBehavior(behavior, verifiers...)
	return verifiers
}

func TestWideningSealsWithThirdFaulty(t *testing.T) {
	t.Parallel()
	for _, behavior := range []verifierBehavior{silentVerifier, invalidSignatureVerifier} {
		n := newTestNetwork(t, networkOptions{verifierCount: 546})
		broken := bitmap.New(n.breakVerifiers(behavior, 181)...)
		n.finalizeBlock(2)
		n.waitUntilSealed()
		chunkApprovers, err := n.committee.ListApprovers(&n.records[1].Approved)
		if err != nil {
			t.Fatal(err)
		}
		for chunkIndex, approvers := range chunkApprovers {
			if count := approvers.Count(); count <= 26 || count >= 182 || approvers.Union(broken).Count() != count+181 {
				t.Errorf("behavior %d: chunk %d has %d approvers, expected only honest ones of an intermediate stage", behavior, chunkIndex, count)
			}
		}
	}
}

// Withheld data silences the honest verifiers. That must lead to the last stage, not to a seal.
func TestWithheldWrongChunkIsNeverSealed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.breakVerifiers(silentVerifier, 76)
	colluding, approvals := n.breakVerifiers(colludingVerifier, 25), recordMessages[*protocol.Approval](n)
	n.executors.honest = nil
	n.finalizeBlock(1)
	wrong := n.executors.makeResult(1, 1)
	n.executors.signResult(wrong, 0, 1, 2, 3)
	n.world.RunFor(testTimeout)
	n.expectSealedHeight(0)
	var approvers bitmap.Bitmap
	for _, sent := range *approvals {
		approvers.Set(sent.sender.Index)
	}
	expectSet(t, "approvers", approvers, colluding...)
	n.runBlocks(1, 0)
	expectSet(t, "Demoted", n.getTip().ChainState.Demoted)
}

func TestReminderReplacesLostPush(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ChunkPush](message) })
	n.finalizeBlock(2)
	n.waitUntilSealed()
	if count := n.sumCounter("widened_chunks"); count > 0 {
		t.Fatalf("widened_chunks=%d, expected 0", count)
	}
}

func TestOnlyTheLowestHeightGetsRemindersWithoutAnyApproval(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{blockIntervalMs: 200})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ChunkPush](message) })
	n.finalizeBlock(1)
	n.drawBlock(1)
	// Requests are repeated only after two report intervals.
	n.world.RunFor(2 * scheduling.GetReportInterval(n.committee))
	n.expectSealedHeight(1)
	n.waitUntilSealed()
}

// drawBlock finalizes a block and runs until its draw.
func (n *testNetwork) drawBlock(chunkCount int) *sampling.Assignment {
	n.finalizeBlock(chunkCount)
	r := n.executors.getCorrect(n.getTip().Height)
	n.world.RunUntil(func() bool { return r.draw != nil }, testTimeout)
	return n.committee.AssignVerifiers(&r.result.Header, *r.draw)
}

func TestGeneralBacklogCausesNoReplacement(t *testing.T) {
	t.Parallel()
	for _, busyCount := range []int{50, 76} {
		n := newTestNetwork(t, networkOptions{verifierCount: 76})
		n.breakVerifiers(busyVerifier, busyCount)
		n.finalizeBlock(4)
		n.waitUntilSealed()
		if count := n.sumCounter("widened_chunks"); count > 0 {
			t.Errorf("busyCount=%d: widened_chunks=%d, expected 0", busyCount, count)
		}
	}
}

func TestDeclinesCauseBoundedReplacements(t *testing.T) {
	t.Parallel()
	for chunkCount, maxExtraCount := range map[int]int{4: 20, 8: 0, 20: 0} {
		n := newTestNetwork(t, networkOptions{verifierCount: 76})
		n.breakVerifiers(decliningVerifier, 25)
		plannedCount := chunkCount * len(scheduling.ListPlanned(n.drawBlock(chunkCount), 0, &scriptedPlan))
		n.waitUntilSealed()
		if extraCount := n.verifiers.executionCount - plannedCount; extraCount > maxExtraCount || n.sumCounter("verify_requests") == 0 {
			t.Errorf("chunkCount=%d: %d unplanned executions, expected requests and at most %d", chunkCount, extraCount, maxExtraCount)
		}
	}
}

func TestFewDeclinersAreReplacedWithoutATimeout(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 546, blockIntervalMs: 400})
	requests := recordMessages[*protocol.VerifyRequest](n)
	n.verifiers.setBehavior(decliningVerifier, scheduling.ListPlanned(n.drawBlock(1), 0, &scriptedPlan)[:3]...)
	// Silent verifiers would be overdue after 750 ms.
	if n.world.RunFor(300 * time.Millisecond); n.sumCounter("widened_chunks") == 0 {
		t.Fatal("no chunk was widened within 300 ms")
	}
	n.waitUntilSealed()
	for _, sent := range *requests {
		if sent.message.IsRequired {
			t.Fatal("a request has IsRequired=true, expected only replacements")
		}
	}
}

func TestManyLateVerifiersAreReplacedAtOnceOnlyWithIdleCapacity(t *testing.T) {
	t.Parallel()
	for spareCount, isReplaced := range map[uint8]bool{scheduling.MaxSpareCount: true, 1: false} {
		n := newTestNetwork(t, networkOptions{verifierCount: 76, blockIntervalMs: 150})
		n.executors.plan.SpareCount = spareCount
		n.breakVerifiers(busyVerifier, 25)
		n.finalizeBlock(8)
		n.waitUntilSealed()
		if count := n.sumCounter("widened_chunks"); count > 0 != isReplaced {
			t.Errorf("SpareCount=%d: widened_chunks=%d, expected any: %t", spareCount, count, isReplaced)
		}
	}
}

func TestTimeOfReplacementDependsOnSilentFraction(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		blockIntervalMs           uint64
		chunkCount, silentPercent int
		minDelayMs, maxDelayMs    int
	}{
		"a few stragglers":           {100, 1, 15, 300, 450},
		"a silent third":             {100, 8, 33, 300, 450},
		"majority of a small sample": {50, 1, 66, 600, 1600},
		"outage":                     {50, 1, 85, 3000, 5500},
		"outage with rare blocks":    {400, 1, 100, 12_000, 20_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, networkOptions{verifierCount: 546, blockIntervalMs: c.blockIntervalMs})
			assignment := n.drawBlock(c.chunkCount)
			for chunkIndex := range c.chunkCount {
				planned := scheduling.ListPlanned(assignment, chunkIndex, &scriptedPlan)
				n.verifiers.setBehavior(silentVerifier, planned[:len(planned)*c.silentPercent/100]...)
			}
			if n.world.RunFor(time.Duration(c.minDelayMs) * time.Millisecond); n.sumCounter("widened_chunks") > 0 {
				t.Errorf("a chunk was widened within %d ms", c.minDelayMs)
			}
			if n.world.RunFor(time.Duration(c.maxDelayMs-c.minDelayMs) * time.Millisecond); n.sumCounter("widened_chunks") == 0 {
				t.Errorf("no chunk was widened within %d ms", c.maxDelayMs)
			}
			n.waitUntilSealed()
		})
	}
}

func TestSkippingUnneededChunksDoesNotDemote(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	// The verifier answers at every third height, and the others make up for it.
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		approval, isApproval := message.(*protocol.Approval)
		return !isApproval || from.Index != 3 || approval.Height%3 == 0
	})
	n.world.SetLinkDelay(func(from, _ peer.ID) time.Duration {
		if from.Role == peer.Verifier && from.Index != 3 {
			return 200 * time.Millisecond
		}
		return 0
	})
	reports := recordMessages[*demotion.Notice](n)
	n.runBlocks(45, 3)
	n.waitUntilSealed()
	if len(*reports) > 0 {
		t.Errorf("%d silence reports, expected none", len(*reports))
	}
}

func TestDemotionAndReadmission(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 25})
	expectDemoted := func(description string, verifiers ...int) {
		expected := bitmap.New(verifiers...)
		n.runBlocksUntil(description, 2, func(chainState *protocol.ChainState) bool { return chainState.Demoted.Equal(expected) })
	}
	first, second := []int{0, 1, 2, 3, 4, 5, 6, 7}, []int{0, 1, 2, 3, 20, 21, 22, 23}
	n.verifiers.setBehavior(silentVerifier, first...)
	expectDemoted("demotion", first...)
	n.waitUntilSealed()
	widenedCount := n.sumCounter("widened_chunks")
	n.runBlocks(5, 2)
	n.waitUntilSealed()
	if count := n.sumCounter("widened_chunks"); count != widenedCount {
		t.Errorf("%d chunks were widened after the demotion, expected 0", count-widenedCount)
	}
	n.verifiers.setBehavior(honestVerifier, first...)
	n.verifiers.setBehavior(silentVerifier, second...)
	expectDemoted("displacement", second...)
	n.verifiers.setBehavior(honestVerifier, second...)
	expectDemoted("readmission")
}

func TestLateApprovalsPreventDemotion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.world.SetLinkDelay(func(from, _ peer.ID) time.Duration {
		if from == (peer.ID{Role: peer.Verifier, Index: 3}) {
			return time.Second
		}
		return 0
	})
	var demoted bitmap.Bitmap
	for range 10 {
		n.runBlocks(2, 2)
		n.world.RunFor(time.Second)
		demoted = demoted.Union(n.getTip().ChainState.Demoted)
	}
	expectSet(t, "Demoted", demoted)
}
