package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

func newFollowerNetwork(t *testing.T, template Config) *network {
	n := newNetwork(t, smallWorkload, template)
	n.onGatewayBlock = func(*protocol.Block) {}
	return n
}

func (n *network) addFollower(index int, upstreamIndexes ...int) *testGateway {
	var upstreams []peer.ID
	for _, upstreamIndex := range upstreamIndexes {
		upstreams = append(upstreams, peer.ID{Role: peer.Gateway, Index: upstreamIndex})
	}
	return n.addGateway(index, upstreams...)
}

// countMemberMessages returns the number of messages between the members and the gateways that pass isCounted from now on, by type.
func (n *network) countMemberMessages(isCounted func(gateway peer.ID) bool) map[wire.MessageType]int {
	counts := map[wire.MessageType]int{}
	n.world.AddObserver(func(from, to peer.ID, message node.Message) {
		if from.Role == peer.Gateway && to.Role != peer.Gateway && isCounted(from) || to.Role == peer.Gateway && from.Role != peer.Gateway && isCounted(to) {
			counts[message.Spec().Type]++
		}
	})
	return counts
}

// sealEmptyBlocks seals one block in each interval.
func (n *network) sealEmptyBlocks(duration time.Duration) {
	const interval = 4 * blockInterval
	for range duration / interval {
		n.finalizeBlock(0)
		n.world.RunFor(interval)
		n.sealNext(nil)
	}
}

func (g *testGateway) isDirect() bool { return len(g.replica.ListUpstreams()) == 0 }

func TestChainOfFollowersCostsTheMembersNothing(t *testing.T) {
	t.Parallel()
	n := newFollowerNetwork(t, Config{})
	gateways := []*testGateway{n.addGateway(0), n.addFollower(1, 0), n.addFollower(2, 1), n.addFollower(3, 2), n.addFollower(4, 1, 2, 3)}
	n.sealEmptyBlocks(8 * time.Second)
	counts := n.countMemberMessages(func(gateway peer.ID) bool { return gateway.Index > 0 })
	pullCount := n.countPulls()
	clear(n.sealedAt)
	n.runBlocks(25)
	n.sealEmptyBlocks(2 * holdingsLease)
	require.Empty(t, counts)
	require.Zero(t, *pullCount)
	for index, g := range gateways {
		n.waitUntilCurrent(&g.replica.core)
		require.True(t, g.replica.IsReady())
		require.NoError(t, g.replica.CheckCopies())
		require.LessOrEqual(t, n.getMaxDelay(g), time.Duration(index+1)*30*time.Millisecond, "one delay for each level")
	}
	n.checkArchive(&gateways[3].replica.core)
}

func TestFaultyUpstreamCostsOnlyTime(t *testing.T) {
	isBulk := func(message node.Message) bool { return message.Spec().Bulk }
	isData := func(message node.Message) bool {
		_, isFragment := message.(*fetch.Fragment)
		_, isPart := message.(*BlockPart)
		return isFragment || isPart
	}
	// Each fault returns what gateway 0 sends in place of message, or nil, and its delay.
	for name, alterMessage := range map[string]func(message node.Message) (node.Message, time.Duration){
		"silent": func(node.Message) (node.Message, time.Duration) { return nil, 0 },
		"withholds seals": func(message node.Message) (node.Message, time.Duration) {
			if _, isStatus := message.(*protocol.ChainStatus); isStatus || isBulk(message) {
				return nil, 0
			}
			return message, 0
		},
		"delays seals": func(message node.Message) (node.Message, time.Duration) {
			if _, isStatus := message.(*protocol.ChainStatus); isStatus || isBulk(message) {
				return message, 4 * time.Second
			}
			return message, 0
		},
		"withholds parts": func(message node.Message) (node.Message, time.Duration) {
			if isData(message) {
				return nil, 0
			}
			return message, 0
		},
		"forges parts": func(message node.Message) (node.Message, time.Duration) {
			if part, isPart := message.(*BlockPart); isPart {
				altered := *part
				altered.Block.Header.TimeMs++
				return &altered, 0
			}
			return message, 0
		},
		"forges evidence": func(message node.Message) (node.Message, time.Duration) {
			if records, isRecords := message.(*protocol.SealRecords); isRecords {
				altered := &protocol.SealRecords{Records: slices.Clone(records.Records)}
				for index := range altered.Records {
					altered.Records[index].Approved.Executors = nil
				}
				return altered, 0
			}
			return message, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newFollowerNetwork(t, Config{})
			faulty, _ := n.addGateway(0), n.addGateway(1)
			dependent, redundant := n.addFollower(2, 0), n.addFollower(3, 0, 1)
			n.sealEmptyBlocks(4 * time.Second)
			require.False(t, dependent.isDirect())
			n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
				if _, isAltered := message.(delayedMessage); isAltered || from != faulty.ID() || to.Role != peer.Gateway {
					return true
				}
				if altered, delay := alterMessage(message); altered != nil {
					faulty.Env().After(delay, func() { faulty.Env().Send(delayedMessage{altered}, to) })
				}
				return false
			})
			clear(n.sealedAt)
			counts := n.countMemberMessages(func(gateway peer.ID) bool { return gateway == redundant.ID() })
			n.sealEmptyBlocks(10 * time.Second)
			n.waitUntilCurrent(&dependent.replica.core)
			n.waitUntilCurrent(&redundant.replica.core)
			t.Logf("delays of %s with one upstream and %s with two", n.getMaxDelay(dependent), n.getMaxDelay(redundant))
			require.Less(t, n.getMaxDelay(dependent), 5*time.Second)
			require.Less(t, n.getMaxDelay(redundant), 350*time.Millisecond)
			require.Empty(t, counts, "messages between the members and the follower with an honest upstream")
			n.checkArchive(&dependent.replica.core)

			n.world.SetFilter(nil)
			n.sealEmptyBlocks(node.TemporaryBan + 10*time.Second)
			require.False(t, dependent.isDirect(), "after the fault")
		})
	}
}

