package sealing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/wire/bitmap"
	"github.com/stretchr/testify/require"
)

// breakVerifiers gives behavior to count random verifiers and returns them.
func (n *testNetwork) breakVerifiers(behavior verifierBehavior, count int) []int {
	verifiers := n.world.Random().Perm(len(n.committee.Verifiers))[:count]
	n.verifiers.setBehavior(behavior, verifiers...)
	return verifiers
}

func TestHedgesSealWithThirdFaulty(t *testing.T) {
	t.Parallel()
	for _, behavior := range []verifierBehavior{silentVerifier, deadVerifier, invalidSignatureVerifier} {
		n := newTestNetwork(t, networkOptions{verifierCount: 546})
		broken := bitmap.New(n.breakVerifiers(behavior, 181)...)
		n.finalizeBlock(2)
		n.waitUntilSealed()
		chunkApprovers, err := n.committee.Sampling().ListApprovers(&n.records[1].Approved)
		if err != nil {
			t.Fatal(err)
		}
		for chunkIndex, approvers := range chunkApprovers {
			count := approvers.Count()
			if count <= 26 || count >= 182 || approvers.Union(broken).Count() != count+181 {
				t.Errorf("behavior %d: chunk %d has %d approvers, expected only honest ones of an intermediate stage",
					behavior, chunkIndex, count)
			}
		}
	}
}

// Withheld data silences the honest verifiers. That must lead to the last stage, not to a seal.
func TestWithheldWrongChunkIsNeverSealed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.breakVerifiers(silentVerifier, 76)
	colluding, approvals := n.breakVerifiers(colludingVerifier, 25), recordMessages[*protocol.VerifierReport](n)
	n.executors.honest = nil
	n.finalizeBlock(1)
	wrong := n.executors.makeResult(1, 1)
	n.executors.signResult(wrong, 0, 1, 2, 3)
	n.world.RunFor(testTimeout)
	n.expectSealedHeight(0)
	var approvers bitmap.Bitmap
	for _, sent := range *approvals {
		if sent.message.Approval != nil {
			approvers.Set(sent.sender.Index)
		}
	}
	expectSet(t, "approvers", approvers, colluding...)
	n.runBlocks(1, 0)
	expectSet(t, "Demoted", n.getTip().ChainState.Demoted)
}

func TestRepeatedRequestsReplaceLostPushes(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ChunkPush](message) })
	n.finalizeBlock(2)
	n.waitUntilSealed()
	count := n.sumCounter("hedged_checks")
	if count > 0 {
		t.Fatalf("hedged_checks=%d, expected 0", count)
	}
}

// drawBlock finalizes a block and runs until its draw.
func (n *testNetwork) drawBlock(chunkCount int) *sampling.Assignment {
	n.finalizeBlock(chunkCount)
	r := n.executors.getCorrect(n.getTip().Height)
	n.world.RunUntil(func() bool { return r.draw != nil }, testTimeout)
	return n.committee.Sampling().AssignVerifiers(&r.result.Header, *r.draw)
}

func TestGeneralBacklogCausesNoHedgeOrEjection(t *testing.T) {
	t.Parallel()
	for _, busyCount := range []int{50, 76} {
		n := newTestNetwork(t, networkOptions{verifierCount: 76})
		n.breakVerifiers(busyVerifier, busyCount)
		n.finalizeBlock(4)
		n.waitUntilSealed()
		require.Zero(t, n.sumCounter("hedged_checks")+n.sumCounter("verifier_ejections"), "busyCount=%d", busyCount)
	}
}

func TestStallBehindOneResultRepeatsNoRequestOfTheOthers(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.verifiers.maxExtraDelay = 2 * time.Second
	requests := recordMessages[*protocol.VerifyRequest](n)
	n.runBlocks(8, 4)
	n.world.RunFor(500 * time.Millisecond)
	n.expectSealedHeight(0)
	var heights bitmap.Bitmap
	for _, sent := range *requests {
		if sent.message.IsRepeated {
			heights.Set(int(sent.message.Ticket.Header.Height))
		}
	}
	expectSet(t, "repeated heights", heights, 1)
}

// A faulty executor gives its verifiers the work digests, so they can approve every chunk at the draw.
func TestInstantApprovalsOfFaultyVerifiersEjectNobody(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.breakVerifiers(busyVerifier, 76)
	n.drawBlock(4)
	r := n.executors.getCorrect(1)
	for _, verifier := range n.breakVerifiers(silentVerifier, 25) {
		for _, ticket := range r.result.MakeTickets(*r.draw) {
			answer := n.verifiers.computeAnswer(verifier, &ticket)
			n.verifiers.nodes[verifier].Env().Send(answer, n.committee.ListIDs(peer.Executor)...)
		}
	}
	n.waitUntilSealed()
	require.Zero(t, n.sumCounter("verifier_ejections"))
}

