package aggregation

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/wire/bitmap"
	"github.com/stretchr/testify/require"
)

const verifierCount = 96

var startTime = time.Unix(1_000_000, 0)

func afterMs(milliseconds int) time.Time {
	return startTime.Add(time.Duration(milliseconds) * time.Millisecond)
}

func newTestRoster(t *testing.T) *roster { return newRoster(newTestCommittee(t), startTime) }

func newTestCommittee(t *testing.T) *protocol.Committee {
	size := devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: verifierCount}
	genesis, _ := devkeys.Deal(protocol.Hash{1}, size)
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	return committee
}

// reportFrom records report for the verifiers from firstVerifier on.
func (r *roster) reportFrom(now time.Time, firstVerifier int, report protocol.VerifierReport) {
	report.Routes = make([]protocol.ExecutorRoute, 1)
	for verifier := firstVerifier; verifier < verifierCount; verifier++ {
		r.recordReport(now, verifier, &report)
	}
}

func (r *roster) getLoad(now time.Time) float64 { return r.assess(now, nil).reference.load }

func TestSilenceFollowsTheAnnouncedGap(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{IsFrequent: true})
	r.reportFrom(startTime, 1, protocol.VerifierReport{})
	r.reportFrom(afterMs(100), 2, protocol.VerifierReport{})
	for nowMs, expected := range map[int]bitmap.Bitmap{100: nil, 110: bitmap.New(0), 370: bitmap.New(0, 1), 470: nil} {
		require.Equal(t, expected, r.assess(afterMs(nowMs), nil).silent, "nowMs=%d", nowMs)
	}
}

func TestReportWithUnknownExecutorsIsIgnored(t *testing.T) {
	r := newTestRoster(t)
	for _, routes := range [][]protocol.ExecutorRoute{nil, {{Executor: 1}}, {{}, {}}} {
		r.recordReport(afterMs(1000), 0, &protocol.VerifierReport{Routes: routes})
		require.True(t, r.records[0].silentAt.Before(afterMs(1000)))
	}
}

func TestFaultyThirdCannotDecideTheLoad(t *testing.T) {
	for _, claimedPercent := range []uint8{0, 255} {
		r := newTestRoster(t)
		r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: claimedPercent})
		r.reportFrom(startTime, verifierCount/3, protocol.VerifierReport{BusyPercent: 40})
		require.InDelta(t, 0.4, r.getLoad(startTime), 0.001)
	}
}

func TestIdleMajorityDoesNotHideSaturatedMachines(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: 100})
	r.reportFrom(startTime, verifierCount*45/100, protocol.VerifierReport{BusyPercent: 30})
	require.Greater(t, r.getLoad(startTime), maxSpareLoad)
}

func TestWithdrawnBacklogStillLowersTheWeight(t *testing.T) {
	r, last := newTestRoster(t), verifierCount-1
	getWeight := func(nowMs int) int {
		r.reportFrom(afterMs(nowMs), 0, protocol.VerifierReport{})
		return r.assess(afterMs(nowMs), nil).weights[last]
	}
	r.reportFrom(startTime, last, protocol.VerifierReport{BacklogMs: 60_000})
	require.Equal(t, 1, getWeight(1))
	require.Equal(t, 1, getWeight(400))
	require.Equal(t, protocol.FullWeight, getWeight(2000))
}

func TestLateMedianRaisesTheLoadUnlessChecksAreRare(t *testing.T) {
	for busyPercent, expected := range map[uint8]float64{1: 0.2823, 32: 0.8963} {
		r := newTestRoster(t)
		r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: busyPercent})
		for range 10 * delayResultCount {
			r.addMedianDelay(150 * time.Millisecond)
		}
		require.InDelta(t, expected, r.getLoad(startTime), 0.001)
	}
}

func TestSilentQuarterRaisesTheLoadBeforeItsChecksArrive(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(afterMs(300), verifierCount/4, protocol.VerifierReport{BusyPercent: 36})
	require.InDelta(t, 0.64, r.getLoad(afterMs(400)), 0.001)
}

