package sealing

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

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

// makeCloneRecord returns the record of height 1 of a ledger that has sealed all batches of that block.
func makeCloneRecord(t *testing.T) *protocol.SealRecord {
	clone := newTestNetwork(t, networkOptions{})
	clone.runBlocks(2, 2)
	clone.waitUntilSealed()
	return clone.records[1]
}

// offerRecord gives record to node 3 as a notice and as a fetched record, and reports whether the node has taken it.
func offerRecord(n *testNetwork, record *protocol.SealRecord) (isTaken bool) {
	header, sender, sealer := &record.Approved.Result.Header, n.nodes[0], n.sealers[3]
	require.Equal(n.t, n.blocks[1].Header.ComputeID(), header.BlockID)
	sealer.onSeal = func(sealed *protocol.SealRecord) { isTaken = isTaken || sealed.Signature == record.Signature }
	sender.Env().Send(&sealNotice{Height: 1, ResultID: header.ComputeID(), Signature: record.Signature}, n.nodes[3].ID())
	n.world.RunFor(blockInterval)
	sealer.handleFetchedRecords(sender.ID(), []*protocol.SealRecord{record})
	n.world.RunFor(blockInterval)
	sealer.onSeal = n.checkSeal
	return isTaken
}

// Block 1 precedes the fork. The clone seals all of its batches, and the original voids one. Node 3 has voted for the clone's result.
func TestSealOfACloneWithOtherVoidsIsRefused(t *testing.T) {
	t.Parallel()
	record := makeCloneRecord(t)
	for name, blockCount := range map[string]int{"before the void": 0, "after the void": 1, "after the chain has the seal": 30} {
		n := splitVotes(t, 3)
		n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
			return to != n.nodes[3].ID() || !isType[*sealVote](message) && !isType[*protocol.SealRecords](message)
		})
		n.runBlocks(blockCount, 0)
		require.Equal(t, blockCount > 1, n.getTip().ChainState.SealedHeight > 0, name)
		require.False(t, offerRecord(n, record), name)
		n.world.SetFilter(nil)
		n.runBlocks(10, 0)
		n.waitUntilSealed()
		expectSet(t, "Voided", n.records[1].Approved.Result.Header.Voided, 1)
	}
}

// The clone signs while block 1 is live, so its seal equals that of an honest combiner.
func TestSealOfACloneAtALiveForkIsRefused(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ApprovalSums](message) })
	n.runBlocks(2, 2)
	var err error
	if offerRecord(n, makeCloneRecord(t)) {
		err = errors.New("node 3 has taken the clone's seal of height 1, at which the other nodes can still void a batch")
	}
	knownissue.ExpectFailure(t, err)
}

// Faulty node 0 offers node 2 the clone's seal while block 1 is live, and node 3 only later. Nodes 0 to 2 have certified a void.
func TestMisledNodeSpreadsNoOldSealOfAClone(t *testing.T) {
	t.Parallel()
	n, record := newTestNetwork(t, networkOptions{}), makeCloneRecord(t)
	faulty, misled, subject := n.nodes[0].ID(), n.nodes[2].ID(), n.nodes[3].ID()
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ApprovalSums](message) })
	n.runBlocks(2, 2)
	n.reportMissing(1, 1, 0, 1, 2)
	require.True(t, n.world.RunUntil(func() bool { return len(n.sealers[1].ListDecisions()) > 0 }, testTimeout))

	isHealed := false
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		return !isType[*protocol.ApprovalSums](message) && (from != misled || isHealed && to == subject)
	})
	n.sealers[2].onSeal = nil
	n.sealers[2].handleFetchedRecords(faulty, []*protocol.SealRecord{record})
	require.Zero(t, n.sealers[2].table.getSealedHeight(), "one sender does not suffice for a node that has attested a void")
	n.world.RunFor(2 * protocol.MinCloneDelay)
	require.False(t, offerRecord(n, record), "one sender does not suffice for an old seal")

	isHealed, n.sealers[3].onSeal = true, nil
	n.world.RunFor(3 * probeInterval)
	require.Equal(t, protocol.Decision{Kind: protocol.VoidBatch, Height: 1, Index: 1}, n.sealers[1].ListDecisions()[0].Decision)
	require.Zero(t, n.sealers[3].table.getSealedHeight(), "node 1 has the certificate of a void at height 1")
}

