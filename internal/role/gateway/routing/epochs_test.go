package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// recordingEnv is that of a later epoch, in which the test plays the collectors. It sends nothing.
type recordingEnv struct {
	node.Env
	// requestCounts holds the number of requests with transactions, by collector index.
	requestCounts map[int]int
}

func (*recordingEnv) Register(node.Route)            {}
func (*recordingEnv) GetLink(peer.ID) node.Link      { return node.Link{Up: true, RoundTrip: time.Second} }
func (*recordingEnv) Metrics() prometheus.Registerer { return prometheus.NewRegistry() }

func (e *recordingEnv) Send(message node.Message, recipients ...peer.ID) {
	if request, isRequest := message.(*protocol.SubmitRequest); isRequest && len(request.Transactions) > 0 {
		e.requestCounts[recipients[0].Index]++
	}
}

// enterEpoch returns the successor of the first router, in an epoch whose collector i had the index previousIndexes[i].
func (n *network) enterEpoch(previousIndexes []int) (*Router, *recordingEnv) {
	committee := *n.committee
	committee.Collectors = nil
	for index, previousIndex := range previousIndexes {
		member := n.committee.Collectors[previousIndex]
		member.Cluster = index / clusterSize
		committee.Collectors = append(committee.Collectors, member)
	}
	env := &recordingEnv{Env: n.gateways[0].Env(), requestCounts: map[int]int{}}
	return n.routers[0].EnterEpoch(env, &committee), env
}

func listCandidateKeys(r *Router) (keys []eddsa.PublicKey) {
	for _, a := range r.pool.candidates {
		keys = append(keys, r.pool.committee.Collectors[a.id.Index].NodeKey)
	}
	return keys
}

func TestAuthorsAndHoldOutlastTheEpoch(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.routers[0].claims.hold.duration = regionDelay
	next, _ := n.enterEpoch(n.world.Random().Perm(len(n.collectors)))
	require.Equal(t, listCandidateKeys(n.routers[0]), listCandidateKeys(next))
	require.Equal(t, regionDelay, next.claims.hold.duration)
}

func TestEjectedAndMovedAuthorsDoNotOutlastTheEpoch(t *testing.T) {
	n := newNetwork(t, 1, nil)
	pool := n.routers[0].pool
	keys, ejected, moved := listCandidateKeys(n.routers[0]), pool.candidates[0], pool.candidates[1]
	pool.ejectAuthor(ejected)
	previous := *n.committee
	previous.Collectors = slices.Clone(previous.Collectors)
	previous.Collectors[moved.id.Index].Address, pool.committee = "previous:9000", &previous
	next, _ := n.enterEpoch(n.world.Random().Perm(len(n.collectors)))
	require.Equal(t, keys[2:nearAuthorCount], listCandidateKeys(next)[:nearAuthorCount-2])
}

func TestBacklogGoesFirstToAuthorsWithANearQuorum(t *testing.T) {
	const backlogRequestCount = 3
	for _, nearQuorumCount := range []int{0, 1, 2} {
		n := newNetwork(t, 1, nil)
		pool := n.routers[0].pool
		// Each near candidate gets its own cluster, with a quorum of near members or with one too few.
		var near, distant, previousIndexes []int
		for _, a := range pool.authors {
			if pool.isDistant(a) {
				distant = append(distant, a.id.Index)
			} else if !slices.Contains(pool.candidates, a) {
				near = append(near, a.id.Index)
			}
		}
		for position, a := range pool.candidates[:nearAuthorCount] {
			nearCount := clusterSize / 2
			if position >= nearQuorumCount {
				nearCount--
			}
			distantCount := clusterSize - 1 - nearCount
			previousIndexes = slices.Concat(previousIndexes, []int{a.id.Index}, near[:nearCount], distant[:distantCount])
			near, distant = near[nearCount:], distant[distantCount:]
		}
		next, env := n.enterEpoch(slices.Concat(previousIndexes, near, distant))
		for range backlogRequestCount * n.committee.Parameters.ChunkTransactions {
			n.submitTransaction(next)
		}
		// The authors without a near quorum answer their probes first.
		for position := nearAuthorCount - 1; position >= 0; position-- {
			next.handleReply(peer.ID{Role: peer.Collector, Index: position * clusterSize}, &protocol.SubmitReply{RequestID: protocol.ProbeID})
		}
		expected := map[int]int{}
		for position := range nearQuorumCount {
			expected[position*clusterSize] = 1
		}
		for offset := 1; nearQuorumCount == 0 && offset <= backlogRequestCount; offset++ {
			expected[(nearAuthorCount-offset)*clusterSize] = 1
		}
		require.Equal(t, expected, env.requestCounts, "nearQuorumCount=%d", nearQuorumCount)
		n.world.RunFor(handshakeRoundTrips*next.pool.medianRoundTrip + blockInterval)
		require.Empty(t, next.queue, "nearQuorumCount=%d", nearQuorumCount)
	}
}
