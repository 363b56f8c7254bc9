package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// hasType reports whether the name of the type of message begins with one of prefixes.
func hasType(message node.Message, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(fmt.Sprintf("%T", message), prefix) })
}

// requireNoReadinessBelow runs the network for 5 s, and fails if g becomes ready below the height of a receipt.
func (n *network) requireNoReadinessBelow(g *testGateway, receiptHeight uint64) {
	n.Helper()
	if n.world.RunUntil(func() bool { return g.IsReady() }, 5*time.Second) {
		require.GreaterOrEqual(n, g.GetStatus().Seal.Header.Height, receiptHeight, "ready below the height of a receipt")
	}
}

// haltOrdering crashes all but f+1 consensus nodes.
func (n *network) haltOrdering() {
	for _, id := range n.committee.ListIDs(peer.Consensus)[n.committee.GetFaultBound(peer.Consensus)+1:] {
		n.members[id].Crash()
	}
}

func TestGatewayThatRestartsDuringAHaltOfALargeCommitteeIsReady(t *testing.T) {
	for _, consensusCount := range []int{7, 13} {
		for _, isDownAtHalt := range []bool{false, true} {
			t.Run(fmt.Sprintf("consensusCount=%d isDownAtHalt=%t", consensusCount, isDownAtHalt), func(t *testing.T) {
				n := newNetworkWithOptions(t, networkOptions{consensusCount: consensusCount, blockIntervalMs: 400})
				g := n.addGateway(gateway.Start)
				height := n.submitAndWait(g, n.signTransfer(1, 0, 1))[0].Height
				if isDownAtHalt {
					g.node.Crash()
					n.world.RunFor(3 * time.Second)
				}
				n.haltOrdering()
				n.world.RunFor(3 * time.Second)
				g.node.Restart()
				require.True(t, n.world.RunUntil(func() bool { return g.IsReady() }, 5*time.Second))
				require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, height)
			})
		}
	}
}

// More than f nodes answer, but have only finalized the block of the receipt. A gateway that was down when ordering
// halted with an unsealed transaction has the same disk and gets the same answers, so it must wait too.
func TestRestoredGatewayIsNotReadyWhileOnlyAbsentNodesKnowTheSealOfItsReceipt(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	backup := g.node.SaveDisk()
	n.world.RunFor(3 * time.Second)
	isSurvivor := func(id peer.ID) bool { return id.Role == peer.Consensus && id.Index < 2 }
	// The survivors vote for seals, but learn none above those of the empty blocks.
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		isSealMessage := slices.Contains([]string{"*sealing.sealVote", "*sealing.sealNotice", "*protocol.SealRecords"}, fmt.Sprintf("%T", message))
		return !isSurvivor(to) || from == to || !isSealMessage
	})
	receipt, _ := n.obtainEarlyReceipt(g, 1, market.Operation{Kind: market.Transfer, Amount: 1})
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		isAbsent := func(id peer.ID) bool { return id.Role == peer.Consensus && !isSurvivor(id) }
		return !isAbsent(from) && !isAbsent(to) && (from.Role == peer.Gateway || to.Role == peer.Gateway)
	})
	// A copy of the seal may still be in flight, and must not reach the new process.
	g.node.Crash()
	n.world.RunFor(100 * time.Millisecond)
	g.node.RestoreDisk(backup)
	g.node.Restart()
	if n.world.RunUntil(func() bool { return g.IsReady() }, 5*time.Second) {
		t.Fatalf("ready at height %d, expected at least the receipt's height %d", g.GetStatus().Seal.Header.Height, receipt.Height)
	}
	require.Less(t, g.GetStatus().Seal.Header.Height, receipt.Height)
	require.GreaterOrEqual(t, g.GetStatus().Tip.Height, receipt.Height)
}

// The gateway reaches only a lagging consensus node and a faulty one, which repeats the status of the former.
func TestRestoredGatewayIsNotReadyWhileFPlusOneNodesDenyTheBlockOfItsReceipt(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	backup := g.node.SaveDisk()
	n.world.RunFor(3 * time.Second)
	lagging, faulty := peer.ID{Role: peer.Consensus}, peer.ID{Role: peer.Consensus, Index: 1}
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool { return (from == lagging) == (to == lagging) })
	n.world.RunFor(3 * time.Second)
	receipt := n.submitAndWait(g, n.signTransfer(1, 0, 1))[0]
	var laggingStatus node.Message
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		if status, isStatus := message.(*protocol.ChainStatus); isStatus && from == lagging && to.Role == peer.Gateway {
			laggingStatus = status
			n.members[faulty].Env().Send(status, to)
		}
		if from.Role == peer.Consensus && from != lagging {
			return from == faulty && message == laggingStatus
		}
		return from.Role == peer.Gateway || to.Role == peer.Gateway
	})
	g.node.Crash()
	n.world.RunFor(100 * time.Millisecond)
	g.node.RestoreDisk(backup)
	g.node.Restart()
	if n.world.RunUntil(func() bool { return g.IsReady() }, 5*time.Second) {
		t.Fatalf("ready at height %d, expected at least the receipt's height %d", g.GetStatus().Seal.Header.Height, receipt.Height)
	}
	n.world.SetFilter(nil)
	n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
	require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, receipt.Height)
}

