package executor

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/verifier"
	"github.com/remint/remint/internal/role/worker"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/stretchr/testify/require"
)

const (
	relayWorkerCount = 2
	blockChunkCount  = 4
	relayTimeout     = failureTicks * relayTick
)

// relayNetwork has one running executor, its workers, and real verifiers.
type relayNetwork struct {
	*network
	workers []*simulation.Node
	// approvalTimes holds the time of each verifier's approval of each chunk of the last block.
	approvalTimes map[[2]int]time.Time
}

// blockTraffic describes the supply of one block.
type blockTraffic struct {
	// directCounts holds the executor's pushes by verifier, and requestCount the chunks sent to workers.
	directCounts [4]int
	requestCount int
	// maxDelay is the time from the draw's shares to the last approval.
	maxDelay time.Duration
}

func newRelayNetwork(t *testing.T, minRelayedBytes int) *relayNetwork {
	workerIDs := peer.ListIDs(peer.Worker, relayWorkerCount)
	n := &relayNetwork{approvalTimes: map[[2]int]time.Time{}, network: newNetwork(t, func(env node.Env, config Config) error {
		config.Workers, config.WorkerKeys = workerIDs, []eddsa.PublicKey{{1}, {2}}
		e, err := Start(env, config)
		if err == nil {
			e.supplier.minRelayedBytes = minRelayedBytes
		}
		return err
	})}
	for _, other := range n.nodes[1:] {
		other.Crash()
	}
	for _, id := range workerIDs {
		n.workers = append(n.workers, n.world.AddNode(id, func(env node.Env) error {
			_, err := worker.Start(env, worker.Config{Application: market.Application{}, Committee: n.committee, CoreCount: 1})
			return err
		}))
	}
	for _, id := range n.committee.ListIDs(peer.Verifier) {
		n.world.AddNode(id, func(env node.Env) error {
			_, err := verifier.Start(env, verifier.Config{Application: market.Application{}, Committee: n.committee, Identity: n.chain.Identities[id]})
			return err
		})
	}
	n.world.AddObserver(func(from, _ peer.ID, message node.Message) {
		report, isReport := message.(*protocol.VerifierReport)
		if isReport && report.Approval != nil {
			n.approvalTimes[[2]int{from.Index, report.Approval.ChunkIndex}] = n.world.Now()
		}
	})
	n.runFor(2 * time.Second)
	return n
}

// supplyBlock draws and seals one block, and requires the approval of each verifier in each sample.
func (n *relayNetwork) supplyBlock() (traffic blockTraffic) {
	n.Helper()
	n.finalizeBatches(2 * blockChunkCount)
	n.runFor(300 * time.Millisecond) // A failed worker also delays the execution.
	result, drawnAt := n.executeNext(nil).Executed.Result, n.world.Now()
	n.sent = nil
	clear(n.approvalTimes)
	n.sendShares(&result.Header)
	n.runFor(300 * time.Millisecond)
	assignment := n.committee.Sampling().AssignVerifiers(&result.Header, n.chain.SignByThreshold(n.committee.Statements().EncodeDraw(result.Header.ComputeID())))
	for chunkIndex := range result.Chunks {
		for _, verifierIndex := range assignment.GetSample(chunkIndex, 0) {
			approvedAt, isApproved := n.approvalTimes[[2]int{verifierIndex, chunkIndex}]
			if !isApproved {
				n.Fatalf("height %d: verifier %d has not approved chunk %d after 300 ms", result.Header.Height, verifierIndex, chunkIndex)
			}
			traffic.maxDelay = max(traffic.maxDelay, approvedAt.Sub(drawnAt))
		}
	}
	for _, sent := range n.sent {
		if request, isRequest := sent.message.(*protocol.RelayRequest); isRequest && request.Relayed.Push != nil {
			traffic.requestCount++
		} else if _, isPush := sent.message.(*protocol.ChunkPush); isPush {
			traffic.directCounts[sent.to.Index]++
		}
	}
	n.chain.SealResult(result)
	return traffic
}

// supplyBlocks returns the traffic of the last of blockCount blocks.
func (n *relayNetwork) supplyBlocks(blockCount int) (traffic blockTraffic) {
	n.Helper()
	for range blockCount {
		traffic = n.supplyBlock()
	}
	return traffic
}

func (n *relayNetwork) requireRelayed(traffic blockTraffic) {
	n.Helper()
	if traffic.requestCount != blockChunkCount || traffic.directCounts != [4]int{} || traffic.maxDelay >= relayTimeout {
		n.Fatalf("traffic=%+v, expected each of %d chunks to leave the executor once, without a timeout", traffic, blockChunkCount)
	}
}

func (n *relayNetwork) requireDirect(traffic blockTraffic) {
	n.Helper()
	if traffic.requestCount != 0 || traffic.maxDelay >= relayTimeout {
		n.Fatalf("traffic=%+v, expected only direct pushes, without a timeout", traffic)
	}
}

