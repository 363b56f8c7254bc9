package sealing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

// listFaultyPeers returns the nodes that the sealer with index ignores, in any order.
func (n *testNetwork) listFaultyPeers(index int) (ids []peer.ID) {
	for id := range n.identities {
		if n.sealers[index].faulty.hasPeer(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// While both nodes seal, each answer is behind its recipient on arrival.
func TestAnswerToASealStatusIsNotAnswered(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.runBlocks(2, 1)
	n.waitUntilSealed()
	statuses := recordMessages[*sealStatus](n)
	n.sealers[0].handleSealStatus(n.nodes[1].ID(), &sealStatus{})
	n.world.RunFor(time.Second)
	require.Len(t, *statuses, 1)
	outdated := *(*statuses)[0].message
	outdated.Height--
	n.sealers[1].handleSealStatus(n.nodes[0].ID(), &outdated)
	n.world.RunFor(time.Second)
	require.Len(t, *statuses, 1)
}

func TestNormalPathNeedsNoRetry(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	statuses := recordMessages[*sealStatus](n)
	for _, chunkCount := range []int{1, 3, 0, 0, 2, 1, 0, 4} {
		n.runBlocks(2, chunkCount)
	}
	n.waitUntilSealed()
	n.world.RunFor(5 * time.Second)
	n.runBlocks(1, 0)
	for _, name := range []string{"hedged_checks", "verifier_ejections", "fetched_seals"} {
		if count := n.sumCounter(name); count != 0 {
			t.Errorf("%s=%d, expected 0", name, count)
		}
	}
	if len(*statuses) > 0 {
		t.Errorf("%d sealStatus messages, expected 0", len(*statuses))
	}
	chainState := n.getTip().ChainState
	expectSet(t, "demoted or convicted nodes", chainState.Demoted.Union(chainState.ConvictedExecutors).Union(chainState.ConvictedVerifiers))
	for index, sealer := range n.sealers {
		if len(sealer.table.heights) > 1 || len(sealer.offers.waiting) > 0 {
			t.Errorf("node %d retains the state of sealed heights", index)
		}
	}
}

func TestSumsWaitForTheSignaturesOfTheirResult(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	late := n.nodes[0].ID()
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return to != late || isType[*protocol.ApprovalSums](message)
	})
	n.finalizeBlock(2)
	n.world.RunUntil(func() bool { return n.getSealedHeight() == 1 }, testTimeout)
	n.world.RunFor(time.Second)
	require.Nil(t, n.sealers[0].table.getHeight(1).findApproved())
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return to != late || isType[*protocol.SignedResult](message)
	})
	n.executors.signResult(n.executors.getCorrect(1), 0, 1)
	n.world.RunFor(time.Second)
	require.NotNil(t, n.sealers[0].table.getHeight(1).findApproved())
}

func TestOneHolderOfApprovalsSuffices(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	holder := peer.ID{Role: peer.Consensus, Index: 0}
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		switch message.(type) {
		case *protocol.ApprovalSums:
			return to == n.nodes[1].ID()
		case *approvedNotice:
			return from == holder || to == holder
		}
		return true
	})
	n.runBlocks(1, 2)
	n.waitUntilSealed()
}

func TestChildWaitsForVoteOnParent(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		approval := findApproval(message)
		return approval == nil || approval.Height != 1
	})
	n.runBlocks(3, 1)
	votes := recordMessages[*sealVote](n)
	n.world.RunFor(time.Second)
	notices := recordMessages[*approvedNotice](n)
	n.world.RunFor(5 * time.Second)
	if n.sealers[0].table.heights[3].findApproved() == nil || len(*votes) > 0 || len(*notices) > 0 {
		t.Fatalf("%d votes and %d repeated notices, expected an approved height 3 with neither", len(*votes), len(*notices))
	}
	n.world.SetFilter(nil)
	n.waitUntilSealed()
}

