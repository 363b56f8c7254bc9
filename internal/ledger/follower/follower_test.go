package follower

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func dropAll(*fixture, node.Message) node.Message { return nil }

func sendOnlyStatus(_ *fixture, message node.Message) node.Message {
	if _, isStatus := message.(*protocol.ChainStatus); isStatus {
		return message
	}
	return nil
}

// sendOldStatus imitates a chain that has stopped.
func sendOldStatus(f *fixture, message node.Message) node.Message {
	if sendOnlyStatus(f, message) == nil {
		return nil
	}
	return f.makeStatus(0)
}

// forgeHeaders keeps the genuine signatures on other headers.
func forgeHeaders(_ *fixture, message node.Message) node.Message {
	switch message := message.(type) {
	case *protocol.ChainStatus:
		message.Tip.Height += 1000
		message.Seal.Header.Height += 1000
	case *protocol.FinalizedBlocks:
		message.Blocks[0].Header.TimeMs++
	case *protocol.SealRecords:
		message.Records[0].Approved.Result.Header.StateRoot[0]++
	}
	return message
}

// forgeBodies keeps the genuine headers and signatures.
func forgeBodies(_ *fixture, message node.Message) node.Message {
	switch message := message.(type) {
	case *protocol.FinalizedBlocks:
		message.Blocks[0].Payload.Batches = make([]protocol.BatchHeader, 1)
	case *protocol.SealRecords:
		message.Records[0].Approved.Result.Chunks = make([]protocol.Chunk, 1)
	}
	return message
}

func TestFollowerEscapesWhenEverySourceIsFaulty(t *testing.T) {
	for name, alter := range map[string]fault{
		"silent": dropAll, "only status": sendOnlyStatus, "old status": sendOldStatus, "forged headers": forgeHeaders, "forged bodies": forgeBodies,
	} {
		for _, isStatusOnly := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isStatusOnly=%t", name, isStatusOnly), func(t *testing.T) {
				f := newFixture(t, isStatusOnly)
				for _, s := range f.follower.sources {
					f.faults[s.id] = alter
				}
				f.extendChain(12, time.Second)
				f.world.RunFor(2 * time.Second)
				f.requireCaughtUp()
			})
		}
	}
}

func TestForgedCopiesDoNotDelayGenuineBlocks(t *testing.T) {
	f := newFixture(t, false)
	for index, alter := range []fault{forgeHeaders, forgeBodies, dropAll} {
		f.faults[f.follower.sources[index].id] = alter
	}
	for range 5 {
		f.extendChain(1, 20*time.Millisecond)
		f.requireCaughtUp()
	}
}

func TestDeliveryIsOrderedOnLossyNetwork(t *testing.T) {
	f := newFixture(t, false)
	f.world.SetNetwork(simulation.Network{Delay: 20 * time.Millisecond, Jitter: 50 * time.Millisecond, LossRate: 0.5, DuplicationRate: 0.2, ReorderRate: 0.3})
	f.extendChain(60, 50*time.Millisecond)
	f.world.SetNetwork(simulation.Network{Delay: time.Millisecond})
	f.world.RunFor(5 * time.Second)
	f.requireCaughtUp()
}

func TestRangeBoundsDeliveryAndBuffer(t *testing.T) {
	f := newFixture(t, false)
	f.setRanges(1, 3)
	f.extendChain(lookaheadHeights+20, 10*time.Millisecond)
	if buffered := len(f.follower.blocks.buffer); f.nextBlock != 4 || f.nextSeal != 4 || buffered > lookaheadHeights+1 {
		t.Fatalf("nextBlock=%d, nextSeal=%d and %d buffered blocks, expected 4, 4 and at most %d", f.nextBlock, f.nextSeal, buffered, lookaheadHeights+1)
	}
	f.setRanges(2, 1<<40)
	f.world.RunFor(time.Second)
	f.requireCaughtUp()
}

func TestIsolatedFollowerIsNotCurrentAndCatchesUp(t *testing.T) {
	f := newFixture(t, false)
	f.world.SetFilter(func(peer.ID, peer.ID, node.Message) bool { return false })
	if f.extendChain(3*maxReplyCount, 500*time.Millisecond); f.follower.IsCurrent() {
		t.Fatal("IsCurrent is true without contact")
	}
	f.world.SetFilter(nil)
	f.world.RunFor(2 * time.Second)
	f.requireCaughtUp()
}

func TestSourcesBecomeNearAndOldOnesAreCancelled(t *testing.T) {
	f := newFixture(t, false)
	isFar := func(id peer.ID) bool { return id.Role == peer.Consensus && id.Index >= feedSourceCount }
	f.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if isFar(from) || isFar(to) {
			return 40 * time.Millisecond
		}
		return 0
	})
	f.world.RunFor(feedSourceCount * rotationTicks * protocol.StatusInterval)
	if subscribed := f.listSubscribed(); len(subscribed) != feedSourceCount || len(slices.DeleteFunc(slices.Clone(subscribed), isFar)) < feedSourceCount-1 {
		t.Fatalf("subscribed to %v, expected %d nodes of which at most one is far", subscribed, feedSourceCount)
	}
}

func TestGatewaySubscribesToTheCombinersOfItsSite(t *testing.T) {
	f, gatewayID := newFixture(t, false), peer.ID{Role: peer.Gateway}
	isFar := func(id peer.ID) bool { return id.Role == peer.Consensus && id.Index > feedSourceCount }
	f.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if isFar(from) || isFar(to) {
			return 40 * time.Millisecond
		}
		return 0
	})
	gateway := New(f.world.AddNode(gatewayID, nil).Env(), Config{Committee: f.committee, OnSeal: func(*protocol.SealRecord) {}})
	var actual []peer.ID
	f.world.AddObserver(func(_, to peer.ID, message node.Message) {
		if topics, isSubscribe := message.(*protocol.Subscribe); isSubscribe && topics.CombinedSeals {
			actual = append(actual, to)
		}
	})
	f.world.RunFor(renewalTicks*protocol.StatusInterval + protocol.StatusInterval/2)
	expected := slices.DeleteFunc(f.committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return isFar(id) || gateway.IsSource(id) })
	if !slices.Equal(actual, expected) {
		t.Fatalf("subscribed to the combined seals of %v, expected %v", actual, expected)
	}
}

func TestOneSourceCannotInflateBacklog(t *testing.T) {
	f := newFixture(t, true)
	for index, backlog := range []uint64{1 << 60, 7} {
		f.faults[f.follower.sources[index].id] = func(_ *fixture, message node.Message) node.Message {
			if status, isStatus := message.(*protocol.ChainStatus); isStatus {
				status.Backlog = backlog
			}
			return message
		}
	}
	if f.extendChain(2, time.Second); f.follower.GetBacklog() != 7 {
		t.Fatalf("GetBacklog()=%d, expected 7", f.follower.GetBacklog())
	}
}
