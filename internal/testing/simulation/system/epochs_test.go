package system

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestEpochSeeds(t *testing.T) { runEpochSeeds(t, protocol.LatestRules) }

func TestActivationSeeds(t *testing.T) { runEpochSeeds(t, protocol.Rules1) }

func runEpochSeeds(t *testing.T, genesisRules protocol.RulesVersion) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		report, err := runScenario(seed, getLog(), (*run).runEpochPhases, withFollowers(seed), func(r *run) { r.genesisRules = genesisRules })
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run %s -first-seed %d -seed-count 1 -log", err, t.Name(), seed)
			if regexp.MustCompile(*stopPattern).MatchString(err.Error()) {
				return
			}
		}
		printReport(seed, report)
		counts["seed"]++
		for name, count := range report.Counts {
			counts[name] += count
		}
	}
	t.Logf("counts: %v", counts)
}

// disableFaults gives a run honest members, and a round trip of 80 to 120 ms.
func disableFaults(r *run) {
	r.isFaultFree = true
	r.network.Delay, r.network.Jitter = 40*time.Millisecond, 20*time.Millisecond
	r.world.SetNetwork(r.network)
}

func TestTransactionsSealThroughEpochChange(t *testing.T) {
	// The time is virtual, so the bound counts message delays and timeouts, not the machine's speed.
	const maxGap, submitInterval = 2 * time.Second, 100 * time.Millisecond
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/20, 1); seed++ {
		var longestGap time.Duration
		_, err := runScenario(seed, nil, func(r *run) error {
			r.client = startClient(r, 0)
			r.client.maxGroupSize = 1
			answeredCount, answeredAt := 0, time.Time{}
			var submitNext func()
			submitNext = func() {
				if count := r.report.Counts["answered transaction"]; count > answeredCount {
					if answeredCount > 0 {
						longestGap = max(longestGap, r.world.Now().Sub(answeredAt))
					}
					answeredCount, answeredAt = count, r.world.Now()
				}
				if !r.isHealed {
					r.client.submitNew()
				}
				r.world.After(submitInterval, submitNext)
			}
			submitNext()
			r.world.RunFor(3 * time.Second)
			if err := r.requireEpochChange(); err != nil {
				return err
			}
			r.world.RunFor(2 * maxGap)
			return r.checkLiveness()
		}, disableFaults)
		if t.Logf("seed %d: longest gap between answers %s", seed, longestGap); err != nil || longestGap > maxGap {
			t.Errorf("seed %d: error=%v and longestGap=%s, expected at most %s", seed, err, longestGap, maxGap)
		}
	}
}

func TestNodesReturnSeveralEpochsLate(t *testing.T) {
	const missedEpochs = 3
	_, err := runScenario(*firstSeed, nil, func(r *run) error {
		r.client = startClient(r, 8*time.Second)
		r.world.RunFor(warmUpDuration)
		// The absent nodes use up the fault bounds, so each change only draws new clusters.
		clear(r.spareFaults[:])
		var absent []*member
		for _, m := range r.members {
			if m.ID().Index == 1 {
				absent = append(absent, m)
				m.Crash()
			}
		}
		for range missedEpochs {
			if err := r.requireEpochChange(); err != nil {
				return err
			}
		}
		if err := r.checkLiveness(); err != nil {
			return err
		}
		// Each role now depends on the node that returned.
		for _, m := range r.members {
			if m.ID().Index == 0 && m.ID().Role != peer.Gateway {
				m.Crash()
			}
		}
		if err := r.requireEpochChange(); err != nil {
			return err
		}
		for _, m := range absent {
			if m.committee.Epoch < missedEpochs {
				return fmt.Errorf("%s is in epoch %d, expected at least %d", m.ID(), m.committee.Epoch, missedEpochs)
			}
		}
		return r.checkLiveness()
	}, disableFaults)
	if err != nil {
		t.Fatal(err)
	}
}
