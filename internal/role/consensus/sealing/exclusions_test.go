package sealing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/knownissue"
)

// missSeals returns a network that has sealed heights 1 and 2 without node 0, which has shared the draw of a wrong result of
// executors 0 and 1 at height 1. The other nodes have done so too, unless isSharedAlone.
func missSeals(t *testing.T, isSharedAlone bool) *testNetwork {
	n := newTestNetwork(t, networkOptions{})
	n.executors.honest = nil
	withholdChunks(n)
	if isSharedAlone {
		n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
			return from.Role == peer.Consensus || to == n.nodes[0].ID()
		})
	}
	n.runBlocks(2, 1)
	wrong := n.executors.makeResult(1, 1)
	n.executors.signResult(wrong, 0, 1)
	n.world.RunFor(time.Second)
	require.True(t, n.sealers[0].table.heights[1].findResult(wrong.id).shared)
	n.executors.nodes[0].Crash()
	n.executors.nodes[1].Crash()
	n.world.SetFilter(func(_, to peer.ID, _ node.Message) bool { return to != n.nodes[0].ID() })
	n.executors.signResult(n.executors.getCorrect(1), 2, 3)
	n.executors.signResult(n.executors.getCorrect(2), 2, 3)
	require.True(t, n.world.RunUntil(func() bool { return n.getSealedHeight() == 2 }, testTimeout))
	require.Zero(t, n.sealers[0].table.getSealedHeight())
	return n
}

// canDraw reports whether node 0 would count signers toward a result at distance above its seal.
func canDraw(n *testNetwork, distance uint64, signers ...int) bool {
	table, signatures := n.sealers[0].table, []protocol.NodeSignature{}
	for _, index := range signers {
		signatures = append(signatures, protocol.NodeSignature{Index: index})
	}
	return table.commitments.SpendAttempts(table.getChain(), &protocol.ResultHeader{Height: table.getSealedHeight() + distance}, signatures) != nil
}

func isExcluded(n *testNetwork, executor int) bool {
	_, found, err := n.sealers[0].store.Get(makeExclusionKey(&n.committee.Executors[executor]))
	require.NoError(n.t, err)
	return found
}

// No other node has seen the wrong result.
func TestExclusionOutlastsAMissedSeal(t *testing.T) {
	t.Parallel()
	for name, skipSeals := range map[string]func(*testNetwork){
		"the node enters the next epoch": func(n *testNetwork) {
			next := *n.committee
			next.Epoch, next.Previous, next.Transition = 1, n.committee, &protocol.Transition{Block: *n.blocks[2], Record: *n.records[2]}
			n.committee = &next
			n.nodes[0].Restart()
		},
		"the node skips deleted records": func(n *testNetwork) { n.sealers[0].table.skipToRecord(n.records[2]) },
		"the node deletes the blocks first": func(n *testNetwork) {
			n.sealers[0].DeleteBelow(2)
			n.sealers[0].table.skipToRecord(n.records[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := missSeals(t, true)
			for _, other := range n.nodes[1:] {
				other.Crash()
			}
			skipSeals(n)
			n.world.RunFor(time.Second)
			n.nodes[0].Restart()

			// One executor refuses at first, and another serves the wrong result.
			isServing := false
			ancestry.ServeHeaders(n.executors.nodes[2].Env(), fetch.NewServer(n.executors.nodes[2].Env()), func(height uint64) (*protocol.ResultHeader, error) {
				return &n.executors.makeResult(height, 1).result.Header, nil
			})
			ancestry.ServeHeaders(n.executors.nodes[3].Env(), fetch.NewServer(n.executors.nodes[3].Env()), func(height uint64) (*protocol.ResultHeader, error) {
				if !isServing {
					return nil, ancestry.ErrUnproven
				}
				return &n.records[height].Approved.Result.Header, nil
			})
			n.world.SetFilter(nil)
			n.world.RunFor(10 * time.Second)
			require.False(t, canDraw(n, protocol.MaxDrawnHeights, 0, 1), "height 1 still counts")
			require.True(t, canDraw(n, protocol.MaxDrawnHeights-1, 0, 1))

			isServing = true
			require.True(t, n.world.RunUntil(func() bool { return isExcluded(n, 0) }, testTimeout))
			for range 2 {
				require.False(t, canDraw(n, 1, 0, 2) || canDraw(n, 1, 1, 2))
				require.True(t, canDraw(n, protocol.MaxDrawnHeights, 2, 3))
				n.world.RunFor(time.Second)
				n.nodes[0].Restart()
			}
		})
	}
}

func loseDisk(n *testNetwork) {
	n.abstentions[0] = n.getTip().Height
	n.world.SetFilter(nil)
	n.nodes[0].RestartWithEmptyDisk()
	n.waitUntilSealed()
	n.world.RunFor(2 * voteRepeatInterval)
}

func TestNodeWithALostDiskLearnsAnExclusionFromItsPeers(t *testing.T) {
	t.Parallel()
	n := missSeals(t, false)
	loseDisk(n)
	require.True(t, isExcluded(n, 0))
	require.False(t, canDraw(n, 1, 0, 2))
}

// drawUnconvictedResult returns a network that has drawn a wrong result at height 1 and sealed heights 1 and 2 without node 0.
// Nodes 0 and 1 have counted executors 0 and 1 toward it, and node 2 the other two, so no conviction has more than f votes.
func drawUnconvictedResult(t *testing.T) *testNetwork {
	n := newTestNetwork(t, networkOptions{})
	n.executors.honest = nil
	n.runBlocks(2, 1)
	wrong, isDrawn := n.executors.makeResult(1, 1), false
	wrongRecipients, rightRecipients := [][]int{{0, 1}, {0, 1}, {2}, {2}}, [][]int{{2}, {2}, {1, 3}, {1, 3}}
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		if signed, isSigned := message.(*protocol.SignedResult); isSigned && signed.Result.Header.Height == 1 {
			if signed.Result.Header.ComputeID() == wrong.id {
				return !isDrawn && slices.Contains(wrongRecipients[from.Index], to.Index)
			}
			return slices.Contains(rightRecipients[from.Index], to.Index)
		}
		isChunk := isType[*protocol.ChunkPush](message) || isType[*protocol.VerifyRequest](message)
		return to != n.nodes[0].ID() && (isDrawn || !isChunk)
	})
	n.executors.signResult(wrong, 0, 1, 2, 3)
	n.world.RunFor(time.Second)
	require.NotNil(t, wrong.draw)
	isDrawn = true
	n.executors.signResult(n.executors.getCorrect(1), 0, 1, 2, 3)
	n.executors.signResult(n.executors.getCorrect(2), 0, 1, 2, 3)
	require.True(t, n.world.RunUntil(func() bool { return n.getSealedHeight() == 2 }, testTimeout))
	return n
}