func TestOneGatewayOfACycleFollowsTheMembers(t *testing.T) {
	t.Parallel()
	n := newFollowerNetwork(t, Config{})
	root := n.addGateway(0)
	cycle := []*testGateway{n.addFollower(1, 0, 3), n.addFollower(2, 0, 1), n.addFollower(3, 0, 2), n.addFollower(4, 5), n.addFollower(5, 4)}
	countDirect := func(gateways []*testGateway) int {
		return len(slices.DeleteFunc(slices.Clone(gateways), func(g *testGateway) bool { return !g.isDirect() }))
	}
	n.sealEmptyBlocks(8 * time.Second)
	require.Zero(t, countDirect(cycle[:3]))
	root.Crash()
	n.sealEmptyBlocks(10 * time.Second)
	clear(n.sealedAt)
	for range 10 {
		n.sealEmptyBlocks(time.Second)
		require.Equal(t, []int{1, 1}, []int{countDirect(cycle[:3]), countDirect(cycle[3:])})
	}
	for _, g := range cycle {
		n.waitUntilCurrent(&g.replica.core)
		require.Less(t, n.getMaxDelay(g), 100*time.Millisecond)
	}
}

func TestHaltKeepsFollowersOnTheirUpstreams(t *testing.T) {
	t.Parallel()
	n := newFollowerNetwork(t, Config{})
	n.addGateway(0)
	g := n.addFollower(1, 0)
	n.sealEmptyBlocks(4 * time.Second)
	require.False(t, n.world.RunUntil(g.isDirect, 15*time.Second))
}

func TestNewFollowerTakesItsSnapshotAndHistoryFromItsUpstream(t *testing.T) {
	t.Parallel()
	n := newFollowerNetwork(t, Config{History: HistoryConfig{PrefersSnapshot: true}})
	n.addGateway(0)
	n.runBlocks(20)
	n.sealEmptyBlocks(15 * time.Second)
	counts := n.countMemberMessages(func(gateway peer.ID) bool { return gateway.Index == 1 })
	g := n.addFollower(1, 0)
	n.sealEmptyBlocks(10 * time.Second)
	n.waitUntilCurrent(&g.replica.core)
	require.NotContains(t, g.deliveredAt, uint64(1), "the snapshot skips it")
	n.checkArchive(&g.replica.core)
	for _, message := range []node.Message{&fetch.Request{}, &BlockPart{}, &protocol.SealRecords{}, &protocol.FinalizedBlocks{}} {
		require.Zero(t, counts[message.Spec().Type], "%T", message)
	}
}

func TestUpstreamCannotVouchForCopies(t *testing.T) {
	t.Parallel()
	n := newFollowerNetwork(t, Config{})
	faulty, g := n.addGateway(0), n.addFollower(1, 0)
	var genuine []*RelayedHoldings
	n.world.AddObserver(func(from, _ peer.ID, message node.Message) {
		if relayed, isRelayed := message.(*RelayedHoldings); isRelayed && from == faulty.ID() {
			genuine = append(genuine, relayed)
		}
	})
	n.sealEmptyBlocks(2 * holdingsLease)
	require.NoError(t, g.replica.CheckCopies())

	replayed := slices.Clone(genuine)
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		_, isHoldings := message.(*Holdings)
		return !isHoldings || from.Role != peer.Executor
	})
	node.Repeat(faulty.Env(), holdingsInterval/2, func() {
		for _, relayed := range replayed {
			forged := *relayed
			forged.Holdings.Heights = heights.MakeSet(1, n.getSealedHeight())
			faulty.Env().Send(relayed, g.ID())
			faulty.Env().Send(&forged, g.ID())
		}
	})
	n.sealEmptyBlocks(holdingsLease + holdingsInterval)
	require.False(t, g.isDirect())
	require.ErrorIs(t, g.replica.CheckCopies(), ErrFewCopies)
}

func TestPausedFollowerKeepsItsUpstream(t *testing.T) {
	t.Parallel()
	n := newFollowerNetwork(t, Config{})
	n.addGateway(0)
	paused := n.addFollower(1, 0)
	n.sealEmptyBlocks(4 * time.Second)
	hasLeftUpstream := false
	n.world.AddObserver(func(_, _ peer.ID, _ node.Message) { hasLeftUpstream = hasLeftUpstream || paused.isDirect() })
	n.world.RunFor(150 * time.Millisecond) // No probe or announcement is in flight then.
	paused.Pause()
	n.sealEmptyBlocks(2 * time.Second)
	paused.Resume()
	n.sealEmptyBlocks(2 * time.Second)
	n.waitUntilCurrent(&paused.replica.core)
	require.False(t, hasLeftUpstream)
}
