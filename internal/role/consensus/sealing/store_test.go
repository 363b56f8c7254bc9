package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire/bitmap"
)

// A signature that arrives last can complete the seals of its own height and of those below.
func TestSignatureThatCompletesSealsLeavesNoRecordOfTheirHeights(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	late := n.sealers[0]
	n.world.SetFilter(func(_, to peer.ID, _ node.Message) bool { return to != n.nodes[0].ID() })
	n.runBlocks(1, 0)
	n.runBlocks(1, 1)
	require.True(t, n.world.RunUntil(func() bool { return n.getSealedHeight() == 2 }, testTimeout))
	late.HandleAccepted(n.blocks[2])
	for height := uint64(1); height <= 2; height++ {
		record := n.records[height]
		state := late.table.getHeight(height)
		state.seal = &sealNotice{Height: height, ResultID: n.executors.getCorrect(height).id, Signature: record.Signature}
		state.addResult(state.seal.ResultID, &record.Approved.Result).approved = &record.Approved
	}
	late.table.getHeight(2).results[0].signatures = n.records[2].Approved.Executors[:1]
	signer := n.records[2].Approved.Executors[1]
	late.handleSignedResult(peer.ID{Role: peer.Executor, Index: signer.Index},
		&protocol.SignedResult{Result: n.records[2].Approved.Result, Signature: signer.Signature})
	require.EqualValues(t, 2, late.table.getSealedHeight())
	require.NoError(t, late.store.Scan(storage.MakeKey(tableHeights), storage.MakeKey(tableHeights+1), func(key, _ []byte) bool {
		t.Errorf("key %x is stored, expected no value of a sealed height", key)
		return true
	}))
}

func TestStartIgnoresRecordsOfSealedHeightsAndKeepsTheOthers(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.runBlocks(1, 1)
	n.waitUntilSealed()
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*sealVote](message) })
	n.runBlocks(1, 1)
	sealed, pending := n.executors.getCorrect(1), n.executors.getCorrect(2)
	stale := &safety.AttemptRecord{Header: sealed.result.Header, Executors: bitmap.New(0, 1)}
	n.nodes[0].Env().Persist(n.sealers[0].store, makeBatch(makeHeightKey(1, kindAttempt, sealed.id), stale), nil)
	n.world.RunFor(time.Second)

	n.nodes[0].Restart()
	require.NoError(t, n.world.Err())
	table := n.sealers[0].table
	require.True(t, table.commitments.HasVoted(2, pending.id))
	conflicting := &n.executors.makeResult(2, 1).result.Header
	require.False(t, table.commitments.CastVote(table.getChain(), conflicting))
	signatures := []protocol.NodeSignature{{Index: 0}, {Index: 1}, {Index: 2}, {Index: 3}}
	require.Less(t, len(table.commitments.ListUsableSigners(table.getChain(), conflicting, signatures)), len(signatures))
	n.world.SetFilter(nil)
	n.waitUntilSealed()
}
