package sealing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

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
