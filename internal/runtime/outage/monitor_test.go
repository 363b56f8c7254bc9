package outage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/wire/bitmap"
)

// settleDuration exceeds two checks of the slowest role.
const settleDuration = 150 * time.Second

// testNetwork runs the monitors of a network of the reference size, except for its verifiers, on virtual time.
type testNetwork struct {
	committee  *protocol.Committee
	monitors   map[string]*Monitor
	queryCount atomic.Int64
	// answers maps a node's name to the bytes that replace its report. Nil makes it unreachable.
	answers sync.Map
	// statuses maps a node's name to its ServingStatus. Any other reachable node serves.
	statuses sync.Map

	// observed, if not nil, is the Absent of each Progress.
	observed atomic.Pointer[Absences]
	// chainState, if not nil, is that of each Progress.
	chainState atomic.Pointer[protocol.ChainState]

	isOrderingStopped, isSealingStopped, isIdle, isAbstaining atomic.Bool
	awaitedRole                                               peer.Role
}

func makeNodeKey(id peer.ID) (key eddsa.PublicKey) {
	copy(key[:], id.String())
	return key
}

func startTestNetwork(t *testing.T, awaitedRole peer.Role, verifierCount int) *testNetwork {
	return startSizedNetwork(t, awaitedRole, 40, 64, verifierCount)
}

// startSmallNetwork has f=3 among its executors, and f=2 in the other roles.
func startSmallNetwork(t *testing.T) *testNetwork {
	return startSizedNetwork(t, peer.Verifier, 1, 7, 7)
}

func startSizedNetwork(t *testing.T, awaitedRole peer.Role, clusterCount, consensusCount, verifierCount int) *testNetwork {
	n := &testNetwork{
		committee: &protocol.Committee{Clusters: make([][]int, clusterCount)}, monitors: map[string]*Monitor{}, awaitedRole: awaitedRole,
	}
	ids := []peer.ID{{Role: peer.Gateway}}
	makeMembers := func(role peer.Role, count int) (members []protocol.Member) {
		for _, id := range peer.ListIDs(role, count) {
			ids = append(ids, id)
			members = append(members, protocol.Member{Address: id.String(), NodeKey: makeNodeKey(id)})
		}
		return members
	}
	n.committee.Genesis = protocol.Genesis{
		Collectors: makeMembers(peer.Collector, 7*clusterCount), Consensus: makeMembers(peer.Consensus, consensusCount),
		Executors: makeMembers(peer.Executor, 10), Verifiers: makeMembers(peer.Verifier, verifierCount),
	}
	for index := range n.committee.Collectors {
		n.committee.Clusters[index/7] = append(n.committee.Clusters[index/7], index)
	}
	for _, id := range ids {
		n.monitors[id.String()] = NewMonitor(Config{
			Role: id.Role, NodeKey: makeNodeKey(id), Logger: slog.New(slog.DiscardHandler),
			Query: n.answerQuery, QueryServing: n.answerServingQuery,
			GetCommittee: func() *protocol.Committee { return n.committee },
			GetProgress:  func(context.Context) *Progress { return n.getProgress(id.Role) },
		}, n.committee)
	}
	for _, monitor := range n.monitors {
		go monitor.Run(t.Context())
		// Concurrent timers without a delay crash the race detector, because a bubble's timers share one context.
		synctest.Wait()
	}
	return n
}

func (n *testNetwork) answerQuery(_ context.Context, member *protocol.Member) ([]byte, error) {
	n.queryCount.Add(1)
	if answer, isReplaced := n.answers.Load(member.Address); !isReplaced {
		return n.monitors[member.Address].GetEncodedReport(), nil
	} else if answer != nil {
		return []byte(answer.(string)), nil
	}
	return nil, errors.New("connection refused")
}

func (n *testNetwork) answerServingQuery(ctx context.Context, member *protocol.Member) ([]byte, error) {
	if _, err := n.answerQuery(ctx, member); err != nil {
		return nil, err
	}
	if status, isReplaced := n.statuses.Load(member.Address); isReplaced {
		return json.Marshal(status)
	}
	return []byte(`{"serving":true}`), nil
}

