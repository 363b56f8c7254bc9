//go:build fakecrypto

package system

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
)

// maxOrderingDelay is the virtual time from the return of a quorum until the next finalized block.
const maxOrderingDelay = 4 * time.Second

// Each round crashes and restarts members in a random order, often while an epoch ends. The Byzantine members keep running, and
// without those, each round leaves other f members of each role down.
func TestOrderingResumesAfterAnyOrderOfCrashes(t *testing.T) {
	const roundCount = 4
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 2); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			size := devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4 + 3*int(seed%2), Executors: 4, Verifiers: 4}
			_, err := runScenario(seed, getLog(), func(r *run) error {
				if r.isCollusion {
					return nil
				}
				s := diskScenario{r, t}
				startSteadyClient(r, 300*time.Millisecond)
				s.waitForSeals(5)
				for range roundCount {
					s.runCrashRound()
				}
				return r.checkLiveness()
			}, useRegions(size), withFollowers(seed/2), func(r *run) { r.isFaultFree = seed%3 > 0 })
			require.NoError(t, err)
		})
	}
}

func (s diskScenario) runCrashRound() {
	if s.random.IntN(3) > 0 {
		s.runIntoEpochChange()
	}
	for range 1 + s.random.IntN(4) {
		crashMembers(s.drawSubset())
		s.runFor(s.drawDuration(0, pickOne(s.random, 50*time.Millisecond, 500*time.Millisecond, 8*time.Second)))
		for _, m := range s.drawSubset() {
			m.restartIfStopped()
		}
		s.runFor(s.drawDuration(0, pickOne(s.random, 300*time.Millisecond, 2500*time.Millisecond)))
	}
	var absent []*member
	for role := range peer.Gateway {
		if s.isFaultFree {
			absent = append(absent, s.drawAbsentMembers(role)...)
		}
	}
	crashMembers(absent)
	for _, m := range s.members {
		if s.hasLeft(m) {
			m.Crash()
		} else if !slices.Contains(absent, m) {
			m.restartIfStopped()
		}
	}
	s.logger.Info("a quorum has returned")
	returnedAt, blockCount := s.world.Now(), len(s.checker.chain)
	// One of the blocks may be the first of an epoch, which needs no vote.
	s.waitUntil("ordering resumes", func() bool { return len(s.checker.chain) > blockCount+1 })
	delay := s.world.Now().Sub(returnedAt)
	s.t.Logf("ordering resumes in epoch %d after %d ms of %s", s.checker.committee.Epoch, delay.Milliseconds(), maxOrderingDelay)
	require.LessOrEqual(s.t, delay, maxOrderingDelay)
	s.waitForSeals(10)
	for _, m := range absent {
		m.restartIfStopped()
	}
	s.waitForSeals(40)
}

// runIntoEpochChange proposes a change, and returns near the end of the epoch.
func (s diskScenario) runIntoEpochChange() {
	current := s.checker.committee
	if !slices.ContainsFunc(s.changes, func(change approvedChange) bool { return change.epoch > current.Epoch }) {
		memberCount := len(s.members)
		change := s.drawChange(current)
		for _, joiner := range s.members[memberCount:] {
			joiner.hasLaunchFile = true
			joiner.Restart()
		}
		data, err := json.Marshal(change)
		require.NoError(s.t, err)
		s.changes = append(s.changes, approvedChange{change.Epoch, data})
	}
	waitsForTransition := s.random.IntN(2) == 0
	_, err := s.runUntil(func() bool {
		return s.checker.committee != current || !waitsForTransition && s.checker.getChainState().EndHeight > 0
	}, proposalTimeout)
	require.NoError(s.t, err)
	s.runFor(s.drawDuration(0, pickOne(s.random, 0, 50*time.Millisecond, 400*time.Millisecond)))
}

// drawSubset returns a third, two thirds or all of the members.
func (s diskScenario) drawSubset() []*member {
	thirdCount := 1 + s.random.IntN(3)
	return slices.DeleteFunc(slices.Clone(s.members), func(*member) bool { return s.random.IntN(3) >= thirdCount })
}

// hasLeft reports whether m has saved an epoch without itself after one with itself, so that its operator stops it.
func (s diskScenario) hasLeft(m *member) bool {
	if s.isCurrent(m) {
		return false
	}
	_, isMember := m.committee.FindMember(m.identity.NodeKey.Public())
	_, wasMember := m.committee.FindByEpoch(max(m.committee.Epoch, 1) - 1).FindMember(m.identity.NodeKey.Public())
	return wasMember && !isMember
}
