package aggregation

import (
	"slices"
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

func newTestRoster(t *testing.T) *roster { return newRoster(newTestCommittee(t), startTime, func() {}) }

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

func (r *roster) getLoad(now time.Time) float64 {
	return r.assess(now, &protocol.ChainState{}).reference.load
}

func TestSilenceFollowsTheAnnouncedGap(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{IsFrequent: true})
	r.reportFrom(startTime, 1, protocol.VerifierReport{})
	r.reportFrom(afterMs(300), 2, protocol.VerifierReport{})
	for nowMs, expected := range map[int][2]bitmap.Bitmap{
		100: {}, 110: {nil, bitmap.New(0)}, 370: {bitmap.New(0), bitmap.New(1)}, 620: {bitmap.New(0, 1), nil}, 670: {},
	} {
		silent, overdue := r.findSilent(afterMs(nowMs))
		require.Equal(t, expected, [2]bitmap.Bitmap{silent, overdue}, "nowMs=%d", nowMs)
	}
}

// countSilent returns the number of silent verifiers, 110 ms after the first overdueCount have sent their last report.
func (r *roster) countSilent(nowMs, overdueCount int) int {
	r.reportFrom(afterMs(nowMs-110), 0, protocol.VerifierReport{IsFrequent: true})
	r.reportFrom(afterMs(nowMs), overdueCount, protocol.VerifierReport{IsFrequent: true})
	silent, _ := r.findSilent(afterMs(nowMs))
	return silent.Count()
}

func TestManyOverdueVerifiersAreSilentAtOnce(t *testing.T) {
	require.Zero(t, newTestRoster(t).countSilent(0, verifierCount/outageDivisor))
	require.Equal(t, verifierCount/4, newTestRoster(t).countSilent(0, verifierCount/4))
}

func TestVerifierWithALongGapIsFoundWithTheOthersOfAnOutage(t *testing.T) {
	for overdueCount, isOutage := range map[int]bool{1: false, verifierCount / 4: true} {
		r := newTestRoster(t)
		r.reportFrom(startTime, 0, protocol.VerifierReport{})
		r.reportFrom(startTime, 1, protocol.VerifierReport{IsFrequent: true})
		for _, nowMs := range []int{110, 248, 249} {
			r.reportFrom(afterMs(nowMs), 1+overdueCount, protocol.VerifierReport{IsFrequent: true})
			silent, _ := r.findSilent(afterMs(nowMs))
			require.Equal(t, isOutage, silent.Has(1), "nowMs=%d", nowMs)
			require.Equal(t, isOutage && nowMs > 248, silent.Has(0), "nowMs=%d", nowMs)
		}
	}
}

func TestIdleVerifiersAreEjectedAtOnceOnlyIfTheyAreMany(t *testing.T) {
	r := newTestRoster(t)
	for verifier := range verifierCount/outageDivisor + 1 {
		a := r.assess(startTime, &protocol.ChainState{})
		require.Equal(t, [2]int{0, verifier}, [2]int{a.failed.Count(), a.slow.Count()})
		r.idle.Set(verifier)
	}
	require.Equal(t, r.idle, r.assess(startTime, &protocol.ChainState{}).failed)
	r.recordApproval(startTime, 0, 1, false, reference{interval: r.interval})
	require.Equal(t, r.idle.Without(bitmap.New(0)), r.assess(startTime, &protocol.ChainState{}).failed)
}

func TestProbationLastsUntilAnApprovalInTime(t *testing.T) {
	r, now := newTestRoster(t), startTime.Add(time.Minute)
	r.eject(startTime, 0)
	r.reportFrom(now, 0, protocol.VerifierReport{BusyPercent: 90})
	a := r.assess(now, &protocol.ChainState{})
	require.Equal(t, bitmap.New(0), a.failed)
	require.Equal(t, 1, r.selectWeights(now, a)[0])
	countFailed := func(isMissed bool, lateness time.Duration) int {
		r.records[0].lateness = lateness
		r.recordApproval(now, 0, 1, isMissed, reference{interval: r.interval})
		return r.assess(now, &protocol.ChainState{}).failed.Count()
	}
	require.Equal(t, 1, countFailed(true, 0))
	require.Equal(t, 1, countFailed(false, 250*time.Millisecond))
	require.Zero(t, countFailed(false, 249*time.Millisecond))
}

