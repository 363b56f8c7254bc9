package transport

import (
	"testing"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestNodesOfALargeRoleShareTheInboundRate(t *testing.T) {
	transport := &Transport{directory: map[peer.ID]*Peer{}, remotes: map[peer.ID]*remote{}}
	for role, row := range map[peer.Role]struct{ nodeCount, messagesPerSecond int }{
		peer.Verifier: {546, 1024}, peer.Collector: {280, 1927}, peer.Consensus: {64, 8192}, peer.Executor: {10, 32768}, peer.Worker: {64, 32768},
	} {
		for _, id := range peer.ListIDs(role, row.nodeCount) {
			transport.directory[id] = &Peer{ID: id}
		}
		limiter := transport.getRemote(peer.ID{Role: role}).links[controlLane].rate
		if actual := int(limiter.Limit()) / frameRateCost; actual != row.messagesPerSecond || limiter.Burst() < readStepBytes {
			t.Errorf("a %s may send %d messages per second with a burst of %d bytes, expected %d and at least %d",
				role, actual, limiter.Burst(), row.messagesPerSecond, readStepBytes)
		}
	}
}
