package consensus

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// maxResumeTime is the time from a quorum's return to the ordering of a batch that was submitted then.
const maxResumeTime = 4 * time.Second

var crashSeedCount = flag.Uint64("crash-seed-count", 12, "number of seeds of TestOrderingResumesAfterStaggeredCrashes")

// startRegionalNetwork returns a network under load in three sites, which are up to 160 ms apart.
func startRegionalNetwork(t *testing.T, seed uint64, nodeCount int) *network {
	n := newNetwork(t, seed, networkOptions{
		size: makeSize(nodeCount), hasLinkState: true,
		// Nothing is sealed here, so the window must hold every batch.
		configure: func(parameters *protocol.Parameters) {
			parameters.WindowTransactions, parameters.WindowBytes = 1<<20, 1<<28
		},
		simulation: simulation.Options{Network: simulation.Network{Delay: time.Millisecond, Jitter: 2 * time.Millisecond}},
	})
	siteDelay := []time.Duration{0, 30, 80, 80}[n.Random().IntN(4)] * time.Millisecond
	n.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if from.Index%3 == to.Index%3 {
			return time.Millisecond
		}
		return time.Millisecond + siteDelay
	})
	n.requireProgress()
	return n
}

// runWithLoad is RunFor with a new batch every 50 ms of the first second, which fills the pipeline.
func (n *network) runWithLoad(duration time.Duration) {
	const interval = 50 * time.Millisecond
	loadDuration := min(duration, time.Second).Truncate(interval)
	n.runLoad(interval, loadDuration)
	n.RunFor(duration - loadDuration)
}

// crashInRandomOrder repeatedly changes the set of running nodes, mostly to about a quorum, and ends without a quorum.
func (n *network) crashInRandomOrder() {
	random, quorum := n.Random(), n.committee.GetQuorum()
	isFlapping := random.IntN(2) == 0
	drawDuration := func(limitsMs ...int) time.Duration {
		return time.Duration(random.IntN(limitsMs[random.IntN(len(limitsMs))])) * time.Millisecond
	}
	for remainingSteps := random.IntN(20); remainingSteps >= 0; remainingSteps-- {
		runningCount := []int{0, random.IntN(quorum), quorum - 1, quorum - 1, quorum, quorum, quorum}[random.IntN(7)]
		if remainingSteps == 0 {
			runningCount = min(runningCount, quorum-1)
		}
		n.setRunningCount(runningCount, func() { n.runWithLoad(drawDuration(1, 1, 50, 300)) })
		switch {
		case runningCount < quorum:
			n.runWithLoad(drawDuration(300, 1000, 2000, 15_000))
		case isFlapping:
			// The quorum ends as soon as it has voted, which leaves views behind that only some nodes know.
			voteCount := len(n.votes) + random.IntN(4*quorum)
			n.RunUntil(func() bool { return len(n.votes) > voteCount }, time.Second)
			n.RunFor(drawDuration(1, 10, 100))
		default:
			n.runWithLoad(drawDuration(300, 600, 1000, 2000))
		}
	}
}

// setRunningCount restarts or crashes random nodes, and calls pause before each change.
func (n *network) setRunningCount(count int, pause func()) {
	var running, stopped []*simulation.Node
	for _, index := range n.Random().Perm(len(n.machines)) {
		if machine := n.machines[index]; machine.IsRunning() {
			running = append(running, machine)
		} else {
			stopped = append(stopped, machine)
		}
	}
	for _, machine := range running[min(count, len(running)):] {
		pause()
		// The links of a silent faulty node stay up.
		machine.CrashSilently([]time.Duration{0, time.Second, time.Hour}[n.Random().IntN(3)])
	}
	for _, machine := range stopped[:max(count-len(running), 0)] {
		pause()
		machine.Restart()
	}
}

