package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/wire"
)

// sharedLink carries the bulk messages from executors to one node. The executors' connections get equal shares of it, as with TCP.
type sharedLink struct {
	queues            [][]*queuedMessage
	receivedByteCount int
	// isSilent holds the executors whose messages are dropped.
	isSilent []bool
}

type queuedMessage struct {
	message            node.Message
	remainingByteCount int
}

func (n *network) addSharedLink(recipient peer.ID, bytesPerSecond int) *sharedLink {
	const tickInterval, ticksPerSecond = 2 * time.Millisecond, 500
	link := &sharedLink{queues: make([][]*queuedMessage, len(n.executors)), isSilent: make([]bool, len(n.executors))}
	isDelivering := false
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		if !message.Spec().Bulk || from.Role != peer.Executor || to != recipient || isDelivering {
			return true
		}
		if !link.isSilent[from.Index] {
			link.queues[from.Index] = append(link.queues[from.Index], &queuedMessage{message, len(wire.Encode(message))})
		}
		return false
	})
	nextIndex := 0
	node.Repeat(n.chain.Nodes[0].Env(), tickInterval, func() {
		for budget, visitCount := bytesPerSecond/ticksPerSecond, 0; budget > 0 && visitCount < len(link.queues); visitCount++ {
			nextIndex = (nextIndex + 1) % len(link.queues)
			for queue := &link.queues[nextIndex]; budget > 0 && len(*queue) > 0; {
				head := (*queue)[0]
				byteCount := min(budget, head.remainingByteCount)
				budget, link.receivedByteCount = budget-byteCount, link.receivedByteCount+byteCount
				if head.remainingByteCount -= byteCount; head.remainingByteCount == 0 {
					*queue, isDelivering = (*queue)[1:], true
					n.executors[nextIndex].Env().Send(head.message, recipient)
					isDelivering = false
				}
			}
		}
	})
	return link
}

// runSteadyLoad finalizes blockCount blocks of one chunk, and seals each one interval later.
func (n *network) runSteadyLoad(blockCount int, interval time.Duration) {
	for range blockCount {
		if n.chain.GetTip().Header.Height > n.getSealedHeight() {
			n.sealNext(nil)
		}
		n.finalizeBlock(1)
		n.world.RunFor(interval)
	}
}

func TestNodeCatchesUpOnALinkWithLittleSpareRate(t *testing.T) {
	long.SkipByDefault(t)
	const missedBlockCount, maxFinalLag = 80, 16
	for _, c := range []struct {
		role     peer.Role
		interval time.Duration
		// rateFactor is the link's rate divided by that of the blocks.
		rateFactor        float64
		hasSilentExecutor bool
	}{
		{peer.Gateway, 50 * time.Millisecond, 1.5, false},
		{peer.Gateway, 250 * time.Millisecond, 1.5, false},
		{peer.Gateway, 250 * time.Millisecond, 2, true},
		{peer.Gateway, time.Second, 2, false},
		{peer.Executor, 250 * time.Millisecond, 1.5, false},
	} {
		t.Run(fmt.Sprint(c.role, c.interval, c.rateFactor, c.hasSilentExecutor), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, smallWorkload, Config{})
			e := n.executors[3]
			if c.role == peer.Executor {
				e.Crash()
			}
			n.runSteadyLoad(missedBlockCount, c.interval)
			partBytes := len(wire.Encode(makePart(n.sealed[n.getSealedHeight()], 0)))
			link := n.addSharedLink(peer.ID{Role: c.role, Index: 3}, int(c.rateFactor*float64(partBytes)/c.interval.Seconds()))
			link.isSilent[0] = c.hasSilentExecutor
			var lagging *core
			if c.role == peer.Executor {
				n.expiredHeight = n.getSealedHeight()
				e.Restart()
				lagging = &e.primary.core
			} else {
				lagging = &n.addGateway(3).replica.core
			}
			// Twice as long as a transfer without any duplicate.
			n.runSteadyLoad(int(2*missedBlockCount/(c.rateFactor-1)), c.interval)
			for range 10 {
				require.LessOrEqual(t, n.getSealedHeight()-lagging.ledger.getHeight(), uint64(maxFinalLag),
					"lag at height %d, after receiving %d parts", n.getSealedHeight(), link.receivedByteCount/partBytes)
				n.runSteadyLoad(5, c.interval)
			}
		})
	}
}

