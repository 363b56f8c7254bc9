package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

var firstID, secondID = peer.ID{Role: peer.Consensus}, peer.ID{Role: peer.Consensus, Index: 1}

func startPair(t testing.TB) (first, second *testNode) {
	configs := makeConfigs(t, 2)
	return startNode(t, configs[0]), startNode(t, configs[1])
}

// startLosslessNodes returns nodes that do not take a starved peer for a failed one, so that any loss is a defect.
func startLosslessNodes(t testing.TB, count int) (nodes []*testNode) {
	for _, config := range makeConfigs(t, count) {
		config.extraTimeout = time.Hour
		nodes = append(nodes, startNode(t, config))
	}
	return nodes
}

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	t.Parallel()
	nodes := startLosslessNodes(t, 2)
	first, second := nodes[0], nodes[1]
	data := make([]byte, bulkSpec.MaxBytes-10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	first.sendText(bulkSpec, "open", secondID)
	second.expectText(t, "open")
	sizes := []int{0, 1, tlsRecordBytes, 5, readStepBytes + 1, 3 * mebibyte, len(data)}
	for _, size := range sizes {
		first.Send(&testMessage{bulkSpec, data[:size]}, secondID, firstID)
	}
	for _, size := range sizes {
		if received := second.receive(t); received.sender != firstID || !bytes.Equal(received.data, data[:size]) {
			t.Fatalf("received %d bytes from %s, expected the %d sent", len(received.data), received.sender, size)
		}
		if !bytes.Equal(first.receive(t).data, data[:size]) {
			t.Fatalf("message of %d bytes to Self differs", size)
		}
	}
}

func TestSimultaneousDialsLoseNothingAndLeaveOneConnection(t *testing.T) {
	t.Parallel()
	const nodeCount, messageCount = 8, 50
	nodes := startLosslessNodes(t, nodeCount)
	t.Cleanup(func() {
		expiredCount, failedCount := 0, 0
		for _, n := range nodes {
			expiredCount += n.countDrops(dropExpired)
			failedCount += n.countDrops(dropWriteFailed)
		}
		t.Logf("%d frames expired, and %d were in failed writes", expiredCount, failedCount)
	})
	for range messageCount {
		for _, n := range nodes {
			n.Send(&testMessage{spec: controlSpec}, peer.ListIDs(peer.Consensus, nodeCount)...)
		}
		time.Sleep(time.Millisecond)
	}
	for _, n := range nodes {
		for range nodeCount * messageCount {
			n.receive(t)
		}
		waitUntil(t, "one connection per peer remains", func() bool { return n.countConnections() == nodeCount-1 })
	}
}

func TestRefusedFramesAreSkipped(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	first.sendText(wire.MessageSpec{Type: 99, MaxBytes: 100}, "unknown", secondID)
	first.sendText(executorSpec, "forbidden", secondID)
	first.Send(&testMessage{wire.MessageSpec{Type: controlSpec.Type, MaxBytes: 2 * mebibyte}, make([]byte, mebibyte)}, secondID)
	first.Send(&testMessage{controlSpec, make([]byte, controlSpec.MaxBytes-5)}, secondID)
	first.sendText(controlSpec, "valid", secondID)
	second.expectText(t, "valid")
	for _, reason := range []string{dropUnknownType, dropForbiddenSender, dropTooLarge, dropMalformed} {
		if count := second.countDrops(reason); count != 1 {
			t.Errorf("%d drops for reason %s, expected 1", count, reason)
		}
	}
}

func TestHandshakeRefusals(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		modify               func(client, server *Config)
		clientLog, serverLog string
	}{
		"other chain":    {func(client, _ *Config) { client.ChainID[0] = 1 }, "chain ID differs", "chain ID differs"},
		"unknown client": {func(client, _ *Config) { *client = makeGatewayConfig(client.Peers, 0) }, "", "not in the directory"},
		"wrong server":   {func(_, server *Config) { server.Key, server.Peers = makeKey(7), server.Peers[:1] }, "unexpected node key", ""},
	} {
		t.Run(name, func(t *testing.T) {
			configs := makeConfigs(t, 2)
			scenario.modify(&configs[0], &configs[1])
			client, server := startNode(t, configs[0]), startNode(t, configs[1])
			client.Connect(secondID)
			client.sendText(controlSpec, "refused", secondID)
			waitUntil(t, "the refusal is logged", func() bool {
				return client.log.contains(scenario.clientLog) && server.log.contains(scenario.serverLog)
			})
			if len(server.inbox) > 0 || client.GetLink(secondID).Up {
				t.Fatal("a refused connection was used")
			}
		})
	}
}

func TestGatewayGetsRepliesOnBothLanesUnderOwnIndex(t *testing.T) {
	t.Parallel()
	config := makeConfigs(t, 1)[0]
	config.AllowAnonymous = true
	server := startNode(t, config)
	var seen []peer.ID
	for index, specs := range [][2]wire.MessageSpec{{controlSpec, bulkSpec}, {bulkSpec, controlSpec}} {
		gateway := startNode(t, makeGatewayConfig(config.Peers, index))
		gateway.sendText(specs[0], "request", firstID)
		id := server.expectText(t, "request")
		server.sendText(specs[1], "reply", id)
		gateway.expectText(t, "reply")
		gateway.sendText(specs[1], "again", firstID)
		if again := server.expectText(t, "again"); again != id || id.Role != peer.Gateway || slices.Contains(seen, id) {
			t.Fatalf("gateway is %s, then %s, after gateways %v", id, again, seen)
		}
		seen = append(seen, id)
		gateway.stop()
		waitUntil(t, "the gateway's state is released", func() bool { return server.getRemote(id) == nil })
	}
}