func TestInvalidApprovedResultGetsNoVote(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*protocol.ApprovedResult){
		"executor quorum":    func(a *protocol.ApprovedResult) { a.Executors = a.Executors[:1] },
		"draw":               func(a *protocol.ApprovedResult) { a.Draw = a.Approvals[0].Signature },
		"approval signature": func(a *protocol.ApprovedResult) { a.Approvals[0].Signature = a.Draw },
		"approval count":     func(a *protocol.ApprovedResult) { a.Approvals[0].Signers = bitmap.New(0) },
		"missing chunk":      func(a *protocol.ApprovedResult) { a.Approvals = a.Approvals[:len(a.Approvals)-1] },
		"no chunks":          func(a *protocol.ApprovedResult) { a.Approvals, a.Result.Chunks = nil, nil },
	} {
		source := newTestNetwork(t, networkOptions{})
		source.runBlocks(1, 2)
		source.waitUntilSealed()
		notice := &approvedNotice{Approved: source.records[1].Approved}
		alter(&notice.Approved)

		n := newTestNetwork(t, networkOptions{})
		votes, honest := recordMessages[*sealVote](n), n.executors.honest
		n.executors.honest = nil
		n.runBlocks(1, 2)
		n.nodes[0].Env().Send(notice, n.sealers[0].peers...)
		n.world.RunFor(time.Second)
		if len(*votes) > 0 || !n.sealers[1].faulty.hasPeer(n.nodes[0].ID()) {
			t.Fatalf("%s: %d votes and faulty=%v, expected none and the sender", name, len(*votes), n.listFaultyPeers(1))
		}
		n.executors.signResult(n.executors.getCorrect(1), honest...)
		n.waitUntilSealed()
	}
}

func TestInvalidSharesAndDrawsAreExcluded(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	voter, executor := n.nodes[0], n.executors.nodes[0]
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		return from != voter.ID() || !isType[*sealVote](message) || n.world.Now().Equal(n.sealTimes[0])
	})
	n.finalizeBlock(2)
	resultID, invalid := n.executors.getCorrect(1).id, n.identities[voter.ID()].ShareKey.Sign([]byte("other statement"))
	voter.Env().Send(&sealVote{Height: 1, ResultID: resultID, Share: invalid}, n.sealers[0].peers...)
	executor.Env().Send(&protocol.ApprovalSums{Height: 1, ResultID: resultID, Draw: invalid},
		n.committee.ListIDs(peer.Consensus)...)
	n.waitUntilSealed()
	if faulty := n.listFaultyPeers(1); len(faulty) != 2 || !slices.Contains(faulty, voter.ID()) || !slices.Contains(faulty, executor.ID()) {
		t.Fatalf("faulty=%v, expected %s and %s", faulty, voter.ID(), executor.ID())
	}
}

func TestVotesSurviveRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*sealVote](message) })
	n.runBlocks(3, 2)
	n.world.RunFor(time.Second)
	n.expectSealedHeight(0)
	n.world.SetFilter(func(from, _ peer.ID, _ node.Message) bool { return from.Role == peer.Consensus })
	for _, member := range n.nodes {
		member.Restart()
	}
	n.waitUntilSealed()
}

func TestLostDiskAbstains(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*sealVote](message) })
	n.runBlocks(2, 1)
	n.world.RunFor(time.Second)
	n.abstentions[0] = 2
	n.nodes[0].RestartWithEmptyDisk()
	n.world.AddObserver(func(from, _ peer.ID, message node.Message) {
		share, isShare := message.(*protocol.DrawShare)
		vote, isVote := message.(*sealVote)
		if from == n.nodes[0].ID() && ((isShare && share.Height <= 2) || (isVote && vote.Height <= 2) || isType[*decisionVotes](message)) {
			t.Fatalf("node 0 sent %+v, expected it to abstain through height 2", message)
		}
	})
	n.reportMissing(1, 0, 0)
	n.world.RunFor(3 * time.Second)
	n.abstentions[0] = 0 // The stored bound must outlast a second restart.
	n.nodes[0].Restart()
	n.world.RunFor(3 * time.Second)
	n.world.SetFilter(nil)
	n.waitUntilSealed()

	n.nodes[1].Crash() // Each quorum now needs node 0.
	n.runBlocks(2, 1)
	n.waitUntilSealed()
}

