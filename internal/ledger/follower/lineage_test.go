package follower

import (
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

// makeClone returns a ledger with the same keys that shares the heights up to sharedHeight, and ends at tipHeight.
func (f *fixture) makeClone(sharedHeight, tipHeight uint64) *fixture {
	clone, count := *f, sharedHeight+1
	clone.blocks, clone.finalizations, clone.records = slices.Clone(f.blocks[:count]), slices.Clone(f.finalizations[:count]), slices.Clone(f.records[:count])
	for clone.getHeight() < tipHeight {
		clone.appendHeight(f.world.Now().Add(time.Millisecond))
	}
	return &clone
}

// serveClone makes the node with id send the blocks, records, statuses and IDs of clone in place of its own.
func (f *fixture) serveClone(id peer.ID, clone *fixture) {
	f.faults[id] = func(_ *fixture, message node.Message) node.Message {
		switch message := message.(type) {
		case *protocol.FinalizedBlocks:
			if len(message.Blocks) > 0 {
				return clone.makeBlocks(message.Blocks[0].Header.Height)
			}
		case *protocol.SealRecords:
			if len(message.Records) > 0 {
				return clone.makeRecords(getRecordHeight(&message.Records[0]))
			}
		case *protocol.IDReply:
			return clone.makeIDReply(&message.Request)
		}
		return clone.makeStatus(clone.getHeight())
	}
}

// All sources, which are f nodes, serve the clone and push each of its heights.
func TestFollowerAboveTheForkAdoptsNothingOfAClone(t *testing.T) {
	f := newFixture(t, false)
	f.extendChain(6, 100*time.Millisecond)
	clone := f.makeClone(5, 40)
	for _, s := range f.follower.sources {
		f.serveClone(s.id, clone)
		for height := uint64(1); height <= clone.getHeight(); height++ {
			f.nodes[s.id.Index].Env().Send(clone.makeBlocks(height), followerID)
			f.nodes[s.id.Index].Env().Send(clone.makeRecords(height), followerID)
		}
	}
	f.follower.config.OnStatus = func() { f.requireGenuineStatus(f.follower) }
	f.follower.config.OnRun = func(run *protocol.FinalizedBlocks) {
		last := &run.Blocks[len(run.Blocks)-1].Header
		require.Equal(t, f.blocks[last.Height].Header.ComputeID(), last.ComputeID())
	}
	f.world.RunFor(2 * time.Second)
	f.extendChain(20, time.Second)
	f.requireCaughtUp()
}

// After a restart, the only adopted IDs are those of the epoch's start, which the clone's chain extends too.
func TestRestartedFollowerAboveTheForkDeliversNothingOfAClone(t *testing.T) {
	const sharedHeight, committedHeight = 5, 8
	f := newFixture(t, false)
	f.world.SetFilter(func(peer.ID, peer.ID, node.Message) bool { return false })
	f.extendChain(committedHeight, time.Millisecond)
	f.follower.config.GetCommittedSeal = f.records[committedHeight].GetSeal
	f.follower.SetBlockRange(committedHeight+1, 1<<40)
	f.follower.SetSealRange(committedHeight+1, 1<<40)
	var blocks []protocol.Block
	var records []protocol.SealRecord
	f.follower.blocks.callback = func(block *protocol.Block) { blocks = append(blocks, *block) }
	f.follower.seals.callback = func(record *protocol.SealRecord) { records = append(records, *record) }

	clone, faultyID := f.makeClone(sharedHeight, 2*committedHeight), f.follower.sources[0].id
	f.serveClone(faultyID, clone)
	f.world.SetFilter(func(sender, _ peer.ID, _ node.Message) bool { return sender == faultyID })
	for height := uint64(1); height <= clone.getHeight(); height++ {
		f.nodes[faultyID.Index].Env().Send(clone.makeBlocks(height), followerID)
		f.nodes[faultyID.Index].Env().Send(clone.makeRecords(height), followerID)
		f.world.RunFor(10 * time.Millisecond)
	}
	require.Zero(t, len(blocks)+len(records), "blockCount=%d, recordCount=%d", len(blocks), len(records))

	f.world.SetFilter(nil)
	f.extendChain(committedHeight, time.Second)
	require.Equal(t, f.blocks[committedHeight+1:], blocks)
	require.Equal(t, f.records[committedHeight+1:], records)
}

func (f *fixture) requireGenuineStatus(follower *Follower) {
	tip, result := follower.GetTip(), follower.GetLatestSeal().Header
	require.LessOrEqual(f, max(tip.Height, result.Height), f.getHeight())
	require.Equal(f, f.blocks[tip.Height].Header.ComputeID(), tip.ComputeID())
	require.Equal(f, f.records[result.Height].Approved.Result.Header.ComputeID(), result.ComputeID())
}

func TestFollowerFarBehindTakesNoHigherTipOfAClone(t *testing.T) {
	f := newFixture(t, false)
	f.setRanges(0, 0)
	f.world.SetFilter(func(peer.ID, peer.ID, node.Message) bool { return false })
	f.extendChain(2*maxGapHeights, time.Millisecond)
	clone := f.makeClone(10, 4*maxGapHeights)
	for _, s := range f.follower.sources[1:] {
		f.serveClone(s.id, clone)
	}
	f.follower.config.OnStatus = func() { f.requireGenuineStatus(f.follower) }
	f.world.SetFilter(nil)
	hasReachedTip := func() bool {
		return min(f.follower.GetTip().Height, f.follower.GetLatestSeal().Header.Height) == f.getHeight()
	}
	require.True(t, f.world.RunUntil(hasReachedTip, time.Minute))
}

// The consumer commits none of the clone's records, which end below, at or above the honest nodes' height.
func TestRecordsOfACloneAtTheForkAreRevoked(t *testing.T) {
	const sharedHeight, honestHeight = 3, 8
	for _, cloneHeight := range []uint64{sharedHeight + 1, honestHeight, sharedHeight + maxReplyCount} {
		t.Run(fmt.Sprintf("cloneHeight=%d", cloneHeight), func(t *testing.T) {
			f := newFixture(t, false)
			f.extendChain(sharedHeight, 100*time.Millisecond)
			var delivered []protocol.SealRecord
			revocationCount := 0
			f.follower.seals.callback = func(record *protocol.SealRecord) { delivered = append(delivered, *record) }
			f.follower.config.GetCommittedSeal = f.records[sharedHeight].GetSeal
			f.follower.config.OnSealsRevoked = func() {
				delivered, revocationCount = nil, revocationCount+1
				f.follower.SetSealRange(sharedHeight+1, 1<<40)
			}
			records := f.makeClone(sharedHeight, cloneHeight).makeRecords(sharedHeight + 1)
			faulty := f.nodes[f.follower.sources[0].id.Index].Env()
			node.Repeat(faulty, time.Millisecond, func() { faulty.Send(records, followerID) })
			f.world.RunFor(100 * time.Millisecond)
			require.Len(t, delivered, len(records.Records))

			f.extendChain(honestHeight-sharedHeight, 100*time.Millisecond)
			f.world.RunFor(10 * time.Second)
			require.Equal(t, 1, revocationCount)
			require.Equal(t, f.records[sharedHeight+1:], delivered)
			f.requireGenuineStatus(f.follower)
		})
	}
}

func TestFollowerAtTheTipSendsNoIDRequest(t *testing.T) {
	f := newFixture(t, false)
	f.world.AddObserver(func(_, _ peer.ID, message node.Message) {
		require.IsNotType(t, &protocol.IDRequest{}, message)
	})
	f.extendChain(100, 50*time.Millisecond)
	f.requireCaughtUp()
}

func TestFollowerAtTheForkDeliversNoBlockOfAClone(t *testing.T) {
	f := newFixture(t, false)
	f.extendChain(3, 100*time.Millisecond)
	var err error
	f.follower.blocks.callback = func(block *protocol.Block) {
		err = fmt.Errorf("OnBlock received the clone's block at height %d", block.Header.Height)
	}
	f.nodes[0].Env().Send(f.makeClone(3, 4).makeBlocks(4), followerID)
	f.world.RunFor(time.Second)
	knownissue.ExpectFailure(t, err)
}