func TestGatewayCatchesUpFromTenExecutorsOnALinkWithLittleSpareRate(t *testing.T) {
	long.SkipByDefault(t)
	const missedBlockCount, rateFactor = 160, 2
	// Parts differ in size, as under a real load. The mean is one chunk.
	chunkCounts := []int{0, 1, 0, 3, 0, 0, 2, 0, 4, 0, 1}
	for _, c := range []struct {
		interval    time.Duration
		silentCount int
	}{{70 * time.Millisecond, 0}, {250 * time.Millisecond, 0}, {70 * time.Millisecond, 3}} {
		t.Run(fmt.Sprint(c.interval, c.silentCount), func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithExecutors(t, smallWorkload, Config{}, 10)
			runLoad := func(blockCount int) {
				for range blockCount {
					n.finalizeBlock(chunkCounts[n.getSealedHeight()%uint64(len(chunkCounts))])
					n.world.RunFor(c.interval)
					n.sealNext(nil)
				}
			}
			runLoad(missedBlockCount)
			cycleBytes := 0
			for index := range chunkCounts {
				cycleBytes += len(wire.Encode(makePart(n.sealed[uint64(index+1)], 0)))
			}
			partBytes := cycleBytes / len(chunkCounts)
			link := n.addSharedLink(peer.ID{Role: peer.Gateway}, int(rateFactor*float64(partBytes)/c.interval.Seconds()))
			for index := range c.silentCount {
				link.isSilent[index] = true
			}
			g := n.addGateway(0)
			// Twice as long as a transfer without any duplicate.
			runLoad(int(2 * missedBlockCount / (rateFactor - 1)))
			var maxLag uint64
			for range 200 {
				runLoad(1)
				maxLag = max(maxLag, n.getSealedHeight()-g.replica.ledger.getHeight())
			}
			require.LessOrEqual(t, maxLag, uint64(maxReadyLag),
				"lag until height %d, after receiving the bytes of %d", n.getSealedHeight(), link.receivedByteCount/partBytes)
		})
	}
}

func TestPullsFailOverFromAFaultyExecutorAfterOneTimeout(t *testing.T) {
	// Each executor is the faulty one once, because the choice of the first is not the test's.
	for faultyIndex := range 4 {
		for _, replyDelay := range []time.Duration{400 * time.Millisecond, 3 * time.Second, time.Hour} {
			t.Run(fmt.Sprint(faultyIndex, replyDelay), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, smallWorkload, Config{})
				g := n.addGateway(0)
				// No push arrives, so that every height is pulled.
				n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
					if part, isPart := message.(*fetch.Fragment); isPart && from.Index == faultyIndex {
						delayed := delayedFragment{part}
						n.executors[faultyIndex].Env().After(replyDelay, func() { n.executors[faultyIndex].Env().Send(delayed, to) })
						return false
					}
					_, isLease := message.(*StreamRequest)
					return !isLease
				})
				n.world.RunFor(2 * time.Second)
				for range 40 {
					n.finalizeBlock(0)
					n.world.RunFor(100 * time.Millisecond)
					n.sealNext(nil)
				}
				n.waitUntilCurrent(&g.replica.core)
				n.world.RunFor(time.Second)
				for height, sealedAt := range n.sealedAt {
					require.Less(t, g.deliveredAt[height].Sub(sealedAt), 350*time.Millisecond, "delay of height %d", height)
				}
			})
		}
	}
}

// delayedFragment is a Fragment that passes a filter for that type.
type delayedFragment struct{ *fetch.Fragment }

func TestPullsResumeAfterAllRepliesWereLost(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, Config{})
	n.runEmptyBlocks(maxReadyLag)
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		return from.Role != peer.Executor || !message.Spec().Bulk
	})
	g := n.addGateway(0)
	n.world.RunFor(time.Second)
	n.world.SetFilter(nil)
	isCurrent := func() bool { return g.replica.ledger.getHeight() == n.getSealedHeight() }
	require.True(t, n.world.RunUntil(isCurrent, time.Second), "height %d of %d", g.replica.ledger.getHeight(), n.getSealedHeight())
}