func TestTimeOfHedgeDependsOnSilentFraction(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		blockIntervalMs           uint64
		chunkCount, silentPercent int
		busyPercent               uint8
		minDelayMs, maxDelayMs    int
	}{
		"a few stragglers":        {50, 1, 16, 0, 300, 450},
		"a silent third":          {50, 8, 33, 0, 300, 450},
		"without idle cores":      {50, 8, 33, 90, 300, 450},
		"most of a small sample":  {50, 1, 66, 0, 600, 1600},
		"outage":                  {50, 1, 85, 0, 3000, 3500},
		"outage with rare blocks": {400, 1, 100, 0, 12_000, 20_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, networkOptions{verifierCount: 546, blockIntervalMs: c.blockIntervalMs})
			n.verifiers.busyPercent = c.busyPercent
			assignment := n.drawBlock(c.chunkCount)
			for chunkIndex := range c.chunkCount {
				planned := scheduling.ListPushed(assignment, chunkIndex, scheduling.CountPlanned(assignment))
				n.verifiers.setBehavior(silentVerifier, planned[:len(planned)*c.silentPercent/100]...)
			}
			n.world.RunFor(time.Duration(c.minDelayMs) * time.Millisecond)
			if n.sumCounter("hedged_checks") > 0 {
				t.Errorf("a chunk was hedged within %d ms", c.minDelayMs)
			}
			n.world.RunFor(time.Duration(c.maxDelayMs-c.minDelayMs) * time.Millisecond)
			if n.sumCounter("hedged_checks") == 0 {
				t.Errorf("no chunk was hedged within %d ms", c.maxDelayMs)
			}
			n.waitUntilSealed()
		})
	}
}

func TestBusyVerifiersRunOnlyTheChecksThatASealNeeds(t *testing.T) {
	t.Parallel()
	for busyPercent, expectedCount := range map[uint8]int{0: 26, 90: 19} {
		n := newTestNetwork(t, networkOptions{verifierCount: 546})
		n.verifiers.busyPercent = busyPercent
		n.finalizeBlock(3)
		n.waitUntilSealed()
		require.Equal(t, 3*expectedCount, n.verifiers.executionCount, "busyPercent=%d", busyPercent)
	}
}

func TestOneExecutorSealsWhatVerifiersWithholdFromTheOthers(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.breakVerifiers(silentVerifier, 25)
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		return from.Role != peer.Verifier || to.Index == 0
	})
	n.runBlocks(2, 2)
	n.waitUntilSealed()
}

// Each executor lacks other verifiers, too few for a demotion, so no supplier pushes all the hedges that one needs.
func TestSelectiveApprovalsCauseNoStall(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 546, executorCount: 10, blockIntervalMs: 250})
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		return findApproval(message) == nil || from.Index >= 181 || (from.Index+to.Index)%10 >= 3
	})
	n.runBlocks(2, 27) // Each executor finds the verifiers that it lacks.
	n.waitUntilSealed()
	n.drawBlock(20)
	n.world.RunFor(2 * scheduling.GetReportInterval(n.committee))
	n.expectSealedHeight(3)
}

func TestFewerThanFPlusOneExecutorsDemoteNobody(t *testing.T) {
	t.Parallel()
	for deafCount, expected := range map[int][]int{3: nil, 4: {5}} {
		n := newTestNetwork(t, networkOptions{executorCount: 10})
		n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
			return from != n.verifiers.nodes[5].ID() || to.Index >= deafCount
		})
		n.runBlocks(15, 2)
		expectSet(t, "Demoted", n.getTip().ChainState.Demoted, expected...)
	}
}

// The first stage cannot pass without the silent verifier, whose heartbeats continue.
func TestSilentVerifierIsReplaced(t *testing.T) {
	t.Parallel()
	for _, verifierCount := range []int{4, 16, 76} {
		for _, busyPercent := range []uint8{0, 90} {
			n := newTestNetwork(t, networkOptions{verifierCount: verifierCount})
			n.verifiers.busyPercent = busyPercent
			silent := n.drawBlock(1).GetVerifier(0, 0)
			n.verifiers.setBehavior(silentVerifier, silent)
			n.world.RunFor(2 * time.Second)
			n.expectSealedHeight(1)
			approvers, err := n.committee.Sampling().ListApprovers(&n.records[1].Approved)
			require.NoError(t, err)
			require.False(t, approvers[0].Has(silent), "verifierCount=%d busyPercent=%d", verifierCount, busyPercent)
		}
	}
}

