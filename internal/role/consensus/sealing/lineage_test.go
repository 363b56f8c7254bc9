package sealing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/knownissue"
)

// The clone forks at height 2. Its record of that height has the right parent, and the next one does not.
func TestCatchUpRefusesTheSealOfAnotherBlock(t *testing.T) {
	t.Parallel()
	clone := newTestNetwork(t, networkOptions{})
	clone.runBlocks(1, 0)
	clone.world.RunFor(blockInterval)
	clone.runBlocks(2, 0)
	clone.waitUntilSealed()
	for _, cloneHeight := range []uint64{2, 3} {
		n := newTestNetwork(t, networkOptions{})
		lagging, faulty := n.nodes[0], n.nodes[1]
		lagging.Crash()
		n.runBlocks(maxPendingHeights+10, 0)
		n.waitUntilSealed()
		require.Equal(t, n.records[1].GetSeal(), clone.records[1].GetSeal())

		reply := &protocol.SealRecords{}
		for _, record := range append(n.records[1:cloneHeight:cloneHeight], clone.records[cloneHeight]) {
			reply.Records = append(reply.Records, *record)
		}
		node.Handle(faulty.Env(), func(sender peer.ID, _ *protocol.SealRequest) { faulty.Env().Send(reply, sender) }, peer.Consensus)
		n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
			return !isType[*protocol.SealRecords](message) || message == node.Message(reply)
		})
		lagging.Restart()
		require.True(t, n.world.RunUntil(func() bool { return n.sealers[0].faulty.hasPeer(faulty.ID()) }, testTimeout))
		require.Equal(t, cloneHeight-1, n.sealers[0].table.getSealedHeight())
		n.world.SetFilter(nil)
		n.waitUntilSealed()
	}
}

// Block 1 precedes the fork. The clone seals all of its batches, and the original voids one.
func TestSealOfACloneWithOtherVoidsIsRefused(t *testing.T) {
	t.Parallel()
	clone := newTestNetwork(t, networkOptions{})
	clone.runBlocks(2, 2)
	clone.waitUntilSealed()
	n, header := splitVotes(t, 3), &clone.records[1].Approved.Result.Header
	require.Equal(t, n.blocks[1].Header.ComputeID(), header.BlockID)
	checkErr := n.sealers[3].table.checkLineage(header)
	n.runBlocks(10, 0)
	n.waitUntilSealed()
	expectSet(t, "Voided", n.records[1].Approved.Result.Header.Voided, 1)
	var err error
	if checkErr == nil {
		err = fmt.Errorf("the clone's seal of height %d was admissible, although the original has voided a batch there", header.Height)
	}
	knownissue.ExpectFailure(t, err)
}