func TestWorkersForwardOnlyLargeResults(t *testing.T) {
	n := newRelayNetwork(t, minRelayedBytes)
	n.requireDirect(n.supplyBlocks(4))

	n = newRelayNetwork(t, 0)
	n.requireRelayed(n.supplyBlocks(4))
	n.runFor(15 * time.Second)
	n.requireRelayed(n.supplyBlock())
	for _, sent := range n.sent {
		_, isOffer := sent.message.(*protocol.RelayOffer)
		require.False(t, isOffer, "%s was probed again", sent.to)
	}
}

func TestFailedWorkerCostsOneTimeout(t *testing.T) {
	for name, fault := range map[string][2]func(*simulation.Node){
		"crash": {(*simulation.Node).Crash, (*simulation.Node).Restart},
		"pause": {(*simulation.Node).Pause, (*simulation.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			n, begin, end := newRelayNetwork(t, 0), fault[0], fault[1]
			n.requireRelayed(n.supplyBlocks(4))
			begin(n.workers[0])
			traffic := n.supplyBlock()
			if traffic.directCounts == [4]int{} {
				t.Fatalf("traffic=%+v, expected direct pushes after a timeout of the failed worker", traffic)
			}
			n.requireRelayed(n.supplyBlock())
			begin(n.workers[1])
			n.supplyBlock()
			for range 6 {
				n.requireDirect(n.supplyBlock())
			}
			end(n.workers[0])
			n.requireRelayed(n.supplyBlocks(4))
		})
	}
}

func TestChunksQueuedAfterTheWorkerAreNotRepeated(t *testing.T) {
	n := newRelayNetwork(t, 0)
	n.requireRelayed(n.supplyBlocks(4))
	n.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if from.Role == peer.Worker && to.Role == peer.Verifier {
			return relayTimeout * 3 / 2
		}
		return 0
	})
	for range 4 {
		traffic := n.supplyBlock()
		require.Equal(t, blockTraffic{requestCount: blockChunkCount, maxDelay: traffic.maxDelay}, traffic)
	}
}

func TestWorkerThatMakesProgressGetsNoMoreChunksAndCausesNoCopy(t *testing.T) {
	const chunkCount = 10
	n := newNetwork(t)
	workerNode := n.world.AddNode(peer.ID{Role: peer.Worker}, nil)
	env := n.world.AddNode(peer.ID{Role: peer.Executor, Index: len(n.nodes)}, nil).Env()
	r := startRelay(env, &Config{Committee: n.committee, Workers: []peer.ID{workerNode.ID()}, WorkerKeys: []eddsa.PublicKey{{1}}})
	for verifier := range r.routes {
		r.routes[verifier].WorkerMask = 1
	}
	var backlog time.Duration
	node.Handle(workerNode.Env(), func(sender peer.ID, request *protocol.RelayRequest) {
		backlog += relayTick
		workerNode.Env().After(backlog, func() { workerNode.Env().Send(&request.Receipt, sender) })
	}, peer.Executor)
	n.world.AddObserver(func(_, _ peer.ID, message node.Message) {
		_, isPush := message.(*protocol.ChunkPush)
		require.False(t, isPush)
	})
	isRelayed := func() bool {
		deliveries := []delivery{{&protocol.ChunkPush{}, n.committee.ListIDs(peer.Verifier)}}
		r.relayChunks(deliveries)
		return len(deliveries[0].recipients) == 0
	}
	for range chunkCount {
		require.True(t, isRelayed())
	}
	n.runFor(chunkCount * relayTick / 2)
	require.False(t, isRelayed())
	n.runFor(chunkCount * relayTick)
	require.True(t, isRelayed())
}

func TestChunksArePushedDirectlyAfterAllRoutesFail(t *testing.T) {
	n := newRelayNetwork(t, 0)
	n.requireRelayed(n.supplyBlocks(4))
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		return from.Role != peer.Worker || to.Role != peer.Verifier
	})
	n.finalizeBatches(2 * blockChunkCount)
	n.runFor(300 * time.Millisecond)
	result := n.executeNext(nil).Executed.Result
	n.sendShares(&result.Header)
	n.runFor(2200 * time.Millisecond)
	n.chain.SealResult(result)
	n.requireDirect(n.supplyBlock())
}

func TestVerifierThatWorkersCannotReachGetsDirectPushes(t *testing.T) {
	n, unreachable := newRelayNetwork(t, 0), peer.ID{Role: peer.Verifier, Index: 2}
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool { return from.Role != peer.Worker || to != unreachable })
	n.supplyBlocks(4)
	for range 4 {
		traffic := n.supplyBlock()
		if traffic.requestCount != blockChunkCount || traffic.maxDelay >= relayTimeout ||
			slices.Max(slices.Delete(traffic.directCounts[:], unreachable.Index, unreachable.Index+1)) != 0 {
			t.Fatalf("traffic=%+v, expected no timeout, and direct pushes only to %s", traffic, unreachable)
		}
	}
}
