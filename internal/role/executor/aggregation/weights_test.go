package aggregation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

// approveChecks lets each verifier report and approve count checks at now, and returns the resulting assessment.
func (r *roster) approveChecks(now time.Time, count int, makeReport func(verifier int) protocol.VerifierReport) assessment {
	for verifier := range r.records {
		report := makeReport(verifier)
		report.BusyPercent = 100
		report.Routes = r.records[verifier].routes
		r.recordReport(now, verifier, &report)
	}
	r.medianDelay = r.interval
	reference := r.assess(now, &protocol.ChainState{}).reference
	for index := range count * len(r.records) {
		record := &r.records[index%len(r.records)]
		record.addSample(now, record.check, reference)
	}
	return r.assess(now, &protocol.ChainState{})
}

// makeReports gives the first verifiers the reports in first, and all others checks of 35 ms without a backlog.
func makeReports(first ...protocol.VerifierReport) func(int) protocol.VerifierReport {
	return func(verifier int) protocol.VerifierReport {
		if verifier < len(first) {
			return first[verifier]
		}
		return protocol.VerifierReport{CheckMs: 35}
	}
}

func TestWeightFollowsSpeedAndBacklog(t *testing.T) {
	a := newTestRoster(t).approveChecks(startTime, 100, makeReports(
		protocol.VerifierReport{CheckMs: 5}, protocol.VerifierReport{CheckMs: 44}, protocol.VerifierReport{CheckMs: 75},
		protocol.VerifierReport{CheckMs: 155}, protocol.VerifierReport{CheckMs: 35, BacklogMs: 70},
		protocol.VerifierReport{CheckMs: 35, BacklogMs: 870}, protocol.VerifierReport{CheckMs: math.MaxUint16, BacklogMs: math.MaxUint16},
	))
	require.Equal(t, []int{16, 16, 7, 2, 16, 6, 1, 16}, a.weights[:8])
}

func TestBacklogLowersAWeightFasterWhileTheOthersHaveCapacity(t *testing.T) {
	for delayMs, expected := range map[time.Duration]int{0: 2, 35: 4, 200: 13} {
		r := reference{interval: 200 * time.Millisecond, check: 35 * time.Millisecond, delay: delayMs * time.Millisecond, load: 1}
		require.Equal(t, expected, r.computeWeight(1, 8*r.check), "delayMs=%d", delayMs)
		require.Equal(t, protocol.FullWeight, r.computeWeight(1, r.check), "delayMs=%d", delayMs)
	}
}

func TestSlowVerifierHasTheLeastWeightAtALowLoad(t *testing.T) {
	for load, expected := range map[float64]int{0.3: 1, 0.5: 3} {
		r := reference{interval: 200 * time.Millisecond, load: load}
		require.Equal(t, expected, r.computeWeight(3, 0), "load=%v", load)
	}
}

func TestGeneralBacklogLowersNoWeight(t *testing.T) {
	a := newTestRoster(t).approveChecks(startTime, 100, func(verifier int) protocol.VerifierReport {
		return protocol.VerifierReport{CheckMs: 200, BacklogMs: uint16(2000 + 10*verifier)}
	})
	require.Equal(t, protocol.FullWeight, slices.Min(a.weights))
}

func TestFaultyThirdLowersNoWeightOfEqualHonestVerifiers(t *testing.T) {
	const faultyCount = (verifierCount - 1) / 3
	for _, claimedMs := range []uint16{0, 1, math.MaxUint16} {
		forged := slices.Repeat([]protocol.VerifierReport{{CheckMs: claimedMs, BacklogMs: claimedMs}}, faultyCount)
		a := newTestRoster(t).approveChecks(startTime, 100, makeReports(forged...))
		require.Equal(t, protocol.FullWeight, slices.Min(a.weights[faultyCount:]), "claimedMs=%d", claimedMs)
	}
}

func TestWeightRecoversWithoutChecks(t *testing.T) {
	r := newTestRoster(t)
	slow := makeReports(protocol.VerifierReport{CheckMs: 500})
	require.Equal(t, 1, r.approveChecks(startTime, 100, slow).weights[0])
	require.Equal(t, protocol.FullWeight, r.approveChecks(startTime.Add(6*sampleLifetime), 0, slow).weights[0])
}

// The verifier has half the speed that its full share of the checks needs, and does not report that in CheckMs.
func TestBacklogSettlesDespiteTheDelayOfTheChain(t *testing.T) {
	const blockInterval, delayBlocks = 50 * time.Millisecond, 8
	r := reference{interval: 200 * time.Millisecond, check: 35 * time.Millisecond, delay: 200 * time.Millisecond, load: 1}
	weights, backlog := slices.Repeat([]int{protocol.FullWeight}, delayBlocks), time.Duration(0)
	for height := range 200 {
		backlog = max(backlog+2*blockInterval*time.Duration(weights[height])/protocol.FullWeight-blockInterval, 0)
		weights = append(weights, r.computeWeight(1, backlog))
	}
	require.Equal(t, []int{protocol.FullWeight / 2}, slices.Compact(weights[150:]))
}