func TestCatchUpRejectsInvalidRecords(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	lagging, faulty := n.nodes[0], n.nodes[1]
	lagging.Crash()
	n.runBlocks(2, 1)
	n.runBlocks(maxPendingHeights+10, 0)
	n.waitUntilSealed()

	forged := *n.records[1]
	forged.Signature = n.records[2].Signature
	reply := &protocol.SealRecords{Records: []protocol.SealRecord{forged}}
	node.Handle(faulty.Env(), func(sender peer.ID, _ *protocol.SealRequest) { faulty.Env().Send(reply, sender) }, peer.Consensus)
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		return !isType[*protocol.SealRecords](message) || message == node.Message(reply)
	})
	lagging.Restart()
	if !n.world.RunUntil(func() bool { return n.sealers[0].faulty.hasPeer(faulty.ID()) }, testTimeout) ||
		n.sealers[0].table.getSealedHeight() != 0 {
		t.Fatalf("sealed height %d and faulty=%v, expected 0 and %s",
			n.sealers[0].table.getSealedHeight(), n.listFaultyPeers(0), faulty.ID())
	}
	n.world.SetFilter(nil)
	n.waitUntilSealed()
}

// Every peer claims a later seal, but has skipped the record that follows the node's.
func TestCatchUpAsksExecutorsForARecordThatThePeersHaveSkipped(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.nodes[0].Crash()
	n.runBlocks(4, 0)
	n.waitUntilSealed()
	// The peers stall at the next height, and so repeat their claims.
	n.executors.honest = nil
	n.runBlocks(1, 0)
	for _, sealer := range n.sealers[1:] {
		sealer.DeleteBelow(3)
	}
	n.nodes[0].Restart()
	n.world.RunFor(2 * time.Second)
	for _, executor := range n.executors.nodes {
		node.Handle(executor.Env(), func(sender peer.ID, request *protocol.SealRequest) {
			executor.Env().Send(&protocol.SealRecords{Records: []protocol.SealRecord{*n.records[request.FromHeight]}}, sender)
		}, peer.Consensus)
	}
	if !n.world.RunUntil(func() bool { return n.sealers[0].table.getSealedHeight() == 4 }, testTimeout) {
		t.Fatalf("sealed height %d, expected 4", n.sealers[0].table.getSealedHeight())
	}
}

// runRandomFaults relies on checkSeal and finalizeBlock for safety, and returns the trace hash.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	n := newTestNetwork(t, networkOptions{seed: seed})
	random := n.world.Random()
	n.world.SetNetwork(simulation.Network{Delay: oneWayDelay, Jitter: oneWayDelay, LossRate: 0.15, DuplicationRate: 0.1, ReorderRate: 0.1})
	n.executors.honest = []int{1, 2, 3}
	n.verifiers.setBehavior(silentVerifier, 0, 1)
	n.verifiers.setBehavior(invalidSignatureVerifier, 2)
	n.verifiers.setBehavior(falseChallengeVerifier, 3)
	for range 20 {
		n.finalizeBlock(random.IntN(3))
		switch target := n.nodes[random.IntN(len(n.nodes))]; random.IntN(7) {
		case 0:
			target.Restart()
		case 1:
			target.Isolate()
		case 2:
			n.world.Heal()
		case 3:
			n.reportMissing(n.getTip().Height, 0, random.Perm(4)[:1+random.IntN(4)]...)
		case 4:
			n.executors.signResult(n.executors.makeResult(n.getTip().Height, 1), 0)
		case 5:
			chain := n.chains[target.ID().Index]
			chain.isFrozen = !chain.isFrozen
		}
		n.world.RunFor(time.Duration(random.IntN(600)) * time.Millisecond)
	}
	for _, chain := range n.chains {
		chain.isFrozen = false
	}
	n.world.Heal()
	n.world.SetNetwork(simulation.Network{Delay: oneWayDelay})
	n.runBlocksUntil("the seal of height 20", 0, func(chainState *protocol.ChainState) bool { return chainState.SealedHeight >= 20 })
	n.waitUntilSealed()
	chainState := n.getTip().ChainState
	if !isSubset(chainState.ConvictedExecutors, bitmap.New(0)) || !isSubset(chainState.ConvictedVerifiers, bitmap.New(3)) {
		t.Fatalf("seed %d: chainState %+v convicts an honest node", seed, chainState)
	}
	return n.world.TraceHash()
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	if first, second := runRandomFaults(t, 0), runRandomFaults(t, 0); first != second {
		t.Errorf("seed 0: TraceHash=%x, expected %x", second, first)
	}
	for seed := range uint64(3) {
		runRandomFaults(t, seed+1)
	}
}
