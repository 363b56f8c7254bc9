package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestAnnouncementReachesNearAndDistantLeadersTogetherWhileTheirRequestsLast(t *testing.T) {
	f := newFixture(t)
	near, distant := peer.ID{Role: peer.Consensus}, peer.ID{Role: peer.Consensus, Index: 1}
	f.world.SetNetwork(simulation.Network{Delay: time.Millisecond})
	f.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if from == distant || to == distant {
			return 30 * time.Millisecond
		}
		return 0
	})
	f.collector.connectPeers()
	arrivals := map[peer.ID][]time.Time{}
	for _, id := range f.committee.ListIDs(peer.Consensus) {
		node.Handle(f.nodes[id].Env(), func(peer.ID, *protocol.BatchAnnouncement) { arrivals[id] = append(arrivals[id], f.world.Now()) }, peer.Collector)
	}
	for _, id := range []peer.ID{near, distant} {
		f.nodes[id].Env().Send(&protocol.AnnouncementRequest{}, authorID)
	}
	f.runFor(40 * time.Millisecond)
	f.collector.announcer.recordDuration(80 * time.Millisecond)
	dueAt := f.world.Now().Add(36 * time.Millisecond)
	for range 2 {
		f.collector.announcer.announceBatch(protocol.BatchHeader{})
		f.runFor(protocol.AnnouncementViews * f.collector.announcer.blockInterval)
	}
	require.Equal(t, map[peer.ID][]time.Time{near: {dueAt}, distant: {dueAt}}, arrivals)
}