func TestLostDiskGivesTheSignersOfADrawnWrongResultNoAttempt(t *testing.T) {
	t.Parallel()
	n := drawUnconvictedResult(t)
	loseDisk(n)
	n.abstentions[0] = 0
	for range 2 {
		require.False(t, isExcluded(n, 0))
		require.False(t, canDraw(n, 1, 0, 1, 2, 3))
		require.ErrorContains(t, n.sealers[0].CheckVoting(), "abstaining from draws")
		n.nodes[0].Restart()
		n.world.RunFor(5 * time.Second)
	}

	// Node 1 is clear once the chain has convicted its signers, and node 3 has always been.
	for _, sealer := range n.sealers {
		sealer.decisions.voteToConvict(protocol.ConvictWrongResult, 0)
		sealer.decisions.voteToConvict(protocol.ConvictWrongResult, 1)
	}
	n.runBlocksUntil("the convictions", 0, func(chainState *protocol.ChainState) bool { return chainState.ConvictedExecutors.Count() == 2 })
	n.world.RunFor(time.Second)
	require.False(t, canDraw(n, 1, 2, 3), "the blocks with the convictions have no seal")
	n.executors.honest = []int{2, 3}
	for height := uint64(3); height <= n.getTip().Height; height++ {
		n.executors.signResult(n.executors.getCorrect(height), 2, 3)
	}
	n.waitUntilSealed()
	require.True(t, n.world.RunUntil(func() bool { return n.sealers[0].CheckVoting() == nil }, testTimeout))
	require.False(t, canDraw(n, 1, 0, 1))
	require.True(t, canDraw(n, 1, 2, 3))
}

// loseDiskInNextEpoch empties node 0 in the epoch after an unconvicted wrong result. The nodes in joiners enter that epoch with an empty disk.
func loseDiskInNextEpoch(t *testing.T, joiners ...int) *testNetwork {
	n := drawUnconvictedResult(t)
	n.world.SetFilter(nil)
	n.waitUntilSealed()
	next := *n.committee
	next.Epoch, next.Previous, next.Transition = 1, n.committee, &protocol.Transition{Block: *n.blocks[2], Record: *n.records[2]}
	n.committee = &next
	for index, member := range n.nodes {
		if slices.Contains(joiners, index) {
			member.RestartWithEmptyDisk()
		} else {
			member.Restart()
		}
	}
	n.world.RunFor(time.Second)
	require.False(t, canDraw(n, 1, 0, 1))
	loseDisk(n)
	return n
}

func TestClearanceNeedsTheConvictionsOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	require.False(t, canDraw(loseDiskInNextEpoch(t), 1, 0, 1))
}

// Node 1 stands for the successor of a node that has shared the wrong result. Its report and that of node 3 are q-1.
func TestJoinerClearsNoLostDiskOfAnEarlierWrongResult(t *testing.T) {
	t.Parallel()
	var err error
	if canDraw(loseDiskInNextEpoch(t, 1), 1, 0, 1) {
		err = errors.New("executors 0 and 1 have new attempts at node 0, although no executor is convicted")
	}
	knownissue.ExpectFailure(t, err)
}

// No other node has shared the wrong result, so it had no draw. Node 0 cannot tell this run from one in which executors 0 and 1 are honest.
func TestLostDiskIsClearedIfNoWrongResultWasDrawn(t *testing.T) {
	t.Parallel()
	n := missSeals(t, true)
	loseDisk(n)
	for _, other := range n.nodes[1:] {
		other.Crash()
	}
	for range 2 {
		require.NoError(t, n.sealers[0].CheckVoting())
		require.True(t, canDraw(n, 1, 0, 1))
		n.nodes[0].Restart()
		n.world.RunFor(time.Second)
	}
}

// Node 0 has counted executors 0 and 1 toward a wrong result, and has not yet compared it with the seal.
func TestNodeWithAMissedAttemptReportsNoClearHeight(t *testing.T) {
	t.Parallel()
	n := missSeals(t, true)
	n.sealers[0].table.skipToRecord(n.records[2])
	require.Zero(t, n.sealers[0].makeSealStatus(true).ClearHeight)
}
