package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

// startUnlistedPair starts a server and a client, of which only the client knows the other, by BindPeer.
func startUnlistedPair(t *testing.T) (server, client *testNode) {
	configs := makeConfigs(t, 2)
	entry := configs[0].Peers[0]
	configs[0].Peers, configs[1].Peers = configs[0].Peers[:1], nil
	server, client = startNode(t, configs[0]), startNode(t, configs[1])
	require.NoError(t, client.BindPeer(entry.ID, entry.Key, entry.Address))
	return server, client
}

// expectSender repeats a message, which a closing connection may lose, until it arrives from expected.
func expectSender(t *testing.T, server, client *testNode, expected peer.ID) {
	t.Helper()
	waitUntil(t, "a message arrives from "+expected.String(), func() bool {
		client.sendText(bulkSpec, "chunk", server.config.Self)
		return len(server.inbox) > 0 && server.expectText(t, "chunk") == expected
	})
}

func TestBoundKeyIsAdmittedUnderItsLatestIDUntilUnbound(t *testing.T) {
	server, client := startUnlistedPair(t)
	ids := []peer.ID{{Role: peer.Consensus, Index: 7}, {Role: peer.Consensus, Index: 8}}
	for _, id := range ids {
		require.NoError(t, server.BindPeer(id, client.publicKey, ""))
		expectSender(t, server, client, id)
	}
	require.NoError(t, server.BindPeer(ids[1], [32]byte{}, ""))
	waitUntil(t, "the connection closes", func() bool { return server.countConnections() == 0 })
	if id, found := server.findID(client.publicKey); found {
		t.Errorf("the unbound key identifies %s", id)
	}
	if id, found := server.findID([32]byte{}); found {
		t.Errorf("the zero key identifies %s", id)
	}
}

func TestRepeatedBindingKeepsTheConnection(t *testing.T) {
	server, client := startUnlistedPair(t)
	id := peer.ID{Role: peer.Consensus, Index: 7}
	require.NoError(t, server.BindPeer(id, client.publicKey, ""))
	expectSender(t, server, client, id)
	require.NoError(t, server.BindPeer(id, client.publicKey, ""))
	r := server.getRemote(id)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.links[bulkLane].active == nil {
		t.Error("the bulk lane has no connection after an unchanged binding")
	}
}

func TestMembersTakePrecedenceOverBindings(t *testing.T) {
	server, client := startUnlistedPair(t)
	boundID, memberID := peer.ID{Role: peer.Worker}, peer.ID{Role: peer.Consensus, Index: 1}
	require.ErrorContains(t, server.BindPeer(boundID, server.publicKey, ""), "belongs to consensus-0")
	require.ErrorContains(t, server.BindPeer(server.config.Self, client.publicKey, ""), "it is registered")
	require.NoError(t, server.BindPeer(boundID, client.publicKey, ""))
	require.NoError(t, server.UpdatePeers([]Peer{{ID: memberID, Key: client.publicKey}}))
	require.NoError(t, server.BindPeer(boundID, [32]byte{}, ""))
	expectSender(t, server, client, memberID)
}

// After a verifier's restart, workers dial it before their executors have named them again.
func TestVerifierRefusesAnUnboundKeyWithoutWarning(t *testing.T) {
	t.Parallel()
	config := makeConfigs(t, 1)[0]
	config.Self.Role, config.Peers[0].ID.Role = peer.Verifier, peer.Verifier
	verifier, worker := startNode(t, config), startNode(t, makeGatewayConfig(config.Peers, 0))
	c, err := worker.dialLane(config.Peers[0], controlLane)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	if _, err := c.tls.Read(make([]byte, 1)); err == nil {
		t.Fatal("the verifier admitted an unbound key")
	}
	if verifier.stop(); verifier.log.contains("level=WARN") {
		t.Error("the verifier logged a warning")
	}
}
