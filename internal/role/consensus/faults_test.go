package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

const loadInterval = 200 * time.Millisecond

var (
	healthyNetwork = simulation.Network{Delay: 20 * time.Millisecond, Jitter: 5 * time.Millisecond}
	lossyNetwork   = simulation.Network{Delay: 20 * time.Millisecond, Jitter: 60 * time.Millisecond, LossRate: 0.15, DuplicationRate: 0.1, ReorderRate: 0.1}
)

// startNetwork returns a network that has finalized a batch.
func startNetwork(t *testing.T, seed uint64, nodeCount int) *network {
	n := newNetwork(t, seed, networkOptions{size: makeSize(nodeCount), simulation: simulation.Options{Network: healthyNetwork}})
	n.requireProgress()
	return n
}

// forEachSeed runs test in parallel for seeds 1 to seedCount.
func forEachSeed(t *testing.T, seedCount uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed+1), func(t *testing.T) {
			t.Parallel()
			test(t, seed+1)
		})
	}
}

func TestEveryNetworkSizeOrdersBatches(t *testing.T) {
	forEachSeed(t, 5, func(t *testing.T, seed uint64) { startNetwork(t, seed, int(seed)).requireProgress() })
}

// A node that abstained could not complete the quorum that remains after the crash.
func TestSlowStarterDoesNotAbstain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(4)})
	n.machines[0].Crash()
	n.RunFor(time.Second)
	n.machines[0].Restart()
	n.requireProgress()
	n.machines[1].Crash()
	n.requireProgress()
}

// The first leader sends a vote that no peer receives, and loses its disk while all nodes restart.
// The audit fails if it votes for another block in view 1.
func TestEmptyDiskBeforeFirstCertificate(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4), simulation: simulation.Options{Network: healthyNetwork}})
		leader := simplex.NewLeaderSchedule(n.committee).GetLeader(1)
		n.SetFilter(func(_, _ peer.ID, message node.Message) bool {
			_, isVotes := message.(*simplex.Votes)
			return !isVotes
		})
		hasVoted := func() bool { return n.votes[voteKey{leader, 1, true}].View == 1 }
		if !n.RunUntil(hasVoted, progressTimeout) {
			t.Fatalf("node %d sent no Notarize vote in view 1", leader)
		}
		n.machines[leader].RestoreDisk(nil)
		for _, machine := range n.machines {
			machine.Restart()
		}
		n.SetFilter(nil)
		n.requireProgress()
	})
}

func TestRunIsDeterministic(t *testing.T) {
	t.Parallel()
	computeTrace := func() uint64 {
		n := startNetwork(t, 1, 4)
		n.SetNetwork(lossyNetwork)
		n.machines[0].Restart()
		n.runLoad(loadInterval, 2*time.Second)
		return n.TraceHash()
	}
	if expected, actual := computeTrace(), computeTrace(); actual != expected {
		t.Fatalf("TraceHash=%x, expected %x", actual, expected)
	}
}

func TestProgressUnderLoss(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, seed uint64) {
		n := startNetwork(t, seed, 7)
		n.SetNetwork(lossyNetwork)
		n.runLoad(loadInterval, 3*time.Second)
		n.requireProgress()
	})
}

func TestProgressWithDelayAboveTimeout(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	n.SetNetwork(simulation.Network{Delay: 1500 * time.Millisecond})
	n.requireProgress()
}

func TestProgressWithSkewedClocks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	for index, skew := range []time.Duration{time.Hour, 400 * time.Millisecond, -400 * time.Millisecond} {
		n.machines[index].SetClockSkew(skew)
	}
	n.runLoad(loadInterval, 3*time.Second)
	n.requireProgress()
	if limitMs := uint64(n.Now().UnixMilli()) + 400 + n.committee.Parameters.ClockSkewMs; n.blocks[n.tipHeight].Header.TimeMs > limitMs {
		t.Fatalf("TimeMs=%d, expected at most %d", n.blocks[n.tipHeight].Header.TimeMs, limitMs)
	}
}

func TestNoFinalizationWithoutQuorum(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	n.Partition(n.machines[:2], n.machines[2:])
	n.RunFor(time.Second)
	expected := n.tipHeight
	if n.runLoad(time.Second, 10*time.Second); n.tipHeight != expected {
		t.Fatalf("tipHeight=%d during the partition, expected %d", n.tipHeight, expected)
	}
	n.Heal()
	n.requireProgress()
}

// Exactly a quorum restarts, so each node must count the votes on its own disk.
func TestQuorumRestartsAtOnce(t *testing.T) {
	forEachSeed(t, 3, func(t *testing.T, seed uint64) {
		n := startNetwork(t, seed, 4)
		n.machines[0].Crash()
		for range 4 {
			n.submitBatch()
			n.RunFor(time.Duration(n.Random().Int64N(int64(time.Second))))
			for _, machine := range n.machines[1:] {
				machine.Restart()
			}
		}
		n.requireProgress()
	})
}