func TestSilentPeerIsReportedAndReplacedAfterRestart(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, 2)
	address := configs[0].Peers[1].Address
	route := startProxy(t, address)
	configs[0].Peers[1].Address = route.address
	configs[0].GetDelay = func(Peer) time.Duration { return 30 * time.Millisecond }
	first, second := startNode(t, configs[0]), startNode(t, configs[1])
	first.Connect(secondID)
	first.sendText(bulkSpec, "before", secondID)
	second.expectText(t, "before")
	waitUntil(t, "the link is up", func() bool { return first.GetLink(secondID).Up })
	if roundTrip := first.GetLink(secondID).RoundTrip; roundTrip < 30*time.Millisecond {
		t.Fatalf("RoundTrip is %s, expected at least the emulated 30ms", roundTrip)
	}

	route.silence()
	second.stop()
	silencedAt := time.Now()
	waitUntil(t, "the link is down", func() bool { return !first.GetLink(secondID).Up })
	t.Logf("link reported down after %s", time.Since(silencedAt))
	if count := first.countConnections(); count != 2 {
		t.Fatalf("%d connections are open when the link is first reported down, expected 2", count)
	}

	configs[1].Listener = openListener(t, address)
	second = startNode(t, configs[1])
	second.sendText(controlSpec, "restarted", firstID)
	first.expectText(t, "restarted")
	first.sendText(bulkSpec, "after", secondID)
	second.expectText(t, "after")
	waitUntil(t, "the link is up again", func() bool { return first.GetLink(secondID).Up })
}

func TestStaleFramesExpireAndConnectRedials(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, 2)
	listener := configs[1].Listener
	first := startNode(t, configs[0])
	first.Connect(secondID)
	first.sendText(controlSpec, "stale", secondID)
	for startedAt := time.Now(); time.Since(startedAt) <= maxUnreachableAge; {
		if refused, err := listener.Accept(); err == nil {
			_ = refused.Close()
		}
	}
	second := startNode(t, configs[1])
	waitUntil(t, "the link is up", func() bool { return first.GetLink(secondID).Up })
	first.sendText(controlSpec, "fresh", secondID)
	second.expectText(t, "fresh")
}

func TestFramesOutlastASlowHandshake(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, 2)
	startNode(t, configs[0]).sendText(controlSpec, "delayed", secondID)
	// The kernel accepts the connection, and the handshake waits for the node.
	time.Sleep(maxUnreachableAge)
	startNode(t, configs[1]).expectText(t, "delayed")
}

func TestUnreleasedMessagesBlockOnlyTheirLane(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	// On a starved core, the sends below could make a later dial time out, after which its frame would expire.
	first.sendText(controlSpec, "connect", secondID)
	second.expectText(t, "connect")
	message := &testMessage{bulkSpec, make([]byte, mebibyte)}
	for first.countDrops(dropQueueFull) == 0 {
		first.Send(message, secondID)
	}
	expectedCount := registeredLimits[bulkLane].pendingBytes/mebibyte - 1
	waitUntil(t, "the receiver's budget is used", func() bool { return len(second.inbox) >= expectedCount })
	first.sendText(controlSpec, "control", secondID)
	for range expectedCount {
		<-second.inbox
	}
	second.expectText(t, "control")
}

func TestUpdatedPeerIsNoLongerAnonymous(t *testing.T) {
	configs := makeConfigs(t, 2)
	peers := configs[0].Peers
	configs[0].Peers, configs[0].AllowAnonymous = peers[:1], true
	member, joining := startNode(t, configs[0]), startNode(t, configs[1])
	joining.sendText(controlSpec, "before", peers[0].ID)
	if sender := member.expectText(t, "before"); sender.Role != peer.Gateway {
		t.Fatalf("sender=%s, expected a gateway", sender)
	}
	if err := member.UpdatePeers(peers); err != nil {
		t.Fatal(err)
	}
	member.sendText(controlSpec, "welcome", peers[1].ID)
	joining.expectText(t, "welcome")
	waitUntil(t, "a message arrives under the new ID", func() bool {
		joining.sendText(controlSpec, "after", peers[0].ID)
		return len(member.inbox) > 0 && member.expectText(t, "after") == peers[1].ID
	})
	if err := member.UpdatePeers([]Peer{{ID: peers[1].ID, Key: [32]byte{1}}}); err == nil {
		t.Fatal("an ID got another key, expected an error")
	}
}

func TestFramesOutlastOneFailedDial(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, 2)
	startNode(t, configs[0]).sendText(controlSpec, "delayed", secondID)
	unanswered, err := configs[1].Listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(maxUnreachableAge)
	second := startNode(t, configs[1])
	_ = unanswered.Close()
	second.expectText(t, "delayed")
}

func TestFramesOutlastASlowHandshakeAfterOneFailedDial(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, 2)
	startNode(t, configs[0]).sendText(controlSpec, "delayed", secondID)
	refused, err := configs[1].Listener.Accept()
	require.NoError(t, err)
	require.NoError(t, refused.Close())
	time.Sleep(maxUnreachableAge + maxDialBackoff)
	startNode(t, configs[1]).expectText(t, "delayed")
}

func TestConnectOpensBulkLaneExceptForTheFeed(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, 2)
	configs[1].AllowAnonymous = true
	startNode(t, configs[1])
	member, gateway := startNode(t, configs[0]), startNode(t, makeGatewayConfig(configs[0].Peers, 0))
	member.Connect(secondID)
	gateway.Connect(secondID)
	waitUntil(t, "both lanes are open", func() bool { return member.countConnections() == 2 })
	waitUntil(t, "the gateway's link is up", func() bool { return gateway.GetLink(secondID).Up })
	require.Equal(t, 1, gateway.countConnections())
}
