package benchmark

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestStolenSharesKeepTheirDistributionAndMoveBetweenCores(t *testing.T) {
	const coreCount, periodsPerMinute = 500, int(time.Minute / stealPeriod)
	shares := planStolenShares(peer.Verifier, coreCount, 61*time.Second, rand.New(rand.NewPCG(1, 2)))
	var first, last []float64
	mean, variance, covariance := 0.0, 0.0, 0.0
	for _, ofCore := range shares {
		first, last = append(first, ofCore[0]), append(last, ofCore[periodsPerMinute])
		mean += ofCore[0] / coreCount
	}
	for index := range first {
		variance += (first[index] - mean) * (first[index] - mean)
		covariance += (first[index] - mean) * (last[index] - mean)
	}
	if correlation := covariance / variance; math.Abs(mean-0.175) > 0.005 || math.Abs(correlation-stealCorrelation) > 0.1 {
		t.Errorf("mean share %.3f and correlation %.2f after a minute, expected 0.175 and %v", mean, correlation, stealCorrelation)
	}
	slices.Sort(first)
	if slices.Sort(last); !slices.Equal(first, last) || first[0] <= 0 || first[coreCount-1] > 0.66 {
		t.Errorf("shares from %v to %v, expected equal sets in both periods, above 0 and up to 0.66", first[0], first[coreCount-1])
	}
}

func TestCoreUsageIsInPercentOfTheInterval(t *testing.T) {
	earlier := coreUsage{Core: 3, User: 100, System: 10, IOWait: 1, Idle: 50, Stolen: 5}
	later := coreUsage{Core: 3, User: 108, System: 12, IOWait: 2, Idle: 54, Stolen: 10}
	expected := coreUsage{Core: 3, User: 40, System: 10, IOWait: 5, Idle: 20, Stolen: 25}
	if actual := later.computePercentsSince(earlier); actual != expected {
		t.Errorf("usage %+v, expected %+v", actual, expected)
	}
	if actual := later.computePercentsSince(later); actual != (coreUsage{Core: 3}) {
		t.Errorf("usage %+v in an empty interval, expected 0%%", actual)
	}
}

func TestStealFieldAppliesToAnyScenario(t *testing.T) {
	for text, expected := range map[string]bool{"step": false, "shared": true, "outage,steal=true": true, "shared,steal=false": false} {
		if scenario, err := ParseScenario(text, time.Minute); err != nil || scenario.stealsTime != expected || len(scenario.loadFlags) > 0 {
			t.Errorf("ParseScenario(%q) returned %+v and %v, expected stealsTime=%v and no load flag", text, scenario, err, expected)
		}
	}
}
