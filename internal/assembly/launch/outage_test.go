package launch

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/runtime/node"
)

// blockedEnv runs no posted function.
type blockedEnv struct{ node.Env }

func (blockedEnv) Post(func()) {}

func TestAnswersToPeersFollowTheEventLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reason error
		committee := &protocol.Committee{Epoch: 2, Clusters: make([][]int, 1)}
		queries := &queryService{key: make(ed25519.PrivateKey, ed25519.PrivateKeySize), running: &atomic.Pointer[runningNode]{}}
		queries.committee.Store(committee)
		n := &runningNode{env: inlineEnv{}, role: roles.Running{CheckReady: func() error { return reason }}}
		n.outages = newOutageMonitor(peer.Executor, committee, queries, slog.New(slog.DiscardHandler))
		queries.running.Store(n)
		sendQuery := func(request string) string {
			return string(queries.answerQuery(peer.ID{Role: peer.Consensus}, []byte(request)))
		}
		require.JSONEq(t, `{"epoch":2}`, sendQuery(`{"stalls":true}`))
		require.JSONEq(t, `{"epoch":2,"serving":true}`, sendQuery(`{"serving":true}`))
		require.Empty(t, queries.answerQuery(peer.ID{Role: peer.Gateway}, []byte(`{"serving":true}`)))

		reason = &replica.BackfillError{Silent: []peer.ID{{Role: peer.Executor, Index: 3}}}
		require.JSONEq(t, `{"epoch":2,"serving":false,"history_sources":[3]}`, sendQuery(`{"serving":true}`))

		reason, n.agent = health.MarkError(health.Abstaining, errors.New("the clock is slow")), &membership.Agent{}
		require.JSONEq(t, `{"epoch":2,"serving":false,"abstaining":true}`, sendQuery(`{"serving":true}`))
		reason = health.MarkError(health.Stale, errors.New("the tip is old"))
		require.JSONEq(t, `{"epoch":2,"serving":false}`, sendQuery(`{"serving":true}`))

		reason = nil
		for _, n.env = range []node.Env{blockedEnv{}, hungDiskEnv{}} {
			for _, n.agent = range []*membership.Agent{nil, {}} {
				require.Empty(t, sendQuery(`{"stalls":true}`))
				require.Empty(t, sendQuery(`{"serving":true}`))
			}
		}
	})
}

func TestGatewayWithAPartialIndexServesButIsNotReady(t *testing.T) {
	reason := replica.ErrIndexPartial
	n := &runningNode{env: inlineEnv{}, role: roles.Running{CheckReady: func() error { return reason }}}
	require.NoError(t, n.checkServing(t.Context()))
	require.ErrorIs(t, n.checkReady(t.Context()), reason)
	require.ErrorIs(t, n.refreshAndCheckReady(t.Context()), reason)
	reason = replica.ErrFewCopies
	require.NoError(t, n.checkServing(t.Context()))
	require.ErrorIs(t, n.refreshAndCheckReady(t.Context()), reason)
	reason = replica.ErrIndexLagging
	require.ErrorIs(t, n.checkServing(t.Context()), reason)
}

func TestNodeThatTracesOldHeightsServesButIsNotReady(t *testing.T) {
	n := &runningNode{env: inlineEnv{}, role: roles.Running{CheckReady: func() error { return replica.ErrTracing }}}
	require.NoError(t, n.checkServing(t.Context()))
	require.ErrorIs(t, n.refreshAndCheckReady(t.Context()), replica.ErrTracing)
}

func TestConsensusNodeSendsNoReportBeforeItHasLoadedItsVote(t *testing.T) {
	committee := &protocol.Committee{Clusters: make([][]int, 1)}
	queries := &queryService{key: make(ed25519.PrivateKey, ed25519.PrivateKeySize)}
	queries.committee.Store(committee)
	n := &runningNode{env: inlineEnv{}, outages: newOutageMonitor(peer.Consensus, committee, queries, slog.New(slog.DiscardHandler))}
	require.NotEmpty(t, n.encodeStallReport())
	n.agent = &membership.Agent{}
	require.Empty(t, n.encodeStallReport())
}