func TestDemotedQuarterRaisesTheLoadOnlyThroughTheReports(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(afterMs(300), verifierCount/4, protocol.VerifierReport{BusyPercent: 64})
	silent := r.assess(afterMs(400), nil).silent
	require.InDelta(t, 0.64, r.assess(afterMs(400), silent).reference.load, 0.001)
}

func TestOnlyAVerifierOfAQuarterWeightOrLessIsSlow(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: 50})
	r.records[0].backlog, r.records[1].backlog, r.records[2].backlog = 130*time.Millisecond, 150*time.Millisecond, time.Minute
	r.records[3].suspendedUntil = afterMs(1)
	a := r.assess(startTime, nil)
	require.Equal(t, []int{5, 4, 1, 0, protocol.FullWeight}, a.weights[:5])
	require.Equal(t, bitmap.New(1, 2), a.slow)
}

func TestEachEjectionIsLongerThanThePreviousOne(t *testing.T) {
	r, now := newTestRoster(t), startTime
	for _, expected := range []time.Duration{minEjection, ejectionFactor * minEjection, maxEjection} {
		require.True(t, r.eject(now, 0))
		require.False(t, r.eject(now, 0))
		require.Equal(t, expected, r.ejections.GetRemainingEjection(now, 0))
		now = now.Add(expected)
	}
}

func TestProbationLastsUntilAnApprovalWithoutABacklog(t *testing.T) {
	for busyPercent, expectedWeight := range map[uint8]int{20: protocol.FullWeight, 90: 1} {
		r, now := newTestRoster(t), startTime.Add(minEjection)
		r.eject(startTime, 0)
		r.recordApproval(afterMs(1000), 0, 1, reference{})
		r.reportFrom(now, 0, protocol.VerifierReport{BusyPercent: busyPercent})
		require.Equal(t, expectedWeight, r.assess(now, nil).weights[0])
		r.records[0].backlog = time.Second
		r.recordApproval(now, 0, 2, reference{})
		require.Equal(t, bitmap.New(0), r.assess(now, nil).onProbation)
		r.records[0].backlog = 0
		r.recordApproval(now, 0, 3, reference{})
		require.Nil(t, r.assess(now, nil).onProbation)
	}
}

func TestVerifiersThatAreEjectedTogetherAgainReturnOneByOne(t *testing.T) {
	r, now := newTestRoster(t), startTime.Add(minEjection)
	for verifier, expectedSeconds := range map[int]float64{0: 16, verifierCount / 4: 20, verifierCount / 2: 24} {
		r.eject(startTime, verifier)
		require.True(t, r.eject(now, verifier), "the first ejection has no jitter")
		require.Equal(t, expectedSeconds, r.ejections.GetRemainingEjection(now, verifier).Seconds())
	}
}

// listFailed returns the verifiers that a report at now gives weight 0.
func (r *roster) listFailed(now time.Time) (failed bitmap.Bitmap) {
	for verifier, weight := range r.selectWeights(now, r.assess(now, nil)) {
		if weight == 0 {
			failed.Set(verifier)
		}
	}
	return failed
}

func TestAtMostFVerifiersAreFlaggedAndTheWorstFirst(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 30, protocol.VerifierReport{})
	r.eject(afterMs(900), 40)
	r.eject(now, 35)
	flagged := r.listFailed(now)
	require.Equal(t, 31, flagged.Count())
	require.True(t, flagged.Has(0) && flagged.Has(29) && flagged.Has(35))
}

func TestLowWeightsDisplaceAFewFailedVerifiers(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 31, protocol.VerifierReport{})
	require.Equal(t, 31, r.listFailed(now).Count())
	r.reportFrom(now, verifierCount-8, protocol.VerifierReport{BacklogMs: 5000})
	require.Equal(t, 29, r.listFailed(now).Count())
}
