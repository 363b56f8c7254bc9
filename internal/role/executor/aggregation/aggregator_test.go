package aggregation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestWindowCountsOnlyResultsThatNeedApprovals(t *testing.T) {
	a := &Aggregator{}
	for index := range 3 * windowSize {
		a.aggregations = append(a.aggregations, &aggregation{tally: &tally{openCount: index % 2}, isClosed: index == 1})
		require.Len(t, a.listWindow(), min(index+1, 2*windowSize+2))
	}
}

func TestVerifierThatIsEjectedAtTheDrawIsReplaced(t *testing.T) {
	env := simulation.NewWorld(1, simulation.Options{}).AddNode(peer.ID{Role: peer.Executor}, nil).Env()
	a := Start(env, Config{Committee: newTestCommittee(t)})
	assignment := sampling.NewAssignment([32]byte{1}, sampling.Population{VerifierCount: verifierCount}, 30, sampling.UnionBound)
	for _, isEjected := range []bool{false, true} {
		if isEjected {
			a.roster.eject(env.Now(), assignment.GetVerifier(0, 0))
		}
		a.assessment = a.roster.assess(env.Now(), &protocol.ChainState{})
		isHedged := false
		a.AddResult(&DrawnResult{
			Assignment: assignment, Tickets: make([]protocol.ChunkTicket, 1),
			Suppliers: a.ChooseSuppliers(scheduling.Offers{}, nil), PushChunk: func(int, []peer.ID) { isHedged = true },
		})
		require.Equal(t, isEjected, isHedged)
	}
}