// isFinalEverywhere reports whether the chain of every running node has the batch with header. It audits the blocks above
// auditedHeight, and raises that.
func (n *network) isFinalEverywhere(header protocol.BatchHeader, auditedHeight *uint64) bool {
	for index, running := range n.nodes {
		if !n.machines[index].IsRunning() {
			continue
		}
		// A restarted node pushes no blocks until the subscription is renewed.
		tipHeight := running.chain.GetTip().Height
		for ; *auditedHeight < tipHeight; *auditedHeight++ {
			block, err := running.chain.GetBlock(*auditedHeight + 1)
			require.NoError(n.t, err)
			n.auditBlock(block)
		}
		if n.orderedAt[header] == 0 || n.orderedAt[header] > tipHeight {
			return false
		}
	}
	return true
}

func TestOrderingResumesAfterStaggeredCrashes(t *testing.T) {
	forEachSeed(t, *crashSeedCount, func(t *testing.T, seed uint64) {
		n := startRegionalNetwork(t, seed, []int{16, 4, 7, 4}[seed%4])
		n.runWithLoad(time.Second)
		n.crashInRandomOrder()
		// Mostly no more than a quorum returns, so that every vote is needed.
		faultBound := n.committee.GetFaultBound(peer.Consensus)
		returningCount := n.committee.GetQuorum() + max(n.Random().IntN(4*faultBound)-3*faultBound+1, 0)
		n.setRunningCount(returningCount, func() { n.RunFor(time.Duration(n.Random().IntN(200)) * time.Millisecond) })
		returnedAt, header := n.Now(), n.submitBatch()
		var auditedHeight uint64
		n.RunUntil(func() bool { return n.isFinalEverywhere(header, &auditedHeight) }, progressTimeout)
		elapsed := n.Now().Sub(returnedAt)
		t.Logf("node_count=%d resume_ms=%d", len(n.machines), elapsed.Milliseconds())
		if elapsed > maxResumeTime {
			t.Errorf("ordering resumed after %s, expected at most %s", elapsed, maxResumeTime)
		}
	})
}

// claimRestarts makes node 0 never vote, and claim a restart every 40 ms. It and one absent node then look like the end of an outage.
func claimRestarts(t *testing.T, n *network) {
	const rejoinRequestType = 70
	faulty := n.machines[0]
	var request node.Message
	claim := &simplex.Votes{View: 1}
	n.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		if from == faulty.ID() && message.Spec().Type == rejoinRequestType {
			request = message
		}
		return from != faulty.ID() || message == request || message == claim
	})
	faulty.Restart()
	require.True(t, n.RunUntil(func() bool { return request != nil }, time.Second))
	var sendClaims func()
	sendClaims = func() {
		for _, honest := range n.machines[1:] {
			faulty.Env().Send(request, honest.ID())
			n.After(20*time.Millisecond, func() { faulty.Env().Send(claim, honest.ID()) })
		}
		n.After(40*time.Millisecond, sendClaims)
	}
	sendClaims()
}

func TestClaimedRestartsDoNotProlongAPartition(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4), hasLinkState: true})
		n.requireProgress()
		claimRestarts(t, n)
		n.Partition(n.machines[1:3], n.machines[3:])
		n.RunFor(5 * time.Second)
		n.Heal()
		height := n.nodes[1].chain.GetTip().Height
		require.True(t, n.RunUntil(func() bool { return n.nodes[1].chain.GetTip().Height > height }, maxResumeTime))
	})
}

// The honest nodes are absent for each other between two bursts, until their timeouts have grown.
func TestClaimedRestartsDoNotPreventABackoff(t *testing.T) {
	const burstInterval = 2 * time.Second
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4), hasLinkState: true})
		n.requireProgress()
		claimRestarts(t, n)
		n.SetLinkDelay(func(from, _ peer.ID) time.Duration {
			if from == n.machines[0].ID() {
				return time.Millisecond
			}
			return burstInterval - time.Duration(n.Now().UnixNano())%burstInterval
		})
		n.RunFor(10 * burstInterval)
		height := n.nodes[1].chain.GetTip().Height
		require.True(t, n.RunUntil(func() bool { return n.nodes[1].chain.GetTip().Height > height+20 }, 5*time.Minute))
	})
}
