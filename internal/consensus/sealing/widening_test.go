package sealing

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// breakVerifiers gives behavior to count random verifiers and returns them.
func (n *testNetwork) breakVerifiers(behavior verifierBehavior, count int) []int {
	verifiers := n.world.Random().Perm(len(n.committee.Verifiers))[:count]
	n.verifiers.setBehavior(behavior, verifiers...)
	return verifiers
}

func TestWideningSealsWithThirdFaulty(t *testing.T) {
	t.Parallel()
	for _, behavior := range []verifierBehavior{silentVerifier, stallingVerifier, invalidSignatureVerifier} {
		n := newTestNetwork(t, networkOptions{verifierCount: 546})
		broken := bitmap.New(n.breakVerifiers(behavior, 181)...)
		n.finalizeBlock(2)
		n.waitUntilSealed()
		for chunkIndex, approval := range n.records[1].Approved.Approvals {
			if count := approval.Signers.Count(); count <= 26 || count >= 182 || approval.Signers.Union(broken).Count() != count+181 {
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
	n.breakVerifiers(colludingVerifier, 25)
	n.executors.honest = nil
	n.finalizeBlock(1)
	wrong := n.executors.makeResult(1, 1)
	n.executors.signResult(wrong, 0, 1, 2, 3)
	n.world.RunFor(testTimeout)
	n.expectSealedHeight(0)
	if chunk := n.sealers[1].aggregator.aggregations[wrong.id].chunks[0]; len(chunk.received) != 25 || chunk.passed {
		t.Fatalf("%d approvals and passed=%t, expected 25 and false", len(chunk.received), chunk.passed)
	}
	n.runBlocks(1, 0)
	expectSet(t, "Demoted", n.getTip().Standing.Demoted)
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

func TestBusyVerifiersAreNotReplaced(t *testing.T) {
	t.Parallel()
	for _, absenceCount := range []int{0, suspectAbsenceCount} {
		n := newTestNetwork(t, networkOptions{verifierCount: 76})
		for _, verifier := range n.breakVerifiers(busyVerifier, 25) {
			for _, sealer := range n.sealers {
				sealer.silence.verifiers[verifier].absenceCount = absenceCount
			}
		}
		n.finalizeBlock(4)
		n.waitUntilSealed()
		if count := n.sumCounter("widened_chunks"); count > 0 || n.sumCounter("verify_requests") == 0 {
			t.Errorf("absenceCount=%d: widened_chunks=%d, expected reminders only", absenceCount, count)
		}
	}
}

func TestAbsentVerifiersAreRemindedAtDraw(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.verifiers.setBehavior(silentVerifier, 0, 1, 2, 3)
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*silenceNotice](message) })
	// The audit delay has not elapsed when the last block is drawn, so no miss is scored.
	n.runBlocks(3, 4)
	n.waitUntilSealed()
	n.finalizeBlock(8)
	r := n.executors.getCorrect(4)
	n.world.RunUntil(func() bool { return n.sealers[0].aggregator.aggregations[r.id] != nil }, testTimeout)
	if !slices.ContainsFunc(n.sealers[0].aggregator.aggregations[r.id].chunks, func(chunk chunkApprovals) bool { return len(chunk.requests) > 0 }) {
		t.Fatal("no verifier is reminded at the start of the aggregation")
	}
	n.waitUntilSealed()
}

func TestOnlyUnneededVerifiersAreReleased(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.breakVerifiers(busyVerifier, 25)
	releasedByChunk := make([]bitmap.Bitmap, 4)
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		if release, isRelease := message.(*protocol.VerifyRelease); isRelease {
			releasedByChunk[release.ChunkIndex].Set(to.Index)
		}
		return true
	})
	n.finalizeBlock(len(releasedByChunk))
	n.waitUntilSealed()
	approved := &n.records[1].Approved
	assignment := n.committee.AssignVerifiers(&approved.Result.Header, approved.Draw)
	for chunkIndex, released := range releasedByChunk {
		sample := bitmap.New(assignment.GetSample(chunkIndex, 0)...)
		expectSet(t, "released or approving verifiers", released.Union(approved.Approvals[chunkIndex].Signers), slices.Collect(sample.All())...)
		for verifier := range released.All() {
			if n.verifiers.behaviors[verifier] != busyVerifier {
				t.Errorf("chunk %d: prompt verifier %d was released", chunkIndex, verifier)
			}
		}
	}
}

func TestReleaseAfterInvalidApprovalIsWithdrawn(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 76})
	n.breakVerifiers(stallingVerifier, 76)
	n.finalizeBlock(1)
	r, aggregatorID := n.executors.getCorrect(1), n.committee.ListAggregators(1, 0)[0]
	aggregations := n.sealers[aggregatorID.Index].aggregator.aggregations
	n.world.RunUntil(func() bool { return aggregations[r.id] != nil && len(aggregations[r.id].chunks[0].requests) > 0 }, testTimeout)
	n.world.RunFor(3 * oneWayDelay)
	// All have acknowledged a reminder. The chunk passes with one invalid approval, which releases the rest.
	a := aggregations[r.id]
	sample, approvalCount := a.assignment.GetSample(0, 0), a.assignment.Stages()[0].ApprovalCount
	n.verifiers.setBehavior(invalidSignatureVerifier, sample[0])
	var released bitmap.Bitmap
	releaseCount := 0
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		if from == aggregatorID && isType[*protocol.VerifyRelease](message) {
			released.Set(to.Index)
			releaseCount++
		} else if from == aggregatorID && isType[*protocol.VerifyRequest](message) {
			released = bitmap.New(slices.DeleteFunc(slices.Collect(released.All()), func(index int) bool { return index == to.Index })...)
		}
		return true
	})
	for _, verifier := range sample[:approvalCount] {
		n.verifiers.nodes[verifier].Env().Send(n.verifiers.computeAnswer(verifier, &a.tickets[0]), aggregatorID)
	}
	if n.world.RunFor(3 * oneWayDelay); releaseCount == 0 || a.chunks[0].passed {
		t.Fatalf("releaseCount=%d and passed=%t, expected releases for a chunk that then failed", releaseCount, a.chunks[0].passed)
	}
	expectSet(t, "needed verifiers that remain released", released)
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
	n.runBlocks(45, 3)
	n.waitUntilSealed()
	for index, sealer := range n.sealers {
		if score := sealer.silence.verifiers[3].missScore; score > 0 {
			t.Errorf("consensus node %d: missScore=%.2f, expected 0", index, score)
		}
	}
}

func TestDemotionAndReadmission(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 25})
	expectDemoted := func(description string, verifiers ...int) {
		expected := bitmap.New(verifiers...)
		n.runBlocksUntil(description, 2, func(standing *protocol.Standing) bool { return standing.Demoted.Equal(expected) })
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
		demoted = demoted.Union(n.getTip().Standing.Demoted)
	}
	expectSet(t, "Demoted", demoted)
}
