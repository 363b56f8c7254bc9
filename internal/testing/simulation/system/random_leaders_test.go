//go:build byzantine && fakecrypto

package system

import (
	"fmt"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
)

// maxFinalizationGap bounds the virtual time between two finalized blocks while the honest consensus nodes are connected.
const maxFinalizationGap = 20 * time.Second

// withRandomLeaders gives f of 4 or 7 consensus nodes the behaviour consensus.RandomMessages. All other members are honest.
// Those nodes lack isFaulty, so that no change of the epoch removes them.
func withRandomLeaders(r *run) {
	r.isFaultFree = true
	r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: pickOne(r.random, 4, 4, 7), Executors: 4, Verifiers: 4}
	r.replaceConsensusMembers = func(members []*member) {
		for _, index := range r.random.Perm(len(members))[:r.spareFaults[peer.Consensus]] {
			members[index] = &member{behavior: consensus.RandomMessages}
		}
		r.spareFaults[peer.Consensus] = 0
	}
}

// requireFinalizations runs until a block is finalized after duration, and returns an error for a gap above maxFinalizationGap.
func (r *run) requireFinalizations(duration time.Duration) error {
	for endsAt := r.world.Now().Add(duration); r.world.Now().Before(endsAt); {
		blockCount, startedAt := len(r.checker.chain), r.world.Now()
		hasBlock, err := r.runUntil(func() bool { return len(r.checker.chain) > blockCount }, maxFinalizationGap)
		if err != nil {
			return err
		}
		if !hasBlock {
			return fmt.Errorf("no block is finalized within %s: %s", maxFinalizationGap, r.describeMembers())
		}
		r.report.Counts["longest gap in ms"] = max(r.report.Counts["longest gap in ms"], int(r.world.Now().Sub(startedAt).Milliseconds()))
	}
	return nil
}

// runRandomLeaderPhases checks the gaps from the start, after a partition, in a new epoch, and after all nodes have lost power.
func (r *run) runRandomLeaderPhases() error {
	r.checker.finalizations = newFinalizationRecord()
	startSteadyClient(r, 300*time.Millisecond)
	applyFault := func(end func()) (err error) {
		_, err = r.runUntil(func() bool { return false }, r.drawDuration(0, 3*time.Second))
		end()
		return err
	}
	for _, begin := range []func() error{
		func() error { return nil },
		func() error { return applyFault(pickOne(r.random, r.partitionNetwork, r.partitionOneWay)()) },
		r.requireEpochChange,
		func() error { return applyFault(crashMembers(r.members)) },
	} {
		if err := begin(); err != nil {
			return err
		}
		if err := r.requireFinalizations(3 * time.Second); err != nil {
			return err
		}
	}
	r.countByzantineFaults()
	return r.checkLiveness()
}

// TestRandomLeaderSeeds checks the bound on progress of package simplex with all roles.
func TestRandomLeaderSeeds(t *testing.T) {
	longestGapMs, faultCount := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		report, err := runScenario(seed, getLog(), (*run).runRandomLeaderPhases, withRandomLeaders)
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run %s -first-seed %d -seed-count 1 -log", err, t.Name(), seed)
		}
		printReport(seed, report)
		longestGapMs, faultCount = max(longestGapMs, report.Counts["longest gap in ms"]), faultCount+report.Counts["consensus:"+consensus.RandomMessages]
	}
	if t.Logf("longest gap: %d ms", longestGapMs); faultCount == 0 {
		t.Error("no consensus node has misbehaved")
	}
}