// The node sends Finalize, but its vote and the quorum's are lost. It then returns with an earlier
// disk into views that time out. The audit fails if it signs Nullify in one where it signed Finalize.
func TestRejoinWithOldOrEmptyDisk(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		n := startNetwork(t, seed, 4)
		var disk simulation.Disk
		if seed%2 == 0 {
			disk = n.machines[0].SaveDisk()
		}
		n.runLoad(loadInterval, time.Second)
		hasFinalized := false
		n.SetFilter(func(from, _ peer.ID, message node.Message) bool {
			if votes, isVotes := message.(*simplex.Votes); isVotes && from.Index == 0 && len(votes.Votes) > 0 {
				hasFinalized = hasFinalized || votes.Votes[0].Kind == simplex.Finalize
			}
			return !hasFinalized
		})
		if !n.RunUntil(func() bool { return hasFinalized }, progressTimeout) {
			t.Fatal("node 0 sent no Finalize vote")
		}
		n.machines[0].RestoreDisk(disk)
		n.machines[0].Restart()
		n.RunFor(2 * time.Second)
		n.SetFilter(nil)
		n.requireProgress()
		// Once the abstention has ended, the node is needed for every quorum.
		n.runLoad(loadInterval, 5*time.Second)
		n.machines[1].Crash()
		n.requireProgress()
	})
}

// withholdingEnv votes but sends no proposal, so each of its views needs a timeout.
type withholdingEnv struct{ node.Env }

func (e withholdingEnv) Send(message node.Message, recipients ...peer.ID) {
	if _, isProposal := message.(*simplex.Proposal); !isProposal {
		e.Env.Send(message, recipients...)
	}
}

func startWithholding(env node.Env, config Config) error {
	_, err := Start(withholdingEnv{env}, config)
	return err
}

func TestProgressWithWithholdingLeaders(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(7), faultyCount: 2, startFaulty: startWithholding})
	n.runLoad(loadInterval, 4*time.Second)
	n.requireProgress()
}

// Two unmodified nodes share the key of node 0, and each partition puts them on different sides.
func TestSafetyWithTwins(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4), faultyCount: 1, startFaulty: func(env node.Env, config Config) error {
			_, err := Start(env, config)
			return err
		}})
		twin := n.AddNode(n.machines[0].ID(), n.startNode)
		n.requireProgress()
		for range 12 {
			sides := [][]*simulation.Node{{n.machines[0]}, {twin}}
			for _, machine := range n.machines[1:] {
				side := n.Random().IntN(len(sides))
				sides[side] = append(sides[side], machine)
			}
			n.Partition(sides...)
			n.runLoad(loadInterval, time.Duration(1+n.Random().IntN(4))*loadInterval)
			n.Heal()
		}
		n.requireProgress()
	})
}

func TestRandomFaults(t *testing.T) {
	forEachSeed(t, 8, func(t *testing.T, seed uint64) {
		n := startNetwork(t, seed, 4+int(seed%2)*3)
		random := n.Random()
		for range 12 {
			machine := n.machines[random.IntN(len(n.machines))]
			switch random.IntN(8) {
			case 0:
				machine.Crash()
			case 1:
				machine.Restart()
			case 2:
				machine.Pause()
			case 3:
				split := random.IntN(len(n.machines))
				n.PartitionOneWay(n.machines[:split], n.machines[split:])
			case 4:
				n.SetNetwork(lossyNetwork)
			case 5:
				n.machines[0].RestartWithEmptyDisk()
			default:
				n.repairFaults()
			}
			n.submitBatch()
			n.RunFor(time.Duration(random.Int64N(int64(time.Second))))
		}
		n.repairFaults()
		n.requireProgress()
	})
}

func (n *network) repairFaults() {
	n.Heal()
	n.SetNetwork(healthyNetwork)
	for _, machine := range n.machines {
		if machine.Resume(); !machine.IsRunning() {
			machine.Restart()
		}
	}
}

func TestNodeIsReadyOnlyAfterCatchingUp(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	n.machines[0].Crash()
	n.requireProgress()
	missedHeight := n.tipHeight
	n.machines[0].Restart()
	isReady := func() bool { return n.nodes[0].CheckReady() == nil }
	if level := n.nodes[0].getHealth(); level != health.Abstaining {
		t.Fatalf("level=%d before the rejoin, expected Abstaining", level)
	}
	if !n.RunUntil(isReady, progressTimeout) || n.nodes[0].GetStatus().Tip.Height < missedHeight {
		t.Fatalf("CheckReady=%v at height %d, expected nil at %d or above", n.nodes[0].CheckReady(), n.nodes[0].GetStatus().Tip.Height, missedHeight)
	}
	n.machines[0].Isolate()
	if n.RunFor(2 * n.committee.Parameters.GetMaxTipAge()); n.nodes[0].getHealth() != health.Stale {
		t.Fatalf("CheckReady=%v for an isolated node, expected a Stale reason", n.nodes[0].CheckReady())
	}
}
