package node_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

type blamingEnv struct {
	node.Env
	registry *prometheus.Registry
	log      bytes.Buffer
	now      time.Time
}

func (e *blamingEnv) Now() time.Time                 { return e.now }
func (e *blamingEnv) Metrics() prometheus.Registerer { return e.registry }
func (e *blamingEnv) Logger() *slog.Logger           { return slog.New(slog.NewTextHandler(&e.log, nil)) }

func TestBlameIsCountedByPeerWithBoundedSeriesAndLog(t *testing.T) {
	env := &blamingEnv{registry: prometheus.NewRegistry()}
	for _, index := range []int{3, 5, 3} {
		node.BlamePeer(env, peer.ID{Role: peer.Verifier, Index: index}, "invalid approval")
	}
	for _, id := range peer.ListIDs(peer.Gateway, 1000) {
		node.BlamePeer(env, id, "invalid request")
	}
	require.NoError(t, testutil.GatherAndCompare(env.registry, strings.NewReader(`
# HELP remint_peer_faults_total Invalid messages, which no honest node sends, by sender.
# TYPE remint_peer_faults_total counter
remint_peer_faults_total{peer="gateway"} 1000
remint_peer_faults_total{peer="verifier-3"} 2
remint_peer_faults_total{peer="verifier-5"} 1
`)))
	if lineCount := strings.Count(env.log.String(), node.BlameMessage); lineCount != 13 {
		t.Errorf("%d log lines, expected 3 for the verifiers and 10 for the gateways", lineCount)
	}
}

func TestBanEndsAfterItsDuration(t *testing.T) {
	env, ids := &blamingEnv{registry: prometheus.NewRegistry(), now: time.Now()}, peer.ListIDs(peer.Consensus, 4)
	var bans node.BanList
	bans.BanPeer(env, ids[0], node.PermanentBan, "invalid vote")
	bans.BanPeer(env, ids[1], node.TemporaryBan, "invalid block")
	for _, id := range ids[:3] {
		bans.BanWithoutBlame(env, id, time.Second) // It must not shorten the earlier bans.
	}
	if count := testutil.CollectAndCount(env.registry); count != 2 {
		t.Errorf("%d peers were blamed, expected 2", count)
	}
	startTime := env.now
	for step, elapsed := range []time.Duration{0, time.Second, node.TemporaryBan} {
		env.now = startTime.Add(elapsed)
		for _, id := range ids {
			if expected := id.Index < 3-step; bans.IsBanned(env, id) != expected {
				t.Errorf("after %s: IsBanned(%s)=%t, expected %t", elapsed, id, !expected, expected)
			}
		}
	}
}
