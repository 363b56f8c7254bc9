package follower

import (
	"fmt"
	"maps"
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
			if len(message.Blocks) > 0 && message.Blocks[0].Header.Height <= clone.getHeight() {
				return clone.makeBlocks(message.Blocks[0].Header.Height)
			}
		case *protocol.SealRecords:
			if len(message.Records) > 0 && getRecordHeight(&message.Records[0]) <= clone.getHeight() {
				return clone.makeRecords(getRecordHeight(&message.Records[0]))
			}
		case *protocol.IDReply:
			if message.Request.Height <= clone.getHeight() {
				return clone.makeIDReply(&message.Request)
			}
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

// The clone runs live, which is beyond the fault model. The consumer commits none of the clone's records, which end below, at or above the honest nodes' height.
func TestRecordsOfACloneAtTheForkAreRevoked(t *testing.T) {
	const sharedHeight, honestHeight = 3, 8
	for _, cloneHeight := range []uint64{sharedHeight + 1, honestHeight, sharedHeight + maxReplyCount} {
		t.Run(fmt.Sprintf("cloneHeight=%d", cloneHeight), func(t *testing.T) {
			f := newFixture(t, false)
			f.extendChain(sharedHeight, 100*time.Millisecond)
			var delivered []protocol.SealRecord
			revocationCount := 0
			f.follower.seals.callback = func(record *protocol.SealRecord) { delivered = append(delivered, *record) }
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

// runForEachMode runs test for a follower of blocks and seals, and for one of the status alone.
func runForEachMode(t *testing.T, test func(t *testing.T, f *fixture)) {
	for _, isStatusOnly := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStatusOnly=%t", isStatusOnly), func(t *testing.T) { test(t, newFixture(t, isStatusOnly)) })
	}
}

func TestFollowerAtTheTipSendsNoIDRequest(t *testing.T) {
	runForEachMode(t, func(t *testing.T, f *fixture) {
		f.extendChain(2, time.Second)
		f.world.AddObserver(func(_, _ peer.ID, message node.Message) {
			require.IsNotType(t, &protocol.IDRequest{}, message)
		})
		f.extendChain(200, 50*time.Millisecond)
		f.world.RunFor(2 * protocol.StatusInterval)
		f.requireCaughtUp()
	})
}

// serveCloneFromSources makes all sources, and others up to f nodes, serve clone and push its heights from firstHeight on. Only they reach
// the follower for duration. The follower must take nothing of the clone from now on.
func (f *fixture) serveCloneFromSources(clone *fixture, firstHeight uint64, duration time.Duration) {
	f.follower.config.OnStatus = func() { f.requireGenuineStatus(f.follower) }
	f.follower.config.OnSealsRevoked = func() { f.Fatal("OnSealsRevoked was called, expected no seal of the clone") }
	for _, s := range f.follower.sources {
		f.serveClone(s.id, clone)
	}
	for _, n := range f.nodes {
		if len(f.faults) < f.committee.GetFaultBound(peer.Consensus) {
			f.serveClone(n.ID(), clone)
		}
	}
	f.world.SetFilter(func(sender, _ peer.ID, _ node.Message) bool { return sender == followerID || f.faults[sender] != nil })
	for height := firstHeight; height <= clone.getHeight(); height++ {
		for _, n := range f.nodes {
			if f.faults[n.ID()] != nil {
				n.Env().Send(clone.makeBlocks(height), followerID)
				n.Env().Send(clone.makeRecords(height), followerID)
				n.Env().Send(clone.makeStatus(height), followerID)
			}
		}
		f.world.RunFor(10 * time.Millisecond)
	}
	f.world.RunFor(duration)
	f.world.SetFilter(nil)
}

// The network halts at the fork, and the clone's blocks arrive before it resumes.
func TestFollowerAtTheForkDeliversNoBlockOfAClone(t *testing.T) {
	const sharedHeight = 3
	for _, cloneHeight := range []uint64{sharedHeight + 1, 40} {
		runForEachMode(t, func(_ *testing.T, f *fixture) {
			f.extendChain(sharedHeight, 50*time.Millisecond)
			f.world.RunFor(protocol.MinCloneDelay)
			f.requireCaughtUp()
			f.serveCloneFromSources(f.makeClone(sharedHeight, cloneHeight), sharedHeight+1, time.Second)
			f.world.RunFor(2 * time.Second)
			f.extendChain(20, time.Second)
			f.world.RunFor(2 * protocol.StatusInterval)
			f.requireCaughtUp()
		})
	}
}

func TestFollowerAtALiveForkDeliversNoBlockOfAClone(t *testing.T) {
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

// The clone's last blocks are as recent as the genuine tip, and higher.
func TestFollowerReplaysThroughTheForkWithoutABlockOfAClone(t *testing.T) {
	runForEachMode(t, func(_ *testing.T, f *fixture) {
		const sharedHeight = maxReplyCount + 2
		f.world.SetFilter(func(peer.ID, peer.ID, node.Message) bool { return false })
		f.extendChain(sharedHeight, time.Millisecond)
		f.extendChain(4*maxReplyCount, protocol.MinCloneDelay/(3*maxReplyCount))
		f.serveCloneFromSources(f.makeClone(sharedHeight, 80), 1, time.Second)
		f.extendChain(20, time.Second)
		f.world.RunFor(2 * protocol.StatusInterval)
		f.requireCaughtUp()
	})
}

// No block is live by the follower's clock. The queries for a clone's heights, which nobody answers, delay no other.
func TestFollowerOfOldBlocksWaitsOneRoundTrip(t *testing.T) {
	f := newFixture(t, false)
	f.serveClone(f.follower.sources[0].id, f.makeClone(0, 100))
	for range 50 {
		f.appendHeight(f.world.Now().Add(-2 * protocol.MinCloneDelay))
		f.pushHeight()
		f.world.RunFor(50 * time.Millisecond)
		f.requireCaughtUp()
	}
}

// Several heights arrive within one round trip. With the second ages, only every other one is live when it arrives.
func TestDistantFollowerOfOldBlocksTrailsByOneRoundTrip(t *testing.T) {
	const linkDelay, interval = 80 * time.Millisecond, 50 * time.Millisecond
	for _, ages := range [][2]time.Duration{{2 * protocol.MinCloneDelay, 2 * protocol.MinCloneDelay}, {protocol.MinCloneDelay, protocol.MinCloneDelay - 2*linkDelay}} {
		f := newFixture(t, false)
		f.world.SetLinkDelay(func(_, _ peer.ID) time.Duration { return linkDelay })
		for index := range 40 {
			f.appendHeight(f.world.Now().Add(-ages[index%2]))
			f.pushHeight()
			f.world.RunFor(interval)
			pendingCount := f.getHeight() + 1 - min(f.nextBlock, f.nextSeal)
			require.LessOrEqual(t, pendingCount, uint64(3*linkDelay/interval+2), "ages=%v height=%d", ages, f.getHeight())
		}
	}
}

func TestExtendLinksKeepsOnlyTheChainOfTheTip(t *testing.T) {
	f := newFixture(t, true)
	f.extendChain(6, time.Millisecond)
	makeLinks := func(chain *fixture, firstHeight, lastHeight int) (links []link) {
		for _, block := range chain.blocks[firstHeight : lastHeight+1] {
			links = append(links, makeBlockLink(&block.Header))
		}
		return links
	}
	clone := f.makeClone(2, 6)
	status := &protocol.ChainStatus{Tip: f.blocks[6].Header, Ancestors: []protocol.BlockHeader{f.blocks[5].Header}}
	require.Equal(t, makeLinks(f, 3, 6), extendLinks(makeLinks(f, 1, 5), status, 2))
	require.Equal(t, makeLinks(f, 5, 6), extendLinks(makeLinks(f, 1, 3), status, 0))
	require.Equal(t, makeLinks(f, 5, 6), extendLinks(makeLinks(clone, 1, 4), status, 0))
	status = &protocol.ChainStatus{Tip: clone.blocks[6].Header, Ancestors: status.Ancestors}
	require.Equal(t, makeLinks(clone, 6, 6), extendLinks(makeLinks(f, 1, 5), status, 0))
}

// The operators have given up more heights than the follower keeps IDs of, so no adopted ID contradicts the new chain.
func TestFollowerLeavesAGivenUpChainThatIsFarAhead(t *testing.T) {
	f := newFixture(t, false)
	f.extendChain(10, 100*time.Millisecond)
	f.requireCaughtUp()
	for k := range kindCount {
		maps.DeleteFunc(f.follower.lineages[k].ids, func(height uint64, _ adoptedID) bool { return height < f.getHeight() })
	}
	restored := f.makeClone(2, 5)
	for _, member := range f.nodes {
		f.serveClone(member.ID(), restored)
	}
	expectedID := restored.blocks[restored.getHeight()].Header.ComputeID()
	require.True(t, f.world.RunUntil(func() bool { return f.follower.GetTip().ComputeID() == expectedID }, 10*time.Second))
}