// The delay of the late verifiers grows from 0 by a quarter of the elapsed time, so they never stop approving chunks.
func TestLateVerifiersOfASmallNetworkCauseABoundedWait(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	const maxWait = 8 * time.Second // The longest excuse at this block interval.
	for _, c := range []struct{ verifierCount, lateCount int }{{4, 1}, {16, 1}, {16, 5}} {
		for _, busyPercent := range []uint8{0, 90} {
			n := newTestNetwork(t, networkOptions{verifierCount: c.verifierCount})
			n.verifiers.busyPercent, n.verifiers.extraBusyTime = busyPercent, -busyTime
			n.breakVerifiers(busyVerifier, c.lateCount)
			var finalizedTimes []time.Time
			for range 300 {
				n.verifiers.extraBusyTime += blockInterval / 2
				finalizedTimes = append(finalizedTimes, n.world.Now())
				n.finalizeBlock(4)
				n.world.RunFor(2 * blockInterval)
			}
			n.waitUntilSealed()
			for index, finalizedAt := range finalizedTimes {
				require.LessOrEqual(t, n.sealTimes[index+1].Sub(finalizedAt), maxWait, "%+v busyPercent=%d", c, busyPercent)
			}
			require.Positive(t, n.sumCounter("verifier_ejections"), "%+v busyPercent=%d", c, busyPercent)
		}
	}
}

// A verifier's jitter lengthens each repeated ejection by its index divided by the verifier count, which is 13. After an
// ejection it still rests in most blocks, so the test reads the weights. They are 0 from shortly before the ejection.
func TestEachRepeatedMissQuadruplesTheEjection(t *testing.T) {
	t.Parallel()
	for verifier, expectedSeconds := range map[int][]float64{0: {1, 4, 16, 64}, 3: {1, 4.9, 24.2, 78.8}} {
		n := newTestNetwork(t, networkOptions{})
		n.verifiers.setBehavior(silentVerifier, verifier)
		var changeTimes []time.Time
		n.world.AddObserver(func(from, _ peer.ID, message node.Message) {
			report, isReport := message.(*protocol.DemotionReport)
			if isReport && from.Index == 0 && report.Flagged.Has(verifier) == (len(changeTimes)%2 == 0) {
				changeTimes = append(changeTimes, n.world.Now())
			}
		})
		for index, expected := range expectedSeconds {
			n.runBlocksUntil("the ejection", 4, func(*protocol.ChainState) bool { return len(changeTimes) > 2*index })
			n.runBlocksUntil("half of the ejection", 4, func(chainState *protocol.ChainState) bool {
				return chainState.Demoted.Has(verifier) && n.world.Now().Sub(changeTimes[2*index]).Seconds() > expected/2
			})
			n.runBlocksUntil("the readmission", 4, func(*protocol.ChainState) bool { return len(changeTimes) > 2*index+1 })
			require.InDelta(t, expected, changeTimes[2*index+1].Sub(changeTimes[2*index]).Seconds(), 0.7, "verifier=%d", verifier)
		}
	}
}

func TestDemotionAndReadmission(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 25})
	expectDemoted := func(description string, verifiers ...int) {
		expected := bitmap.New(verifiers...)
		n.runBlocksUntil(description, 2, func(chainState *protocol.ChainState) bool {
			return chainState.Demoted.Equal(expected)
		})
	}
	first, second := []int{0, 1, 2, 3, 4, 5, 6, 7}, []int{0, 1, 2, 3, 20, 21, 22, 23}
	n.verifiers.setBehavior(deadVerifier, first...)
	expectDemoted("demotion", first...)
	n.waitUntilSealed()
	hedgedCount := n.sumCounter("hedged_checks")
	n.runBlocks(5, 2)
	n.waitUntilSealed()
	count := n.sumCounter("hedged_checks")
	if count != hedgedCount {
		t.Errorf("%d checks were hedged after the demotion, expected 0", count-hedgedCount)
	}
	n.verifiers.setBehavior(honestVerifier, first...)
	n.verifiers.setBehavior(deadVerifier, second...)
	expectDemoted("displacement", second...)
	n.verifiers.setBehavior(honestVerifier, second...)
	expectDemoted("readmission")
}
