//go:build fakecrypto

package system

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// The times in this file are virtual, so their bounds count message delays and timeouts.

// useRegions gives a run honest members in siteCount regions with a round trip of 80 ms.
func useRegions(size devkeys.Size) func(*run) {
	return func(r *run) {
		r.isFaultFree, r.size, r.network = true, size, simulation.Network{Delay: time.Millisecond, Jitter: time.Millisecond}
		r.world.SetNetwork(r.network)
		r.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
			if from.Index%siteCount == to.Index%siteCount {
				return 0
			}
			return 39 * time.Millisecond
		})
	}
}

// startSteadyClient submits one transaction per interval until the faults end.
func startSteadyClient(r *run, interval time.Duration) {
	r.client = startClient(r, 0)
	r.client.maxGroupSize = 1
	var submitNext func()
	submitNext = func() {
		if !r.isHealed {
			r.client.submitNew()
			r.world.After(interval, submitNext)
		}
	}
	submitNext()
}

func TestSealingResumesAfterRegionalPartition(t *testing.T) {
	const maxGap = 1500 * time.Millisecond
	size := devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 7, Executors: 7, Verifiers: 13}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 1); seed++ {
		report, err := runScenario(seed, getLog(), func(r *run) error {
			startSteadyClient(r, 80*time.Millisecond)
			r.world.RunFor(r.drawDuration(3*time.Second, 4*time.Second))
			// One side is region 0, which has more than f nodes of each role, or two regions of one role.
			role := pickOne(r.random, peer.RoleCount, peer.Consensus, peer.Executor, peer.Verifier)
			var sides [2][]*simulation.Node
			for _, m := range r.members {
				side, region := 0, m.ID().Index%siteCount
				if role == peer.RoleCount && region == 0 || role == m.ID().Role && region < 2 {
					side = 1
				}
				sides[side] = append(sides[side], m.Node)
			}
			for _, side := range pickOne(r.random, []int{0}, []int{1}, []int{0, 1}) {
				r.world.PartitionOneWay(sides[side], sides[1-side])
			}
			r.world.RunFor(r.drawDuration(time.Second, 10*time.Second))
			r.world.Heal()
			return r.checkLiveness()
		}, useRegions(size))
		if printReport(seed, report); err != nil || report.MaxSealGap > maxGap {
			t.Errorf("seed %d: error=%v and MaxSealGap=%s, expected at most %s", seed, err, report.MaxSealGap, maxGap)
		}
	}
}

func TestSilentLossOfLeaderAndEighthOfConsensus(t *testing.T) {
	const maxGap, detectionDelay, heightCount = 1200 * time.Millisecond, 1100 * time.Millisecond, 25
	size := devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 64, Executors: 4, Verifiers: 4}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/50, 1); seed++ {
		report, err := runScenario(seed, getLog(), func(r *run) error {
			var leader peer.ID
			r.world.AddObserver(func(from, _ peer.ID, message node.Message) {
				if _, isProposal := unwrapMessage(message).(*simplex.Proposal); isProposal {
					leader = from
				}
			})
			startSteadyClient(r, 50*time.Millisecond)
			r.world.RunFor(r.drawDuration(2*time.Second, 3*time.Second))
			lost := append(r.random.Perm(size.Consensus)[:size.Consensus/8], leader.Index)
			for _, m := range r.members {
				if m.ID().Role == peer.Consensus && slices.Contains(lost, m.ID().Index) {
					m.CrashSilently(detectionDelay)
				}
			}
			recordSeals := r.startSealTiming()
			lastHeight := r.checker.getSealedHeight() + heightCount
			isSealed, err := r.runUntil(func() bool {
				recordSeals()
				return r.checker.getSealedHeight() >= lastHeight
			}, time.Minute)
			if err == nil && !isSealed {
				err = fmt.Errorf("the sealed height is %d, expected %d", r.checker.getSealedHeight(), lastHeight)
			}
			return err
		}, useRegions(size))
		if t.Logf("seed %d: MaxSealGap=%s", seed, report.MaxSealGap); err != nil || report.MaxSealGap > maxGap {
			t.Errorf("seed %d: error=%v and MaxSealGap=%s, expected at most %s", seed, err, report.MaxSealGap, maxGap)
		}
	}
}

// Blocks are still finalized while the window is full, so every executor can fall behind at once.
func TestAllExecutorsReturnFarBehind(t *testing.T) {
	// missedHeights exceeds every window of heights in executors and consensus nodes.
	const missedHeights, maxGap = 600, 2 * time.Second
	size := devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 4}
	report, err := runScenario(*firstSeed, getLog(), func(r *run) error {
		r.client = startClient(r, 4*time.Second)
		r.world.RunFor(3 * time.Second)
		crashMembers(slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return m.ID().Role != peer.Executor }))
		isBehind, err := r.runUntil(func() bool { return len(r.checker.chain) > len(r.checker.sealed)+missedHeights }, time.Hour)
		if err == nil && !isBehind {
			err = fmt.Errorf("%d heights are finalized, expected over %d", len(r.checker.chain), missedHeights)
		}
		if err != nil {
			return err
		}
		return r.checkLiveness()
	}, useRegions(size))
	if printReport(*firstSeed, report); err != nil || report.MaxSealGap > maxGap {
		t.Errorf("error=%v and MaxSealGap=%s, expected at most %s", err, report.MaxSealGap, maxGap)
	}
}

// The seed has this schedule only with the tag byzantine, and any change of timing gives it another.
func TestOrderingResumesInTimeAfterPowerLossesBesideASilentNode(t *testing.T) {
	_, err := Run(7010422, getLog())
	if err != nil {
		t.Fatal(err)
	}
}
