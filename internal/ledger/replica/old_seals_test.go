package replica

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestOldSealReplyDistinguishesAnOutageOfTheArchiveFromAbsence(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.runEmptyBlocks(2 * testRetainedHeights)
	n.runUntilPruned(testSegmentHeights)
	env := n.world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env()
	var reply *OldSealReply
	node.Handle(env, func(_ peer.ID, received *OldSealReply) { reply = received }, peer.Executor)
	checkReply := func(height uint64, hasSeal, isBusy bool) {
		t.Helper()
		reply = nil
		env.Send(&OldSealRequest{Height: height}, n.executors[0].ID())
		n.world.RunFor(time.Second)
		require.NotNil(t, reply)
		require.Equal(t, hasSeal, len(reply.Seal) > 0)
		require.Equal(t, isBusy, reply.IsBusy)
	}
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	checkReply(1, false, true)
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	n.world.RunFor(time.Minute)
	checkReply(1, true, false)
	checkReply(n.getSealedHeight()+1, false, false)
}