// The copy is from a halt of sealing, whose end the f+1 reachable nodes have missed. A gateway that merely restarts
// in that halt has the same disk and gets the same answers, so it must wait too.
func TestGatewayRestoredFromAHaltIsNotReadyBelowItsReceipt(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !hasType(message, "*sealing.sealVote") })
	n.world.RunFor(time.Second)
	updates, _ := n.startSubmission(g, n.signTransfer(1, 0, 1))
	n.world.RunFor(3 * time.Second)
	backup := g.node.SaveDisk()
	isSurvivor := func(id peer.ID) bool { return id.Role == peer.Consensus && id.Index < 2 }
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return !hasType(message, "*simplex.") && (!isSurvivor(to) || !hasType(message, "*sealing.seal", "*protocol.SealRecords"))
	})
	n.waitUntil("the transaction has a receipt", func() bool { return len(updates) == 1 })
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		return isSurvivor(from) && to.Role == peer.Gateway || from.Role == peer.Gateway && isSurvivor(to)
	})
	g.node.Crash()
	n.world.RunFor(100 * time.Millisecond)
	g.node.RestoreDisk(backup)
	g.node.Restart()
	n.requireNoReadinessBelow(g, updates[0].Height)
	n.world.SetFilter(nil)
	n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
	require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, updates[0].Height)
}

// One consensus node combines the seal of the receipt and stops. The others continue to order, and lack that seal.
func TestGatewayIsNotReadyBelowAReceiptWhoseSealAnOrderingQuorumLacks(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestored=%t", isRestored), func(t *testing.T) {
			n := newNetwork(t, keyedAccountCount)
			g := n.addGateway(gateway.Start)
			backup, combiner := g.node.SaveDisk(), peer.ID{Role: peer.Consensus}
			n.world.RunFor(3 * time.Second)
			isSeal := func(message node.Message) bool { return hasType(message, "*sealing.seal", "*protocol.SealRecords") }
			// The combiner's blocks would record the seal.
			n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
				isPeer := to.Role == peer.Consensus && to != combiner
				return !isPeer || !isSeal(message) && (from != combiner || !hasType(message, "*simplex."))
			})
			receipt, _ := n.obtainEarlyReceipt(g, 1, market.Operation{Kind: market.Transfer, Amount: 1})
			n.members[combiner].Crash()
			n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isSeal(message) })
			g.node.Crash()
			n.world.RunFor(100 * time.Millisecond)
			if isRestored {
				g.node.RestoreDisk(backup)
			}
			g.node.Restart()
			n.requireNoReadinessBelow(g, receipt.Height)
			require.Less(t, g.GetStatus().Seal.Header.Height, receipt.Height)
			n.world.SetFilter(nil)
			n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
			require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, receipt.Height)
		})
	}
}

// The f+1 executors that have synced the block of the receipt are a faulty one, which repeats the reply of a lagging one,
// and one that the gateway cannot reach. The consensus nodes that it reaches deny the block too.
func TestRestoredGatewayIsNotReadyWhileAllButFExecutorsDenyTheBlockOfItsReceipt(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	backup := g.node.SaveDisk()
	n.world.RunFor(3 * time.Second)
	isLagging := func(id peer.ID) bool {
		return id == peer.ID{Role: peer.Consensus} || id.Role == peer.Executor && id.Index >= 2
	}
	// A batch needs the signatures of f+2 executors.
	n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		return isLagging(from) == isLagging(to) || from.Role == peer.Collector || to.Role == peer.Collector
	})
	n.world.RunFor(3 * time.Second)
	receipt := n.submitAndWait(g, n.signTransfer(1, 0, 1))[0]
	repeated := map[node.Message]bool{}
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		if isLagging(from) && to.Role == peer.Gateway && hasType(message, "*protocol.ChainStatus", "*chaincopy.TipReply") {
			repeated[message] = true
			n.members[peer.ID{Role: from.Role, Index: 1}].Env().Send(message, to)
		}
		return from.Role == peer.Gateway || to.Role == peer.Gateway && (isLagging(from) || repeated[message])
	})
	g.node.Crash()
	n.world.RunFor(100 * time.Millisecond)
	g.node.RestoreDisk(backup)
	g.node.Restart()
	n.requireNoReadinessBelow(g, receipt.Height)
}

// The gateway crashes with the last seal. A quorum has voted for later seals, but only for those of empty blocks.
func TestGatewayThatStopsAsSealingHaltsIsReady(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		return fmt.Sprintf("%T", message) != "*sealing.sealVote"
	})
	g.node.Crash()
	n.world.RunFor(3 * time.Second)
	g.node.Restart()
	require.True(t, n.world.RunUntil(func() bool { return g.IsReady() }, 10*time.Second))
}