func (n *testNetwork) getProgress(role peer.Role) *Progress {
	if role != peer.Consensus {
		return nil
	}
	getCounter := func(isStopped *atomic.Bool, stoppedValue uint64) uint64 {
		if isStopped.Load() {
			return stoppedValue
		}
		return uint64(time.Now().UnixMilli())
	}
	level := health.Ready
	if n.isAbstaining.Load() {
		level = health.Abstaining
	}
	return &Progress{
		Tip: protocol.BlockHeader{
			Height: getCounter(&n.isOrderingStopped, 2), OrderedTransactions: getCounter(&n.isIdle, 0),
			ChainState: *cmp.Or(n.chainState.Load(), &protocol.ChainState{}),
		},
		SealedHeight: getCounter(&n.isSealingStopped, 1), AwaitedRole: n.awaitedRole,
		Absent: *cmp.Or(n.observed.Load(), &Absences{}), Health: level,
	}
}

func (n *testNetwork) replaceAnswers(role peer.Role, count int, answer any) {
	for _, id := range peer.ListIDs(role, count) {
		n.answers.Store(id.String(), answer)
	}
}

func (n *testNetwork) measureQueryRate() float64 {
	n.queryCount.Store(0)
	time.Sleep(settleDuration)
	return float64(n.queryCount.Load()) / settleDuration.Seconds()
}

func (n *testNetwork) listMessages(name string) (messages []string) {
	for _, stall := range n.monitors[name].published.Load().stalls {
		messages = append(messages, stall.Message)
	}
	return messages
}

func TestHealthyNetworkSendsFewQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Verifier, 546)
		loadedRate := n.measureQueryRate()
		n.isIdle.Store(true)
		idleRate := n.measureQueryRate()
		t.Logf("queries per second: %.0f under load, %.0f when idle", loadedRate, idleRate)
		const probeRate = float64(maxProbeCount * time.Second / checkIntervalPerMember)
		require.Less(t, loadedRate, probeRate+25)
		require.Less(t, idleRate, probeRate+200)
	})
}

func TestFaultyConsensusNodesNeitherInventNorHideAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Executor, 7)
		const falseFinding = `{"stage":"execution","role":"executor","missing":[-1,9,9,10]}`
		n.replaceAnswers(peer.Consensus, 21, `{"findings":[`+falseFinding+`,`+falseFinding+`]}`)
		time.Sleep(settleDuration)
		for name := range n.monitors {
			require.Empty(t, n.listMessages(name), name)
		}
		n.replaceAnswers(peer.Executor, 7, nil)
		n.isSealingStopped.Store(true)
		expected := []string{"execution is stalled: 7 of 10 executor nodes are missing"}
		time.Sleep(time.Minute)
		require.Equal(t, expected, n.listMessages("gateway-0"))
		n.replaceAnswers(peer.Consensus, 21, "{}")
		time.Sleep(time.Minute)
		require.Equal(t, expected, n.listMessages("gateway-0"))
	})
}

func TestFullWindowIsNotAnOrderingStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Verifier, 7)
		n.replaceAnswers(peer.Verifier, 5, nil)
		n.isOrderingStopped.Store(true)
		n.isSealingStopped.Store(true)
		n.isIdle.Store(true)
		time.Sleep(time.Minute)
		for name, monitor := range n.monitors {
			require.Equal(t, []string{"verification is stalled: 5 of 7 verifier nodes are missing"}, n.listMessages(name), name)
			require.Equal(t, monitor.config.Role == peer.Verifier, monitor.CheckReady() != nil, name)
		}
	})
}

func TestCollectionStallsWithTheLastCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Verifier, 7)
		n.isIdle.Store(true)
		n.replaceAnswers(peer.Collector, 276, nil)
		time.Sleep(time.Minute)
		require.Empty(t, n.listMessages("gateway-0"))
		n.replaceAnswers(peer.Collector, 277, nil)
		time.Sleep(30 * time.Second)
		require.Equal(t, []string{"collection is stalled: 277 of 280 collector nodes are missing"}, n.listMessages("gateway-0"))
		n.answers.Clear()
		time.Sleep(30 * time.Second)
		require.Empty(t, n.listMessages("gateway-0"))
	})
}

func (n *testNetwork) listAbsentNames(name string) (names []string) {
	for _, node := range n.monitors[name].published.Load().absentNodes {
		names = append(names, node.Node)
	}
	return names
}

// checkReady returns the readiness by the periodic diagnosis.
func (n *testNetwork) checkReady(name string) error { return n.monitors[name].CheckReady() }

func TestReadinessFailsAtTheFaultBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Verifier, 7)
		n.observed.Store(&Absences{peer.Executor: bitmap.New(0, 1)})
		time.Sleep(15 * time.Second)
		require.NoError(t, n.checkReady("executor-9"))

		n.observed.Store(&Absences{peer.Executor: bitmap.New(0, 1, 2)})
		time.Sleep(15 * time.Second)
		require.ErrorContains(t, n.checkReady("executor-9"),
			"f=3, because these are absent: [executor-0 executor-1 executor-2]")
		for _, name := range []string{"executor-2", "consensus-0", "verifier-0", "gateway-0"} {
			require.NoError(t, n.checkReady(name), name)
		}

		n.observed.Store(nil)
		n.replaceAnswers(peer.Verifier, 2, nil)
		time.Sleep(settleDuration)
		require.NoError(t, n.checkReady("executor-9"))
		require.ErrorContains(t, n.checkReady("verifier-6"), "[verifier-0 verifier-1]")
		require.Equal(t, []string{"verifier-0", "verifier-1"}, n.listAbsentNames("gateway-0"))
		require.Empty(t, n.listMessages("gateway-0"))

		n.answers.Clear()
		n.replaceAnswers(peer.Consensus, 21, `{"absent":["/w==","/w==","/w==","/w=="]}`)
		time.Sleep(20 * time.Second)
		require.Empty(t, n.listAbsentNames("gateway-0"))
	})
}

func TestOrderingStallEndsTheReportOfAbsences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Verifier, 7)
		n.observed.Store(&Absences{peer.Executor: bitmap.New(0)})
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{"executor-0"}, n.listAbsentNames("gateway-0"))
		n.replaceAnswers(peer.Consensus, 64, nil)
		time.Sleep(15 * time.Second)
		require.Empty(t, n.listAbsentNames("gateway-0"))
		require.Equal(t, []string{"ordering is stalled: 64 of 64 consensus nodes are missing"},
			n.listMessages("gateway-0"))
	})
}

// The node has shared the draw, so it awaits verifiers, but too few others share it.
func TestSealingWithoutAVotingQuorumAwaitsConsensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Verifier, 7)
		n.replaceAnswers(peer.Consensus, 21, nil)
		n.observed.Store(&Absences{peer.Consensus: bitmap.New(63)})
		n.isSealingStopped.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"sealing is stalled: 22 of 64 consensus nodes are missing"},
			n.listMessages("gateway-0"))
	})
}

// The executors stopped after they had signed a result, so its verifiers get no chunks.
func TestStoppedExecutorsAreNoStallOfVerification(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		n := startTestNetwork(t, peer.Verifier, 7)
		n.replaceAnswers(peer.Executor, 10, nil)
		n.isSealingStopped.Store(true)
		time.Sleep(time.Minute)
		if messages := n.listMessages("gateway-0"); len(messages) == 0 || !strings.Contains(messages[0], "executor nodes are missing") {
			err = fmt.Errorf("messages=%q, expected the missing executors first", messages)
		}
	})
	knownissue.ExpectFailure(t, err)
}

func TestAbstainingConsensusNodesDoNotBlameTheExecutors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startSizedNetwork(t, peer.Executor, 1, 4, 4)
		n.isAbstaining.Store(true)
		n.isSealingStopped.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"sealing is stalled, although all 4 consensus nodes answer: read their /readyz and logs"},
			n.listMessages("gateway-0"))
	})
}

func TestNodeThatFetchesSealsReportsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startSizedNetwork(t, peer.Executor, 1, 4, 4)
		n.isSealingStopped.Store(true)
		for sealedHeight := range uint64(60) {
			n.chainState.Store(&protocol.ChainState{SealedHeight: sealedHeight})
			time.Sleep(time.Second)
			require.Empty(t, n.listMessages("consensus-0"))
		}
	})
}

func FuzzReport(f *testing.F) {
	f.Add([]byte(`{"absent":[null,"/w==",null,null]}`))
	f.Add([]byte(`{"findings":[{"stage":"ordering","role":"consensus","missing":[-1,3,3,4]}]}`))
	committee := &protocol.Committee{Genesis: protocol.Genesis{Consensus: make([]protocol.Member, 4)}}
	f.Fuzz(func(t *testing.T, data []byte) {
		p := prober{committee: committee, query: func(context.Context, *protocol.Member) ([]byte, error) { return data, nil }}
		convicted, _, _ := p.pollChainState(t.Context())
		findings, seals := p.pollConsensus(t.Context())
		polled := report{Findings: findings, OutsideSeals: seals, Absent: p.pollAbsences(t.Context()), Convicted: convicted}
		for _, stall := range newSnapshot(committee, polled).stalls {
			require.LessOrEqual(t, len(stall.Missing), stall.NodeCount)
		}
	})
}
