package sealing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

func TestValidChallengeConvictsSignersAndApprovers(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.verifiers.setBehavior(colludingVerifier, 0, 1, 2, 3)
	n.executors.honest = nil
	n.finalizeBlock(2)
	approvals, wrong := recordMessages[*protocol.VerifierReport](n), n.executors.makeResult(1, 1)
	n.executors.signResult(wrong, 0, 1)
	n.world.RunFor(8 * time.Second)
	n.expectSealedHeight(0)
	var approvers bitmap.Bitmap
	for _, approval := range *approvals {
		if approval.message.Approval != nil && approval.message.Approval.ChunkIndex == 0 {
			approvers.Set(approval.sender.Index)
		}
	}
	n.executors.honest = []int{2, 3}
	n.executors.signResult(n.executors.getCorrect(1), 2, 3)
	n.waitUntilSealed()
	n.runBlocks(20, 1)
	n.waitUntilSealed()
	chainState := n.getTip().ChainState
	expectSet(t, "ConvictedExecutors", chainState.ConvictedExecutors, 0, 1)
	if approvers.Count() == 0 || !chainState.ConvictedVerifiers.Equal(approvers) {
		t.Fatalf("ConvictedVerifiers=%08b, expected the approvers of the wrong chunk, %08b", chainState.ConvictedVerifiers, approvers)
	}
}

func TestFalseChallengesConvictChallengers(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.verifiers.setBehavior(falseChallengeVerifier, 2, 5, 7, 11)
	n.runBlocksUntil("4 convictions", 2, func(chainState *protocol.ChainState) bool { return chainState.ConvictedVerifiers.Count() >= 4 })
	n.waitUntilSealed()
	expectSet(t, "ConvictedVerifiers", n.getTip().ChainState.ConvictedVerifiers, 2, 5, 7, 11)
	expectSet(t, "ConvictedExecutors", n.getTip().ChainState.ConvictedExecutors)
}

func TestChallengeFloodCostsOneExecutionPerChallenger(t *testing.T) {
	t.Parallel()
	const challengerCount = 4
	n := newTestNetwork(t, networkOptions{})
	n.finalizeBlock(8)
	r := n.executors.getCorrect(1)
	n.world.RunUntil(func() bool { return r.draw != nil }, testTimeout)
	for challenger := range challengerCount {
		n.verifiers.setBehavior(falseChallengeVerifier, challenger)
		for _, ticket := range r.result.MakeTickets(*r.draw) {
			challenge := n.verifiers.computeAnswer(challenger, &ticket)
			for repeat := range 100 {
				n.world.After(time.Duration(repeat)*20*time.Millisecond, func() {
					n.verifiers.nodes[challenger].Env().Send(challenge, n.committee.ListIDs(peer.Consensus)...)
				})
			}
		}
		n.verifiers.setBehavior(honestVerifier, challenger)
	}
	n.waitUntilSealed()
	n.world.RunFor(3 * time.Second)
	n.runBlocks(1, 0)
	expectSet(t, "ConvictedVerifiers", n.getTip().ChainState.ConvictedVerifiers, 0, 1, 2, 3)
	if count, limit := n.sumCounter("executed_challenges"), challengerCount*len(n.nodes); count > limit {
		t.Errorf("executed_challenges=%d, expected at most %d", count, limit)
	}
	count := n.sumCounter("hedged_checks")
	if count > 0 {
		t.Errorf("hedged_checks=%d, expected a seal without a timeout", count)
	}
}

func TestFalseChallengesOfOneChunkShareItsDataAndTheVoteMessages(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.finalizeBlock(1)
	n.waitUntilSealed()
	r, challenges, votes := n.executors.getCorrect(1), recordMessages[*protocol.Challenge](n), recordMessages[*decisionVotes](n)
	for challenger := range 4 {
		n.verifiers.setBehavior(falseChallengeVerifier, challenger)
		n.verifiers.nodes[challenger].Env().Send(n.verifiers.computeAnswer(challenger, &r.result.MakeTickets(*r.draw)[0]), n.nodes[0].ID())
	}
	n.world.RunFor(3 * time.Second)
	n.runBlocks(1, 0)
	expectSet(t, "ConvictedVerifiers", n.getTip().ChainState.ConvictedVerifiers, 0, 1, 2, 3)
	// Each node broadcasts its first vote, then the others together, and one repeat per second.
	if limit := (2 + 3) * len(n.nodes) * (len(n.nodes) - 1); len(*votes) > limit {
		t.Errorf("%d vote messages, expected at most %d", len(*votes), limit)
	}
	dataCount := 0
	for _, sent := range *challenges {
		if sent.sender.Role == peer.Consensus && len(sent.message.Data) > 0 {
			dataCount++
		}
	}
	if expected := len(n.nodes) - 1; dataCount != expected {
		t.Errorf("%d forwarded challenges have data, expected %d", dataCount, expected)
	}
}