// The clone's result of the skipped-to height has this chain's block and voids, but another parent.
func TestSkipRefusesASealWithAnotherParent(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.nodes[0].Crash()
	n.runBlocks(20, 0)
	n.waitUntilSealed()
	n.nodes[0].Restart()
	table, forged := n.sealers[0].table, *n.records[5]
	forged.Approved.Result.Header.Parent[0]++
	_, err := table.checkSkip(append([]*protocol.SealRecord{&forged}, n.records[6:]...))
	require.ErrorContains(t, err, "the seal of height 5")
	isProven, err := table.checkSkip(n.records[5:])
	require.NoError(t, err)
	require.True(t, isProven)
}

// Most nodes are no combiners, and no block records a seal.
func TestSealsOfOldBlocksReachEveryNode(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 19})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ApprovalSums](message) })
	n.runBlocks(2, 1)
	n.world.RunFor(protocol.MinCloneDelay + time.Second)
	n.world.SetFilter(nil)
	n.waitUntilSealed()
}

// Node 3 has voted for the seal. A clone's certificate of the void would be valid too.
func TestVoidNeedsTheOwnVoteOrAQuorum(t *testing.T) {
	t.Parallel()
	void := protocol.Decision{Kind: protocol.VoidBatch, Height: 1, Index: 1}
	n := splitVotes(t, 2)
	require.NoError(t, n.sealers[0].CheckDecision(void))
	require.ErrorContains(t, n.sealers[3].CheckDecision(void), "received 2 of its votes, expected 3")
	require.ErrorContains(t, n.sealers[3].CheckDecision(protocol.Decision{Kind: protocol.ConvictWrongResult}), "received 0 of its votes, expected 2")
	require.NoError(t, splitVotes(t, 3).sealers[3].CheckDecision(void))
}

func TestSealOfAnOldBlockSpreadsFromItsHolders(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkOldSealsSpread(t, 1))
}

func TestSeveralOldSealsSpreadTogether(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkOldSealsSpread(t, 10))
}

// checkOldSealsSpread returns an error unless every running node gets heightCount seals within three probes. f nodes are down,
// so the others cannot form the seals again without their holders. No block records them.
func checkOldSealsSpread(t *testing.T, heightCount int) (err error) {
	const nodeCount, faultBound = 19, 6
	for _, holderCount := range []int{1, faultBound, 2 * faultBound} {
		n := newTestNetwork(t, networkOptions{consensusCount: nodeCount})
		n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ApprovalSums](message) })
		n.runBlocks(heightCount, 1)
		n.world.RunFor(protocol.MinCloneDelay + time.Second)
		n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
			return to.Index < holderCount || !isType[*sealVote](message) && !isType[*sealNotice](message) && !isType[*protocol.SealRecords](message)
		})
		isSealedBelow := func(count int) bool {
			return !slices.ContainsFunc(n.sealers[:count], func(s *Sealer) bool { return s.table.getSealedHeight() < uint64(heightCount) })
		}
		require.True(t, n.world.RunUntil(func() bool { return isSealedBelow(holderCount) }, testTimeout))
		for index, member := range n.nodes {
			if index >= nodeCount-faultBound {
				member.Crash()
			} else if index >= holderCount {
				require.Zero(t, n.sealers[index].table.getSealedHeight())
				member.Restart()
			}
		}
		n.world.SetFilter(nil)
		if !n.world.RunUntil(func() bool { return isSealedBelow(nodeCount - faultBound) }, 3*probeInterval) {
			err = errors.Join(err, fmt.Errorf("holderCount=%d: a running node is below height %d after %s", holderCount, heightCount, 3*probeInterval))
		}
	}
	return err
}
