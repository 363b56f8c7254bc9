//go:build fakecrypto

package system

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/objectstore"
)

// agedRoundCount rounds take a run through as many retention periods.
const agedRoundCount = 4

// TestAgedSeeds is TestSeeds on a chain that outlives its retention periods, which are shortened to testRetainedHeights.
func TestAgedSeeds(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/20, 1); seed++ {
		archiveDirectory := objectstore.Directory(t.TempDir())
		report, err := runScenario(seed, getLog(), func(r *run) error { return r.runAgedPhases(archiveDirectory) }, withFollowers(seed), func(r *run) {
			r.config.History.RetainedHeights, r.config.History.RetainedChainHeights = testRetainedHeights, testRetainedHeights
			// Without twins and Byzantine members, two consensus nodes can lose their disks.
			if r.isFaultFree = seed%3 == 0; r.isFaultFree {
				r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 7, Executors: 4, Verifiers: 4}
			}
		})
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run TestAgedSeeds -first-seed %d -seed-count 1 -log", err, seed)
			if regexp.MustCompile(*stopPattern).MatchString(err.Error()) {
				return
			}
		}
		counts["seed"]++
		for name, count := range report.Counts {
			counts[name] += count
		}
	}
	t.Logf("counts: %v", counts)
}

func (r *run) runAgedPhases(archiveStore objectstore.Store) error {
	if r.isCollusion {
		return nil
	}
	// Real executors delete no block without an archive.
	r.config.History.Archive = segments.New(archiveStore, r.committee.GenesisHash, testSegmentHeights)
	crashMembers(r.members)()
	r.client = startClient(r, 0)
	if _, err := r.runUntil(func() bool { return false }, warmUpDuration); err != nil {
		return err
	}
	for range agedRoundCount {
		if err := r.runAgedRound(); err != nil {
			return err
		}
	}
	r.checker.checkVoids()
	return r.checker.err
}

// runAgedRound passes a retention period while some members are away, injects faults around their return, and restarts the network
// with f nodes of each role down. The members that have lost a disk and are ready again then no longer count as faulty.
func (r *run) runAgedRound() error {
	var absent []*member
	for role := range peer.Gateway {
		if r.random.IntN(2) == 0 {
			absent = append(absent, r.drawAbsentMembers(role)...)
		}
	}
	if honest := r.client.gateways[r.random.IntN(gatewayCount)]; !slices.ContainsFunc(r.client.gateways, isByzantine) {
		absent = append(absent, honest)
	}
	returnMembers := crashMembers(absent)
	if r.random.IntN(2) == 0 {
		r.emptyDisks(absent)
	}
	r.submitFor(20 * time.Second)
	if err := r.sealHeights(testRetainedHeights/2 + r.random.Uint64N(testRetainedHeights)); err != nil {
		return err
	}

	faultDuration := r.drawDuration(2*time.Second, 8*time.Second)
	r.isHealed = false
	r.submitFor(faultDuration)
	r.scheduleFaults(0, faultDuration)
	r.world.After(r.drawDuration(0, faultDuration), returnMembers)
	if _, err := r.runUntil(func() bool { return false }, faultDuration+time.Millisecond); err != nil {
		return err
	}
	if err := r.checkLiveness(); err != nil {
		return err
	}
	if err := r.releaseRecoveredMembers(); err != nil {
		return err
	}
	if err := r.checkRestart(); err != nil {
		return err
	}
	if err := r.checkLiveness(); err != nil || r.random.IntN(6) > 0 {
		return err
	}
	// Most stores begin again with an epoch, so most rounds keep theirs.
	if err := r.requireEpochChange(); err != nil {
		return err
	}
	return r.checkLiveness()
}

// emptyDisks erases those of the stopped members, as far as the fault bounds of their roles allow.
func (r *run) emptyDisks(stopped []*member) {
	for _, m := range stopped {
		if role := m.ID().Role; role == peer.Gateway {
			m.RestoreDisk(nil)
		} else if !m.isFaulty && r.spareFaults[role] > 0 {
			m.isFaulty = true
			r.spareFaults[role]--
			m.RestoreDisk(nil)
		}
	}
}

func isByzantine(m *member) bool { return m.behavior != "" }

// submitFor submits a group about every 300 ms for duration.
func (r *run) submitFor(duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += r.drawDuration(0, 600*time.Millisecond) {
		r.world.After(delay, r.client.submitNew)
	}
}

// releaseRecoveredMembers waits until each honest member that has lost a disk is ready, and returns its part of the fault bound.
func (r *run) releaseRecoveredMembers() error {
	for _, m := range r.members {
		if !m.isFaulty || m.isTwin || isByzantine(m) || !r.isCurrent(m) {
			continue
		}
		isReady, err := r.runUntil(func() bool { return m.role != nil && checkReady(m) == nil }, livenessTimeout)
		if err != nil || !isReady {
			return cmp.Or(err, fmt.Errorf("liveness: %s is not ready: %w: %s", m.ID(), checkReady(m), r.describeMembers()))
		}
		m.isFaulty = false
		r.spareFaults[m.ID().Role]++
		r.report.Counts["recovered "+m.ID().Role.String()]++
	}
	return nil
}
