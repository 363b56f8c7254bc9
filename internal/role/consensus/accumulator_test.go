package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/testing/chaintest"
)

func TestVoterChecksTheAccumulatorWithoutSealRecords(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(4), configure: func(p *protocol.Parameters) { p.RulesVersion = protocol.Rules6 }})
	require.True(t, n.RunUntil(func() bool { return n.nodes[0].chain.GetTip().Height >= 3 }, progressTimeout))
	n.machines[0].Isolate()
	n.RunFor(time.Second)
	results := []protocol.ResultHeader{n.committee.MakeGenesisResult()}
	for height := range uint64(3) {
		block, err := n.nodes[0].chain.GetBlock(height + 1)
		require.NoError(t, err)
		results = append(results, protocol.NewResult(&results[height], &block.Header, nil, nil).Header)
	}
	parent := n.nodes[0].chain.GetTip()
	makeSealing := func(sealed protocol.ResultHeader, alter func(*simplex.Proposal)) *simplex.Proposal {
		p := makeProposal(parent)
		signature := chaintest.SignByThreshold(n.committee, n.identities, n.committee.Statements().EncodeSeal(sealed.ComputeID()))
		p.Block.Payload.Seal, p.SkippedResults = &protocol.Seal{Header: sealed, Signature: signature}, results[1:3]
		chainState := parent.ChainState.ApplySeal(sealed.Height)
		chainState.ResultPeaks, _ = n.committee.Accumulator().ComputeResultPeaks(&parent.ChainState, p.Block.Payload.Seal, p.SkippedResults)
		p.Block.Header.ChainState = chainState
		alter(p)
		return p
	}
	cloned := results[3]
	cloned.BlockID[0]++
	voiding, orphan := results[3], results[1]
	voiding.Voided.Set(0)
	orphan.Parent[0]++
	for _, test := range []struct {
		name, expectedError string
		proposal            *simplex.Proposal
	}{
		{"valid", "", makeSealing(results[3], func(*simplex.Proposal) {})},
		{"attested", "", makeSealing(results[3], func(p *simplex.Proposal) { p.Attachments = protocol.Attachments{IsAttested: true} })},
		{"no skipped results", "skipped results", makeSealing(results[3], func(p *simplex.Proposal) { p.SkippedResults = nil })},
		{"wrong peak", "ChainState", makeSealing(results[3], func(p *simplex.Proposal) { p.Block.Header.ChainState.ResultPeaks[0][0]++ })},
		{"no peaks", "ChainState", makeSealing(results[3], func(p *simplex.Proposal) { p.Block.Header.ChainState.ResultPeaks = nil })},
		{"seal of a clone", "not of block 3", makeSealing(cloned, func(*simplex.Proposal) {})},
		{"seal with a clone's void", "other voids", makeSealing(voiding, func(*simplex.Proposal) {})},
		{"seal with a clone's parent", "does not descend", makeSealing(orphan, func(p *simplex.Proposal) { p.SkippedResults = nil })},
	} {
		var errs []error
		n.nodes[0].orderer.VerifyBlock(nil, &test.proposal.Block, test.proposal.Attachments, func() {}, func(err error) { errs = append(errs, err) })
		require.True(t, n.RunUntil(func() bool { return len(errs) > 0 }, time.Second), test.name)
		if test.expectedError == "" {
			require.NoError(t, errs[0], test.name)
		} else {
			require.ErrorContains(t, errs[0], test.expectedError, test.name)
		}
	}
}

// Nothing is sealed in this network, as during an outage of the executors.
func TestEpochDoesNotEndWhileSealingIsFarBehind(t *testing.T) {
	t.Parallel()
	for decidedHeight, isEnded := range map[uint64]bool{3: true, protocol.MaxOmittedHeights + 1: false} {
		n := newNetwork(t, 1, networkOptions{size: makeSize(1), configure: func(p *protocol.Parameters) { p.RulesVersion = protocol.Rules6 }})
		leader := n.nodes[0]
		require.True(t, n.RunUntil(func() bool { return leader.chain.GetTip().Height >= decidedHeight }, time.Hour))
		leader.sealer.VoteToEndEpoch(protocol.Decision{Kind: protocol.EndEpoch, ChangeID: protocol.Hash{1}})
		require.True(t, n.RunUntil(func() bool { return leader.chain.GetTip().Height >= decidedHeight+10 }, progressTimeout))
		require.Equal(t, isEnded, leader.chain.GetTip().ChainState.EndHeight > 0, "decidedHeight=%d", decidedHeight)
		require.Equal(t, isEnded, len(leader.sealer.ListDecisions()) == 0, "a postponed decision stays in the pool")
		if isEnded {
			continue
		}
		parent := leader.chain.GetTip()
		proposal := makeProposal(parent)
		proposal.Block.Payload.Decisions = leader.sealer.ListDecisions()
		proposal.Block.Header.ChainState.EndHeight = parent.Height + 1
		var errs []error
		leader.orderer.VerifyBlock(nil, &proposal.Block, proposal.Attachments, func() {}, func(err error) { errs = append(errs, err) })
		require.True(t, n.RunUntil(func() bool { return len(errs) > 0 }, time.Second))
		require.ErrorContains(t, errs[0], "end of the epoch")
	}
}
