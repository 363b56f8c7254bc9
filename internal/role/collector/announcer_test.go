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

func TestAuthorAnnouncesNothingWhileItsClusterLacksAMajority(t *testing.T) {
	f := newFixture(t)
	f.separateSites()
	leader, announcementCount := f.nodes[peer.ID{Role: peer.Consensus, Index: 1}].Env(), 0
	node.Handle(leader, func(peer.ID, *protocol.BatchAnnouncement) { announcementCount++ }, peer.Collector)
	isAnnounced := func(duration time.Duration) bool {
		announcementCount = 0
		leader.Send(&protocol.AnnouncementRequest{}, authorID)
		f.runFor(2 * siteDelay)
		f.sendRequest(0, f.makeTransactions(1))
		f.runFor(duration)
		return announcementCount > 0
	}
	require.True(t, isAnnounced(200*time.Millisecond))
	f.setFault(silent, peer.Collector, 2, 3, 5, 6)
	require.True(t, isAnnounced(100*time.Millisecond))
	require.False(t, isAnnounced(5*time.Second), "the earlier batch is overdue")
	clear(f.faults)
	require.False(t, isAnnounced(5*time.Second), "the earlier batches were abandoned")
	require.True(t, isAnnounced(5*time.Second))
}
