package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
)

// delayedMessage is a message that passes a filter for its type.
type delayedMessage struct{ node.Message }

// delayData delays the pushes and fragments of the executors that pass isAffected.
func (n *network) delayData(delay time.Duration, isAffected func(peer.ID) bool) {
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		if _, isDelayed := message.(delayedMessage); isDelayed || from.Role != peer.Executor || !isAffected(from) || !message.Spec().Bulk {
			return true
		}
		env := n.executors[from.Index].Env()
		env.After(delay, func() { env.Send(delayedMessage{message}, to) })
		return false
	})
}

// countPulls returns the number of parts that gateways request from now on.
func (n *network) countPulls() *int {
	count := new(0)
	n.world.AddObserver(func(from, _ peer.ID, message node.Message) {
		if from.Role == peer.Gateway && fetchtest.IsRequest(message, fetch.Part) {
			*count++
		}
	})
	return count
}

// getMaxDelay returns the longest time from a seal to its delivery.
func (n *network) getMaxDelay(g *testGateway) (delay time.Duration) {
	for height, sealedAt := range n.sealedAt {
		delay = max(delay, g.deliveredAt[height].Sub(sealedAt))
	}
	return delay
}

func TestFaultySourceCostsOneRoundTrip(t *testing.T) {
	const maxOneWayDelay = 25 * time.Millisecond
	for name, startFault := range map[string]func(n *network, source peer.ID){
		"silent": func(n *network, source peer.ID) { n.executors[source.Index].Crash() },
		"withholding": func(n *network, source peer.ID) {
			n.delayData(time.Hour, func(id peer.ID) bool { return id == source })
		},
		"lagging": func(n *network, source peer.ID) {
			n.delayData(time.Second, func(id peer.ID) bool { return id == source })
		},
		"other result": func(n *network, source peer.ID) {
			n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
				part, isPush := message.(*BlockPart)
				if isPush && from == source {
					altered := *part
					altered.Result.Header.Parent[0]++
					n.executors[from.Index].Env().Send(delayedMessage{&altered}, to)
				}
				return !isPush || from != source
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithExecutors(t, smallWorkload, Config{}, 10)
			g := n.addGateway(0)
			n.world.RunFor(2 * time.Second)
			n.runBlocks(10)
			pullCount := n.countPulls()
			startFault(n, *g.replica.window.stream.source)
			n.runBlocks(30)
			n.waitUntilCurrent(&g.replica.core)
			t.Logf("%d pulls, and a delay of %s", *pullCount, n.getMaxDelay(g))
			require.Less(t, n.getMaxDelay(g), 3*maxOneWayDelay+5*time.Millisecond, "the seal's own delay and one round trip")
			require.Positive(t, *pullCount)
			require.LessOrEqual(t, *pullCount, 3, "the pulls until the next source pushes")
		})
	}
}

func TestLatePushesOfAllSourcesEndTheLease(t *testing.T) {
	t.Parallel()
	const blockCount = 200
	n := newNetworkWithExecutors(t, smallWorkload, Config{}, 10)
	g := n.addGateway(0)
	n.world.RunFor(2 * time.Second)
	pushCount := 0
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		_, isPush := message.(*BlockPart)
		if isPush {
			pushCount++
		}
		return !isPush
	})
	for range blockCount {
		n.finalizeBlock(0)
		n.world.RunFor(blockInterval)
		n.sealNext(nil)
	}
	n.waitUntilCurrent(&g.replica.core)
	t.Logf("%d pushes", pushCount)
	require.Less(t, pushCount, blockCount/2)

	n.world.SetFilter(nil)
	n.world.RunFor(maxStreamEjection)
	pullCount := n.countPulls()
	n.runBlocks(10)
	require.Zero(t, *pullCount, "pulls after the overload")
}

func TestRepeatedLeasesReplayWithinAQuota(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, workload{keyCount: 200, transactionCount: 4, valuePadding: 200}, Config{})
	n.runBlocks(maxReplayHeights + 8)
	var heights []uint64
	byteCount := 0
	requester := n.world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
		node.Handle(env, func(_ peer.ID, part *BlockPart) {
			heights, byteCount = append(heights, part.Result.Header.Height), byteCount+part.countBytes()
		}, peer.Executor)
		return nil
	})
	n.world.RunFor(time.Second)
	request := func(fromHeight uint64) {
		requester.Env().Send(&StreamRequest{FromHeight: fromHeight}, n.executors[0].ID())
		n.world.RunFor(30 * time.Millisecond)
	}
	request(39)
	request(1)
	n.world.RunFor(time.Second)
	require.ElementsMatch(t, []uint64{39, 40}, heights, "a renewal replays nothing")

	for range 2000 {
		requester.Env().Send(&StreamRequest{}, n.executors[0].ID())
		requester.Env().Send(&StreamRequest{FromHeight: 1}, n.executors[0].ID())
	}
	n.world.RunFor(time.Second)
	require.EqualValues(t, 9, slices.Min(heights))
	require.Less(t, byteCount, maxReplayBytes*5/4)
}
