package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// The collector of startWitness has saved a tip at savedHeight, which proves savedSealedHeight.
const savedHeight, savedSealedHeight = 200, 190

// startWitness returns a fixture whose collector has saved a tip, and an ancestor of that tip which is still live.
func startWitness(t *testing.T) (*fixture, protocol.BlockHeader) {
	f := newFixture(t)
	f.runFor(time.Minute)
	ancestor := protocol.BlockHeader{View: 50, Height: 50, TimeMs: uint64(f.world.Now().UnixMilli()) - 1}
	f.announceTip(f.makeHeader(savedHeight, savedSealedHeight))
	require.True(t, f.world.RunUntil(func() bool { return f.collector.chain.GetTip().Height == savedHeight }, time.Minute))
	f.requireReportedHeight(savedHeight)
	return f, ancestor
}

func (f *fixture) makeHeader(height, sealedHeight uint64) protocol.BlockHeader {
	return protocol.BlockHeader{
		View: protocol.View(height), Height: height, TimeMs: uint64(f.world.Now().UnixMilli()), ChainState: protocol.ChainState{SealedHeight: sealedHeight},
	}
}

// requireReportedHeight checks the tip that the collector shows to a starting consensus node.
func (f *fixture) requireReportedHeight(expected uint64) {
	f.Helper()
	var height uint64
	// The restart removes the handler of an earlier call.
	requester := f.nodes[peer.ID{Role: peer.Gateway}]
	requester.Restart()
	env := requester.Env()
	node.Handle(env, func(_ peer.ID, reply *chaincopy.TipReply) { height = reply.Tip.GetHeight() }, peer.Collector)
	env.Send(&chaincopy.TipRequest{}, authorID)
	f.world.RunFor(100 * time.Millisecond)
	require.Equal(f, expected, height)
}

func TestCollectorWithGivenUpHeightsFailsAtEveryStart(t *testing.T) {
	for name, isRestarted := range map[string]bool{"after an absence": true, "after a partition": false} {
		t.Run(name, func(t *testing.T) {
			f, _ := startWitness(t)
			if isRestarted {
				f.nodes[authorID].Crash()
			}
			f.runFor(time.Minute)
			f.announceTip(f.makeHeader(savedSealedHeight-1, 50))
			if isRestarted {
				f.nodes[authorID].Restart()
			}
			f.world.RunFor(10 * time.Second)
			f.announceTip(f.makeHeader(savedSealedHeight, 50))
			f.world.RunFor(10 * time.Second)
			require.ErrorContains(t, f.world.Err(), "another ledger with this genesis: empty its data directory")

			// A stopped network confirms nothing.
			f.world.ClearErr()
			f.world.SetFilter(func(from, _ peer.ID, _ node.Message) bool { return from.Role != peer.Consensus })
			f.nodes[authorID].Restart()
			f.requireReportedHeight(0)
			require.ErrorContains(t, f.world.Err(), "another ledger with this genesis")

			f.world.ClearErr()
			f.nodes[authorID].RestartWithEmptyDisk()
			f.runFor(time.Minute)
		})
	}
}

func TestCollectorRemainsAWitnessOfRestoredNodes(t *testing.T) {
	f, ancestor := startWitness(t)
	f.announceTip(ancestor)
	f.nodes[authorID].Restart()
	f.runFor(time.Minute)
	require.Equal(t, ancestor.Height, f.collector.chain.GetTip().Height)
	f.requireReportedHeight(savedHeight)
}

func TestCollectorRunsAfterARecoveryOfUnsealedBlocks(t *testing.T) {
	f, _ := startWitness(t)
	f.announceTip(f.makeHeader(savedSealedHeight+1, savedSealedHeight-5))
	f.nodes[authorID].Restart()
	f.runFor(time.Minute)
	require.EqualValues(t, savedSealedHeight+1, f.collector.chain.GetTip().Height)
}

// The honest nodes lag at a live block, so the follower adopts a clone's child of it from one node.
func TestOneNodeWithALiveCloneStopsNoCollector(t *testing.T) {
	f, ancestor := startWitness(t)
	f.announceTip(ancestor)
	f.nodes[authorID].Restart()
	require.True(t, f.world.RunUntil(func() bool { return f.collector.chain.GetTip().Height == ancestor.Height }, time.Second))

	clone := &protocol.ChainStatus{Tip: f.makeHeader(ancestor.Height+1, 0)}
	clone.Tip.Parent = ancestor.ComputeID()
	clone.Finalization = f.signFinalization(&clone.Tip)
	for _, id := range f.committee.ListIDs(peer.Consensus) {
		if f.collector.chain.IsSource(id) {
			node.Repeat(f.nodes[id].Env(), 10*time.Millisecond, func() { f.nodes[id].Env().Send(clone, authorID) })
			break
		}
	}
	require.True(t, f.world.RunUntil(func() bool { return f.collector.chain.GetTip().Height == clone.Tip.Height }, 4*time.Second))
	f.runFor(time.Minute)
	f.requireReportedHeight(savedHeight)
}
