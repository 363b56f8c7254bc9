package outage

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

func (n *testNetwork) probeReady(ctx context.Context, id peer.ID) error {
	return n.monitors[id.String()].ProbeReady(ctx)
}

// No time passes between a change and the probe, so no periodic diagnosis has seen the change.
func TestPeerThatDoesNotServeIsAbsentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startSmallNetwork(t)
		time.Sleep(time.Minute)
		for role := range peer.Gateway {
			ids := n.committee.ListIDs(role)
			self, last := ids[len(ids)-1], ids[n.committee.GetFaultBound(role)-1]
			n.replaceAnswers(role, last.Index, nil)
			require.NoError(t, n.probeReady(t.Context(), self))
			for _, status := range []ServingStatus{{}, {HistorySources: []int{0}}, {Epoch: 1, IsServing: true}} {
				n.statuses.Store(last.String(), status)
				require.ErrorContains(t, n.probeReady(t.Context(), self), "because these are absent: ["+ids[0].String())
				require.NoError(t, n.probeReady(t.Context(), last))
			}
			n.statuses.Clear()
			require.NoError(t, n.probeReady(t.Context(), self))
			n.answers.Store(last.String(), nil)
			require.Error(t, n.probeReady(t.Context(), self))
			n.answers.Clear()
		}
	})
}

func TestDiagnosisNamesExecutorThatDoesNotServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startSmallNetwork(t)
		n.statuses.Store("executor-4", ServingStatus{})
		time.Sleep(time.Minute)
		require.Equal(t, []string{"executor-4"}, n.listAbsentNames("gateway-0"))
	})
}

// A hung node answers no query, but its heartbeats continue, so no Progress names it.
func TestDiagnosisNamesHungConsensusNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startSizedNetwork(t, peer.Verifier, 1, 4, 4)
		n.answers.Store("consensus-0", nil)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"consensus-0"}, n.listAbsentNames("gateway-0"))
		require.ErrorContains(t, n.checkReady("consensus-1"), "[consensus-0]")
		n.answers.Clear()
		time.Sleep(time.Minute)
		require.Empty(t, n.listAbsentNames("gateway-0"))
	})
}

func TestFaultyConsensusNodesNeitherHideNorInventAnAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, self := startSmallNetwork(t), peer.ID{Role: peer.Executor, Index: 9}
		const everyMember = `["/w==","/w==","/w==","/w=="]`
		n.replaceAnswers(peer.Consensus, 2, `{"absent":`+everyMember+`,"convicted":`+everyMember+`}`)
		time.Sleep(time.Minute)
		require.NoError(t, n.probeReady(t.Context(), self))
		require.NoError(t, n.checkReady(self.String()))

		n.replaceAnswers(peer.Consensus, 2, `{"absent":[null,null,null,null]}`)
		n.replaceAnswers(peer.Executor, 2, nil)
		n.chainState.Store(&protocol.ChainState{ConvictedExecutors: bitmap.New(2)})
		n.observed.Store(&Absences{peer.Executor: bitmap.New(0, 1, 2)})
		time.Sleep(time.Minute)
		for range 50 {
			require.ErrorContains(t, n.probeReady(t.Context(), self), "[executor-0 executor-1 executor-2]")
			require.ErrorContains(t, n.checkReady(self.String()), "[executor-0 executor-1 executor-2]")
			time.Sleep(minCheckInterval)
		}
	})
}

func TestNoMemberIsReadyWhileTheEpochEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startSmallNetwork(t)
		time.Sleep(time.Minute)
		setEnding := func(nodeCount int) {
			for _, id := range n.committee.ListIDs(peer.Consensus) {
				n.monitors[id.String()].SetEnding(n.committee, id.Index < nodeCount)
			}
		}
		for role := range peer.Gateway {
			self := peer.ID{Role: role, Index: 6}
			setEnding(3)
			require.ErrorContains(t, n.probeReady(t.Context(), self), "epoch 0 is ending")
			require.NoError(t, n.probeReady(t.Context(), peer.ID{Role: peer.Gateway}))
			setEnding(2)
			require.NoError(t, n.probeReady(t.Context(), self), "f nodes may be faulty")
			n.answers.Store("consensus-5", `{"epoch":1}`)
			require.ErrorContains(t, n.probeReady(t.Context(), self), "epoch 0 is ending")
			n.answers.Clear()
		}
	})
}

func TestVerifierSeesAbsencesDuringAnOrderingStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, self := startSmallNetwork(t), peer.ID{Role: peer.Verifier, Index: 6}
		n.replaceAnswers(peer.Consensus, 7, nil)
		time.Sleep(time.Minute)
		require.ErrorContains(t, n.probeReady(t.Context(), self), "epoch 0 may be ending: 0 consensus nodes have answered")
		n.replaceAnswers(peer.Verifier, 2, nil)
		require.ErrorContains(t, n.probeReady(t.Context(), self), "[verifier-0 verifier-1]")
	})
}

func TestProbeCountsOnlyForAMemberOfTheCurrentEpoch(t *testing.T) {
	nodeKey := makeNodeKey(peer.ID{Role: peer.Collector})
	var current atomic.Pointer[protocol.Committee]
	current.Store(&protocol.Committee{Clusters: make([][]int, 1), Genesis: protocol.Genesis{Collectors: make([]protocol.Member, 2)}})
	monitor := NewMonitor(Config{
		Role: peer.Collector, NodeKey: nodeKey, GetCommittee: current.Load,
		QueryServing: func(context.Context, *protocol.Member) ([]byte, error) {
			current.Store(&protocol.Committee{Epoch: 1})
			return []byte(`{"serving":true}`), nil
		},
	}, current.Load())
	require.ErrorContains(t, monitor.ProbeReady(t.Context()), "not a member in epoch 0")
	current.Load().Collectors[0].NodeKey = nodeKey
	require.ErrorContains(t, monitor.ProbeReady(t.Context()), "epoch 0 has just ended")
}

func TestCallerDoesNotShareAnEarlierProbe(t *testing.T) {
	var shared sharedProbe
	var earlierCall sync.WaitGroup
	hasStarted, errLater := make(chan struct{}), errors.New("result of the later probe")
	laterResult := make(chan error)
	earlierCall.Go(func() {
		_ = shared.runProbe(func() error {
			close(hasStarted)
			time.Sleep(50 * time.Millisecond)
			return nil
		})
	})
	<-hasStarted
	go func() { laterResult <- shared.runProbe(func() error { return errLater }) }()
	require.ErrorIs(t, <-laterResult, errLater)
	earlierCall.Wait()
}

func TestNoMemberIsReadyAfterTheVotersStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startSmallNetwork(t)
		time.Sleep(time.Minute)
		for role := range peer.Gateway {
			self := peer.ID{Role: role, Index: 6}
			for _, id := range n.committee.ListIDs(peer.Consensus)[:n.committee.GetQuorum()] {
				n.monitors[id.String()].SetEnding(n.committee, true)
			}
			for stoppedCount := range n.committee.GetQuorum() + 1 {
				n.replaceAnswers(peer.Consensus, stoppedCount, nil)
				require.Error(t, n.probeReady(t.Context(), self), "%s with %d stopped voters", self, stoppedCount)
			}
			n.answers.Clear()
			for _, id := range n.committee.ListIDs(peer.Consensus) {
				n.monitors[id.String()].SetEnding(n.committee, false)
			}
			if role != peer.Consensus {
				n.replaceAnswers(peer.Consensus, n.committee.GetFaultBound(peer.Consensus), nil)
			}
			require.NoError(t, n.probeReady(t.Context(), self))
			n.answers.Clear()
		}
	})
}