func TestMissDuringAnEjectionRestartsTheProbation(t *testing.T) {
	r := newTestRoster(t)
	r.eject(startTime, 0)
	r.recordApproval(afterMs(100), 0, 1, false, reference{interval: r.interval})
	r.recordMiss(afterMs(200), 0)
	require.Equal(t, bitmap.New(0), r.assess(afterMs(200), &protocol.ChainState{}).failed)
}

func TestBacklogDelaysSilence(t *testing.T) {
	r := newTestRoster(t)
	r.medianDelay = 100 * time.Millisecond
	require.Zero(t, r.countSilent(0, verifierCount/4))
}

func TestBacklogDelaysSilenceByABoundedTime(t *testing.T) {
	r := newTestRoster(t)
	r.medianDelay = time.Minute
	r.reportFrom(startTime, 0, protocol.VerifierReport{})
	r.reportFrom(afterMs(1000), 1, protocol.VerifierReport{})
	for nowMs, expected := range map[int]bitmap.Bitmap{1250: nil, 1251: bitmap.New(0)} {
		silent, _ := r.findSilent(afterMs(nowMs))
		require.Equal(t, expected, silent, "nowMs=%d", nowMs)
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

func TestLateChecksLowerTheWeightAndThenEjectWhateverIsReported(t *testing.T) {
	r, typical := newTestRoster(t), reference{interval: 200 * time.Millisecond, check: 30 * time.Millisecond}
	r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: 50, CheckMs: 30})
	var weights []int
	for index := range maxSampleCount + 10 {
		if index >= maxSampleCount {
			r.records[0].idleTime = 300 * time.Millisecond
		}
		r.recordApproval(startTime, 0, 1, false, typical)
		weights = append(weights, r.assess(startTime, &protocol.ChainState{}).weights[0])
	}
	require.Equal(t, []int{16, 16, 16, 13, 10, 9, 7, 6, 5, 5, 0}, weights[maxSampleCount-1:])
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
	silent := r.assess(afterMs(400), &protocol.ChainState{}).silent
	require.InDelta(t, 0.64, r.assess(afterMs(400), &protocol.ChainState{Demoted: silent}).reference.load, 0.001)
}

func TestOnlyAVerifierOfAQuarterWeightOrLessIsSlow(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: 50})
	r.records[0].backlog, r.records[1].backlog, r.records[2].backlog = 130*time.Millisecond, 150*time.Millisecond, time.Minute
	r.faulty.Set(3)
	a := r.assess(startTime, &protocol.ChainState{})
	require.Equal(t, []int{5, 4, 1, 0, protocol.FullWeight}, a.weights[:5])
	require.Equal(t, bitmap.New(1, 2), a.slow)
}

func TestEachEjectionIsLongerThanThePreviousOne(t *testing.T) {
	now, ejectionCount := startTime, 0
	r := newRoster(newTestCommittee(t), now, func() { ejectionCount++ })
	for index, expected := range []time.Duration{minEjection, 4 * minEjection, 16 * minEjection, maxEjection, maxEjection} {
		r.eject(now, 0)
		r.eject(now, 0)
		require.Equal(t, index+1, ejectionCount)
		require.Equal(t, expected, r.ejections.GetRemainingEjection(now, 0))
		now = now.Add(expected)
	}
}

func TestEjectedVerifierReturnsWithALowWeight(t *testing.T) {
	r := newTestRoster(t)
	r.eject(startTime, 0)
	assess := func(nowMs int) assessment {
		r.reportFrom(afterMs(nowMs), 0, protocol.VerifierReport{BusyPercent: 90, CheckMs: 30})
		return r.assess(afterMs(nowMs), &protocol.ChainState{})
	}
	require.Equal(t, bitmap.New(0), assess(500).failed)
	r.recordApproval(afterMs(500), 0, 1, false, assess(500).reference)
	a := assess(999)
	require.Equal(t, []any{0, 0, 1}, []any{a.weights[0], a.failed.Count(), a.slow.Count()}, "its checks are hedged beyond the budget")
	require.Equal(t, 2, assess(1000).weights[0])
	require.LessOrEqual(t, assess(2500).weights[0], maxSlowWeight)
	require.Equal(t, protocol.FullWeight, assess(15_000).weights[0])
}

