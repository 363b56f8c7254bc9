package replica

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
)

func TestOldSealReplyDistinguishesAnOutageOfTheArchiveFromAbsence(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.runEmptyBlocks(2 * testRetainedHeights)
	n.runUntilPruned(testSegmentHeights)
	env := n.world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env()
	var reply *fetch.Result
	node.Handle(env, func(_ peer.ID, fragment *fetch.Fragment) { reply = &fetch.Result{Data: fragment.Data} }, peer.Executor)
	node.Handle(env, func(_ peer.ID, refusal *fetch.Refusal) { reply = &fetch.Result{IsBusy: refusal.IsBusy} }, peer.Executor)
	checkReply := func(height uint64, hasSeal, isBusy bool) {
		t.Helper()
		reply = nil
		fetchtest.SendRequest(env, n.executors[0].ID(), fetch.Seal, &SealName{Height: height})
		n.world.RunFor(time.Second)
		require.NotNil(t, reply)
		require.Equal(t, hasSeal, len(reply.Data) > 0)
		require.Equal(t, isBusy, reply.IsBusy)
	}
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	checkReply(1, false, true)
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	n.world.RunFor(time.Minute)
	checkReply(1, true, false)
	checkReply(n.getSealedHeight()+1, false, false)
}