// A transaction is ordered, but no consensus node can vote for its seal. f of them are down.
func TestGatewayThatStopsWithTheVerifiersUnderLoadIsReady(t *testing.T) {
	for _, hasEmptyDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasEmptyDisk=%t", hasEmptyDisk), func(t *testing.T) {
			n := newNetwork(t, keyedAccountCount)
			g := n.addGateway(gateway.Start)
			n.members[peer.ID{Role: peer.Consensus}].Crash()
			receipt := n.submitAndWait(g, n.signTransfer(1, 0, 1))[0]
			for _, id := range n.committee.ListIDs(peer.Verifier) {
				n.members[id].Crash()
			}
			n.startSubmission(g, n.signTransfer(1, 1, 1))
			n.waitUntil("the second transaction is ordered", func() bool { return g.GetStatus().Tip.OrderedTransactions > 1 })
			if hasEmptyDisk {
				g.node.RestartWithEmptyDisk()
			} else {
				g.node.Restart()
			}
			require.True(t, n.world.RunUntil(func() bool { return g.IsReady() }, 10*time.Second))
			require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, receipt.Height)
		})
	}
}

// No verifier can tell a restarted consensus node whether the unsealed block had a draw.
func TestGatewayIsReadyAfterConsensusNodesRestartInAHaltOfSealing(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	receipt := n.submitAndWait(g, n.signTransfer(1, 0, 1))[0]
	for _, id := range n.committee.ListIDs(peer.Verifier) {
		n.members[id].Crash()
	}
	n.startSubmission(g, n.signTransfer(1, 1, 1))
	n.waitUntil("the second transaction is ordered", func() bool { return g.GetStatus().Tip.OrderedTransactions > 1 })
	for _, id := range n.committee.ListIDs(peer.Consensus)[:2] {
		n.members[id].Restart()
		n.world.RunFor(3 * time.Second)
	}
	g.node.Restart()
	require.True(t, n.world.RunUntil(func() bool { return g.IsReady() }, 10*time.Second))
	require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, receipt.Height)
}

// Every consensus node is restored from between its last vote in ordering and its seal vote, which no peer can reveal.
func TestGatewayIsNotReadyBelowAReceiptWhoseVotesAllNodesHaveForgotten(t *testing.T) {
	forgetSealVotes(t, false)
}

// The nodes are restored one at a time, so none waits for the verifiers, which are down.
func TestGatewayIsNotReadyBelowAReceiptWhoseVotesWereForgottenInTurn(t *testing.T) {
	forgetSealVotes(t, true)
}

func forgetSealVotes(t *testing.T, isRolling bool) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	dropMessages := func(prefixes ...string) {
		n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
			return !hasType(message, prefixes...) && (to.Role != peer.Executor || !hasType(message, "*protocol.SealRecords", "*protocol.ChainStatus"))
		})
	}
	const sums = "*protocol.ApprovalSums"
	dropMessages(sums)
	updates, _ := n.startSubmission(g, n.signTransfer(1, 0, 1))
	n.waitUntil("the transaction is ordered", func() bool { return g.GetStatus().Tip.OrderedTransactions > 0 })
	dropMessages(sums, "*simplex.")
	n.world.RunFor(2 * time.Second)
	restorers := []func(){}
	for _, member := range append([]*simulation.Node{g.node}, n.listMembers(peer.Consensus)...) {
		backup := member.SaveDisk()
		restorers = append(restorers, func() {
			member.Crash()
			member.RestoreDisk(backup)
		})
	}
	dropMessages("*simplex.")
	n.waitUntil("the transaction has a receipt", func() bool { return len(updates) == 1 })
	if isRolling {
		// Any further vote in ordering would reveal the restores, and a peer would supply the seal.
		dropMessages(sums, "*simplex.Votes", "*simplex.Proposal", "*sealing.", "*protocol.SealRecords")
		restorers[0]()
		for _, verifier := range n.listMembers(peer.Verifier) {
			verifier.Crash()
		}
		for index, member := range n.listMembers(peer.Consensus) {
			restorers[index+1]()
			member.Restart()
			n.world.RunFor(time.Second)
		}
		dropMessages(sums)
		g.node.Restart()
	} else {
		dropMessages(sums)
		for _, restore := range restorers {
			restore()
		}
		n.world.RunFor(100 * time.Millisecond)
		for _, member := range append(n.listMembers(peer.Consensus), g.node) {
			member.Restart()
		}
	}
	n.world.RunFor(3 * time.Second)
	n.requireNoReadinessBelow(g, updates[0].Height)
	n.world.SetFilter(nil)
	for _, verifier := range n.listMembers(peer.Verifier) {
		if !verifier.IsRunning() {
			verifier.Restart()
		}
	}
	n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
	require.GreaterOrEqual(t, g.GetStatus().Seal.Header.Height, updates[0].Height)
}

func (n *network) listMembers(role peer.Role) (members []*simulation.Node) {
	for _, id := range n.committee.ListIDs(role) {
		members = append(members, n.members[id])
	}
	return members
}
