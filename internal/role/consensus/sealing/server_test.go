package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

func TestResultHeadersAreServed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 4})
	n.runBlocks(3, 0)
	n.waitUntilSealed()
	var headers []protocol.ResultHeader
	n.world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
		node.Handle(env, func(_ peer.ID, fragment *fetch.Fragment) {
			require.NoError(t, wire.Decode(fragment.Data, wire.Func(func(c *wire.Codec) { wire.List(c, &headers, 3) })))
		}, peer.Consensus)
		fetchtest.SendRequest(env, n.nodes[0].ID(), fetch.Headers, &heights.Range{First: 2, Last: 3})
		return nil
	})
	require.True(t, n.world.RunUntil(func() bool { return len(headers) > 0 }, time.Second))
	seals := n.sealers[0].ListSeals(2, 3)
	require.Equal(t, []protocol.ResultHeader{seals[1].Header, seals[0].Header}, headers)
}

func TestFaultyThirdDoesNotExcludeSealRequests(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 64})
	n.runBlocks(1, 0)
	n.waitUntilSealed()
	server, requester, request := n.nodes[0].ID(), n.nodes[1], &protocol.SealRequest{FromHeight: 1}
	for _, faulty := range n.nodes[len(n.nodes)-n.committee.GetFaultBound(peer.Consensus):] {
		node.Repeat(faulty.Env(), replyInterval/5, func() { faulty.Env().Send(request, server) })
	}
	n.world.RunFor(500 * time.Millisecond)
	isAnswered := false
	node.Handle(requester.Env(), func(peer.ID, *protocol.SealRecords) { isAnswered = true }, peer.Consensus)
	node.Repeat(requester.Env(), sealRequestTimeout, func() { requester.Env().Send(request, server) })
	if !n.world.RunUntil(func() bool { return isAnswered }, 3*time.Second) {
		t.Fatalf("%s did not answer %s", server, requester.ID())
	}
}
