package chaincopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestHeightsReachEveryNodeWithAResultOrAfterOneDelay(t *testing.T) {
	const nodeCount, distantDelay = 2 * maxDirectCount, 40 * time.Millisecond
	genesis, _ := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: nodeCount, Executors: 1, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	world := simulation.NewWorld(1, simulation.Options{Network: simulation.Network{Delay: time.Millisecond}})
	world.SetLinkDelay(func(from, to peer.ID) time.Duration { return time.Duration((from.Index^to.Index)&1) * distantDelay })
	ids := committee.ListIDs(peer.Consensus)
	var trackers []*SyncTracker
	for _, id := range ids {
		trackers = append(trackers, StartSyncTracker(world.AddNode(id, nil).Env(), committee, func() {}))
	}
	env := world.AddNode(peer.ID{Role: peer.Executor}, nil).Env()
	env.Connect(ids...)
	blockCopy, noticeCount := &BlockCopy{notices: &noticeSender{env: env, consensus: ids}}, 0
	world.AddObserver(func(_, _ peer.ID, message node.Message) {
		if _, isNotice := message.(*SyncNotice); isNotice {
			noticeCount++
		}
	})
	requireHeight := func(height uint64) {
		world.RunFor(2*distantDelay + 5*time.Millisecond)
		for index, tracker := range trackers {
			require.Equal(t, height, tracker.GetCopiedHeight(), "node %d", index)
		}
	}

	blockCopy.notices.sendNotice(protocol.SyncedHeights{Height: 1})
	requireHeight(1)
	require.Equal(t, nodeCount, noticeCount)

	noticeCount = 0
	blockCopy.notices.sendNotice(protocol.SyncedHeights{Height: 2})
	env.Send(&protocol.SignedResult{Synced: blockCopy.TakeHeights()}, ids...)
	requireHeight(2)
	blockCopy.notices.repeatNotice()
	require.Less(t, noticeCount, nodeCount/2)
	require.Positive(t, noticeCount)

	noticeCount = 0
	blockCopy.notices.repeatNotice()
	require.Equal(t, nodeCount, noticeCount)
}
