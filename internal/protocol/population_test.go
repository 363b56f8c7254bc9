package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/wire/bitmap"
)

// makeSamplingCommittee returns a committee whose roles both tolerate 3 faulty nodes.
func makeSamplingCommittee(rules RulesVersion) *Committee {
	c := &Committee{}
	c.Verifiers, c.Executors, c.Parameters.RulesVersion = make([]Member, 10), make([]Member, 10), rules
	return c
}

func TestConvictionExcludesInItsOwnBlockAndFreesItsDemotion(t *testing.T) {
	c := makeSamplingCommittee(Rules6)
	header := &BlockHeader{ChainState: ChainState{Demoted: bitmap.New(1, 2, 3)}}
	appendBlock := func(payload *Payload, expectedDemoted, expectedExcluded bitmap.Bitmap) {
		t.Helper()
		chainState, err := c.Chain().ComputeChainState(header, payload)
		require.NoError(t, err)
		header = &BlockHeader{Height: header.Height + 1, ChainState: chainState}
		require.NoError(t, c.Chain().CheckBlockBounds(&Block{Header: *header}))
		population := c.Sampling().DecodePopulation(NewResult(&ResultHeader{}, header, nil, nil).Header.Demoted)
		require.Equal(t, []bitmap.Bitmap{expectedDemoted, expectedExcluded}, []bitmap.Bitmap{population.Demoted, population.Excluded})
	}
	convict := func(verifiers ...int) *Payload {
		payload := &Payload{}
		for _, verifier := range verifiers {
			payload.Decisions = append(payload.Decisions, CertifiedDecision{Decision: Decision{Kind: ConvictWrongApproval, Index: verifier}})
		}
		return payload
	}
	reportFailed := func(verifiers ...int) *Payload {
		payload := &Payload{}
		for executor := range c.Chain().GetDemotionQuorum() {
			payload.DemotionReports = append(payload.DemotionReports, DemotionReport{Flagged: bitmap.New(verifiers...), Signer: NodeSignature{Index: executor}})
		}
		return payload
	}
	appendBlock(convict(3, 9), bitmap.New(1, 2, 3, 9), bitmap.New(3, 9))
	appendBlock(reportFailed(0, 1, 2, 3, 4), bitmap.New(0, 1, 2, 3, 9), bitmap.New(3, 9))
	appendBlock(convict(8), bitmap.New(0, 1, 2, 3, 8, 9), bitmap.New(3, 8, 9))
	// More than f convictions end all exclusions.
	appendBlock(convict(7), bitmap.New(0, 1, 2), nil)
	appendBlock(reportFailed(0), bitmap.New(3, 7, 8), nil)
}

func TestEarlierRulesExcludeNobody(t *testing.T) {
	c := makeSamplingCommittee(Rules5)
	parent := &BlockHeader{ChainState: ChainState{Demoted: bitmap.New(1), ConvictedVerifiers: bitmap.New(1, 2)}}
	chainState, err := c.Chain().ComputeChainState(parent, &Payload{})
	require.NoError(t, err)
	require.Equal(t, bitmap.New(1), chainState.Demoted)
	require.ErrorIs(t, c.Sampling().checkDemoted(bitmap.New(1, 11)), ErrInvalid)
}

func TestMalformedDemotedFieldIsRejected(t *testing.T) {
	rules := makeSamplingCommittee(Rules6).Sampling()
	require.NoError(t, rules.checkDemoted(bitmap.New(0, 1, 2, 3, 4, 5, 13, 14, 15)))
	for name, indexes := range map[string][]int{
		"over f demoted":        {0, 1, 2, 3, 4, 14},
		"over f excluded":       {0, 1, 2, 3, 10, 11, 12, 13},
		"excluded, not demoted": {0, 11},
		"beyond both sets":      {0, 10, 20},
	} {
		encoded := bitmap.New(indexes...)
		require.ErrorIs(t, rules.checkDemoted(encoded), ErrInvalid, name)
		require.LessOrEqual(t, rules.DecodePopulation(encoded).CountExcluded(), 1, name)
	}
}
