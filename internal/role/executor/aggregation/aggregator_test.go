package aggregation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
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
	assignment := sampling.NewAssignment([32]byte{1}, verifierCount, nil, 30)
	for _, isEjected := range []bool{false, true} {
		if isEjected {
			a.roster.eject(env.Now(), assignment.GetVerifier(0, 0))
		}
		a.assessVerifiers(env.Now(), nil, nil)
		isHedged := false
		a.AddResult(&DrawnResult{
			Assignment: assignment, Tickets: make([]protocol.ChunkTicket, 1),
			Suppliers: a.ChooseSuppliers(nil), PushChunk: func(int, []peer.ID) { isHedged = true },
		})
		require.Equal(t, isEjected, isHedged)
	}
}

func TestBackloggedVerifierIsReplacedOnlyWithIdleCores(t *testing.T) {
	for busyPercent, expected := range map[uint8]bitmap.Bitmap{10: bitmap.New(0, 1), 70: bitmap.New(1)} {
		a, now := &Aggregator{roster: newTestRoster(t), interval: 200 * time.Millisecond}, afterMs(10_000)
		a.roster.reportFrom(now, 0, protocol.VerifierReport{BusyPercent: busyPercent, BacklogMs: 500})
		a.roster.records[0].approvedAt = now // Verifier 1 has approved nothing.
		a.assessVerifiers(now, nil, []int{0, 1})
		require.Equal(t, expected, a.replaced)
	}
}

func TestBacklogDelaysAMissOnlyIfEjectionsWouldOverloadTheOthers(t *testing.T) {
	for _, test := range []struct {
		busyPercent uint8
		checkMs     uint16
		lateCount   int
		isAccepted  bool
	}{{10, 20, 31, false}, {70, 20, 2, false}, {70, 20, 31, true}, {85, 20, 1, true}, {25, 100, 1, true}} {
		a, now := &Aggregator{roster: newTestRoster(t), interval: 200 * time.Millisecond}, afterMs(10_000)
		a.roster.reportFrom(now, 0, protocol.VerifierReport{BusyPercent: test.busyPercent, CheckMs: test.checkMs, BacklogMs: 500})
		var late []int
		for index := range 4 * test.lateCount { // Each verifier has four late checks.
			late = append(late, index/4)
		}
		a.assessVerifiers(now, nil, late)
		require.Equal(t, test.isAccepted, a.getAcceptedBacklog(0) > 0, "%+v", test)
	}
}