func TestForwardedChallengeWithoutDataOrVerdictIsIgnored(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.finalizeBlock(1)
	n.waitUntilSealed()
	r, votes := n.executors.getCorrect(1), recordMessages[*decisionVotes](n)
	n.verifiers.setBehavior(falseChallengeVerifier, 1)
	challenge := n.verifiers.computeAnswer(1, &r.result.MakeTickets(*r.draw)[0]).(*protocol.Challenge)
	challenge.Data = nil
	n.nodes[0].Env().Send(challenge, n.nodes[1].ID())
	if n.world.RunFor(time.Second); len(*votes) > 0 || len(n.listFaultyPeers(1)) > 0 {
		t.Fatalf("%d decision votes and faulty=%v, expected none", len(*votes), n.listFaultyPeers(1))
	}
}

// A faulty node must not be able to frame a verifier or an executor.
func TestForgedAccusationConvictsNobody(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 10, executorCount: 10})
	n.finalizeBlock(2)
	n.waitUntilSealed()
	r := n.executors.getCorrect(1)
	tickets := r.result.MakeTickets(*r.draw)
	approval := findApproval(n.verifiers.computeAnswer(0, &tickets[0]))
	makeAccusation := func(chunkIndex int, work *protocol.WorkProof) *protocol.TagAccusation {
		return &protocol.TagAccusation{Tags: []protocol.AccusedTag{{
			ChunkReference: protocol.ChunkReference{ResultID: r.id, ChunkIndex: chunkIndex},
			Tag:            approval.Tag, Signer: protocol.NodeSignature{Signature: approval.TagSignature}, Work: work,
		}}}
	}
	otherWork := &protocol.WorkProof{
		Header: r.result.Header, Proof: tickets[1].Proof, WorkDigest: computeWorkDigest(r.data[1]),
	}
	n.verifiers.setBehavior(falseChallengeVerifier, 1)
	otherData := n.verifiers.computeAnswer(1, &tickets[0]).(*protocol.Challenge)
	otherData.Data = []byte{1}
	unsigned := &protocol.Challenge{Ticket: tickets[0], Data: r.data[0]}
	conviction := protocol.Decision{Kind: protocol.ConvictWrongResult}

	votes, recipients := recordMessages[*decisionVotes](n), n.committee.ListIDs(peer.Consensus)[3:]
	for _, member := range n.nodes[:3] {
		signature := n.identities[member.ID()].VoteKey.Sign(n.committee.Statements().EncodeDecision(conviction))
		member.Env().Send(&decisionVotes{Votes: []decisionVote{{conviction, signature}}}, recipients...)
	}
	n.world.RunFor(time.Second)
	*votes = nil
	for executor, accusation := range []*protocol.TagAccusation{
		makeAccusation(0, &protocol.WorkProof{Header: r.result.Header, Proof: tickets[0].Proof}),
		makeAccusation(0, otherWork), makeAccusation(1, otherWork), makeAccusation(0, nil),
	} {
		n.executors.nodes[executor].Env().Send(accusation, recipients...)
	}
	n.nodes[1].Env().Send(otherData, recipients...)
	n.nodes[2].Env().Send(unsigned, recipients...)
	n.world.RunFor(5 * time.Second)
	if len(*votes) > 0 || len(n.listFaultyPeers(3)) != 5 {
		t.Fatalf("%d decision votes and faulty=%v, expected 0 and the 5 senders of false proofs",
			len(*votes), n.listFaultyPeers(3))
	}
}

func TestWrongTagConvictsAndExcludes(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.verifiers.setBehavior(wrongTagVerifier, 4, 9)
	n.runBlocksUntil("2 convictions", 2, func(chainState *protocol.ChainState) bool {
		return chainState.ConvictedVerifiers.Count() >= 2
	})
	n.runBlocks(1, 0)
	n.waitUntilSealed()
	expectSet(t, "ConvictedVerifiers", n.getTip().ChainState.ConvictedVerifiers, 4, 9)
	population := n.committee.Sampling().DecodePopulation(n.getTip().ChainState.Demoted)
	expectSet(t, "Demoted", population.Demoted, 4, 9)
	expectSet(t, "Excluded", population.Excluded, 4, 9)
}
