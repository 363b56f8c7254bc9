package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func makeSizedCommittee(consensusCount, executorCount int) *Committee {
	return &Committee{Genesis: Genesis{
		Consensus: make([]Member, consensusCount), Executors: make([]Member, executorCount), Parameters: Parameters{RulesVersion: Rules6},
	}}
}

// The figures are those of the proof in package safety.
func TestFailedDrawsStayBelowOneInAMillion(t *testing.T) {
	countDraws := func(c *Committee) int {
		honestShareCount := 2*c.GetQuorum() - len(c.Consensus)
		return MaxSpentDraws + len(c.Executors)*MaxDrawnHeights*c.GetQuorum()/(c.GetResultQuorum()*honestShareCount)
	}
	for size, expected := range map[[2]int]int{{64, 10}: 1000, {7, 4}: 901, {4, 4}: 880} {
		c := makeSizedCommittee(size[0], size[1])
		require.Equal(t, 3, c.Chain().CountDrawsPerInput(), "%v", size)
		require.Equal(t, expected, countDraws(c), "%v", size)
	}
	for consensusCount := 1; consensusCount <= 400; consensusCount++ {
		for executorCount := 1; executorCount <= 40; executorCount++ {
			c := makeSizedCommittee(consensusCount, executorCount)
			require.LessOrEqual(t, c.Chain().CountDrawsPerInput(), 5)
			require.Less(t, float64(countDraws(c))/(1<<30), 1e-6)
		}
	}
}

func TestDrawBudgetIsChargedSettledAndRenewed(t *testing.T) {
	c, parent := makeSizedCommittee(64, 10), BlockHeader{Height: 99}
	addBlock := func(decisions ...Decision) error {
		var payload Payload
		for _, decision := range decisions {
			payload.Decisions = append(payload.Decisions, CertifiedDecision{Decision: decision})
		}
		chainState, err := c.Chain().ComputeChainState(&parent, &payload)
		if err == nil {
			parent = BlockHeader{Height: parent.Height + 1, ChainState: chainState}
		}
		return err
	}
	requireSpent := func(expected int, decisions ...Decision) {
		t.Helper()
		require.NoError(t, addBlock(decisions...))
		require.Equal(t, expected, parent.ChainState.Draws.SpentCount)
	}
	requireSpent(30, Decision{Kind: VoidBatch, Height: 95}, Decision{Kind: VoidBatch, Height: 90}, Decision{Kind: VoidBatch, Height: 92})
	requireSpent(12, Decision{Kind: SettleDraws, Height: 100, Index: 4})
	require.ErrorIs(t, addBlock(Decision{Kind: SettleDraws, Height: 100, Index: 8}), ErrInvalid)
	for index := range 3 {
		requireSpent(12+192*(index+1), Decision{Kind: VoidBatch, Height: 1, Index: index})
	}
	refused := Decision{Kind: VoidBatch, Height: 1, Index: 3}
	require.ErrorIs(t, addBlock(refused), ErrInvalid)
	for range chargeLifetime {
		requireSpent(588)
	}
	require.Empty(t, parent.ChainState.Draws.Charges)
	require.ErrorIs(t, addBlock(Decision{Kind: RenewDraws, Index: 2}), ErrInvalid)
	requireSpent(192, Decision{Kind: RenewDraws, Index: 1}, refused)
	require.ErrorIs(t, addBlock(Decision{Kind: RenewDraws, Index: 1}), ErrInvalid, "a repeated renewal")
}