func TestVerifiersThatAreEjectedTogetherAgainReturnOneByOne(t *testing.T) {
	r, now := newTestRoster(t), startTime.Add(minEjection)
	for verifier, expectedSeconds := range map[int]float64{0: 4, verifierCount / 4: 5, verifierCount / 2: 6} {
		r.eject(startTime, verifier)
		r.eject(now, verifier) // The first ejection has no jitter.
		require.Equal(t, expectedSeconds, r.ejections.GetRemainingEjection(now, verifier).Seconds())
	}
}

// listFailed returns the verifiers that a report at now gives weight 0.
func (r *roster) listFailed(now time.Time) (failed bitmap.Bitmap) {
	for verifier, weight := range r.selectWeights(now, r.assess(now, &protocol.ChainState{})) {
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
	require.Equal(t, 31, r.assess(now, &protocol.ChainState{}).failed.Count(), "a verifier beyond f is hedged without a budget")
}

func TestLowWeightsDisplaceAFewFailedVerifiers(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 31, protocol.VerifierReport{})
	require.Equal(t, 31, r.listFailed(now).Count())
	r.reportFrom(now, verifierCount-8, protocol.VerifierReport{BacklogMs: 5000})
	require.Equal(t, 29, r.listFailed(now).Count())
}

// Each executor ejects the verifiers in its own order. Those on probation have returned after 2 s, with a low weight.
func TestExecutorsDisplaceTheSameEjectedOrReturningVerifiers(t *testing.T) {
	for _, now := range []time.Time{afterMs(500), afterMs(2000)} {
		for _, stepMs := range []int{1, -1} {
			r := newTestRoster(t)
			for verifier := range 31 {
				r.eject(afterMs(100+stepMs*verifier), verifier)
			}
			r.reportFrom(now, 0, protocol.VerifierReport{BusyPercent: 90})
			weights := r.selectWeights(now, r.assess(now, &protocol.ChainState{}))
			require.NotContains(t, weights[:31], protocol.FullWeight)
			r.reportFrom(now, verifierCount-8, protocol.VerifierReport{BusyPercent: 90, BacklogMs: 5000})
			weights = r.selectWeights(now, r.assess(now, &protocol.ChainState{}))
			require.Equal(t, 29, slices.Index(weights, protocol.FullWeight))
			require.Equal(t, protocol.FullWeight, weights[30])
		}
	}
}

func TestLowWeightsDisplaceFailedVerifiersBesideConvictedOnes(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 29, protocol.VerifierReport{})
	r.reportFrom(now, verifierCount-8, protocol.VerifierReport{BacklogMs: 5000})
	weights := r.selectWeights(now, r.assess(now, &protocol.ChainState{ConvictedVerifiers: bitmap.New(40, 41)}))
	require.Equal(t, []int{0, protocol.FullWeight, protocol.FullWeight, 0, 0}, []int{weights[26], weights[27], weights[28], weights[40], weights[41]})
}

func TestExcludedVerifiersLeaveAllDemotionsToOthers(t *testing.T) {
	committee, now := newTestCommittee(t), afterMs(1000)
	committee.Parameters.RulesVersion = protocol.Rules6
	r := newRoster(committee, startTime, func() {})
	r.reportFrom(now, 31, protocol.VerifierReport{})
	parent := &protocol.BlockHeader{ChainState: protocol.ChainState{ConvictedVerifiers: bitmap.New(40, 41)}}
	chainState, err := committee.Chain().ComputeChainState(parent, &protocol.Payload{})
	require.NoError(t, err)
	weights := r.selectWeights(now, r.assess(now, &chainState))
	require.Equal(t, make([]int, 31), weights[:31])
	require.Equal(t, []int{protocol.FullWeight, 0, 0, protocol.FullWeight}, weights[39:43])
}
