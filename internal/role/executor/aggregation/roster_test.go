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

func TestFaultyThirdCannotDecideWhetherCoresAreIdle(t *testing.T) {
	for busyPercent, isIdle := range map[uint8]bool{40: true, 70: false} {
		for _, claimedPercent := range []uint8{0, 255} {
			r := newTestRoster(t)
			r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: claimedPercent})
			r.reportFrom(startTime, verifierCount/3, protocol.VerifierReport{BusyPercent: busyPercent})
			require.Equal(t, isIdle, r.makeExcuse(r.assess(startTime, nil), nil).hasIdleCores)
		}
	}
}

func TestIdleMajorityDoesNotHideSaturatedMachines(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: 100})
	r.reportFrom(startTime, verifierCount*45/100, protocol.VerifierReport{BusyPercent: 30})
	require.False(t, r.makeExcuse(r.assess(startTime, nil), nil).hasIdleCores)
}

func TestRelievedVerifiersCountAgainstTheIdleCores(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: 40})
	for verifier := range r.assess(startTime, nil).demotableCount + 1 {
		require.True(t, r.makeExcuse(r.assess(startTime, nil), nil).hasIdleCores)
		r.records[verifier].reliefEnd = afterMs(100)
	}
	require.False(t, r.makeExcuse(r.assess(startTime, nil), nil).hasIdleCores)
}

func TestSilentQuarterEndsIdleCoresBeforeItsLoadArrives(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(afterMs(300), verifierCount/4, protocol.VerifierReport{BusyPercent: 40})
	require.False(t, r.makeExcuse(r.assess(afterMs(400), nil), nil).hasIdleCores)
}

func TestProgressingVerifiersAreExcusedOnlyWithoutIdleCores(t *testing.T) {
	// Verifier 0 is silent, 1 is slow and 3 has approved nothing.
	for busyPercent, expected := range map[uint8]bitmap.Bitmap{10: nil, 70: bitmap.New(2)} {
		r, now := newTestRoster(t), afterMs(1000)
		r.reportFrom(now, 1, protocol.VerifierReport{CheckMs: 91})
		r.reportFrom(now, 2, protocol.VerifierReport{CheckMs: 90})
		r.reportFrom(now, 3, protocol.VerifierReport{CheckMs: 30, BusyPercent: busyPercent})
		r.records[1].approvedAt, r.records[2].approvedAt = now, now
		lags := []lag{{verifier: 1}, {verifier: 2}, {verifier: 3}}
		require.Equal(t, expected, r.makeExcuse(r.assess(now, nil), lags).verifiers)
	}
}

func TestBacklogOfOneVerifierCanExhaustTheIdleCores(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 0, protocol.VerifierReport{BusyPercent: 40})
	r.records[0].approvedAt = now
	a := r.assess(now, nil)
	for lagCount, expected := range map[int]bitmap.Bitmap{a.demotableCount: nil, a.demotableCount + 1: bitmap.New(0)} {
		require.Equal(t, expected, r.makeExcuse(a, make([]lag, lagCount)).verifiers)
	}
}

func TestExcuseIsLongOnceAFewLiveVerifiersAreEjected(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 10, protocol.VerifierReport{BusyPercent: 90})
	for offset, intervals := range []time.Duration{shortExcuseIntervals, shortExcuseIntervals, longExcuseIntervals} {
		r.eject(now, 10+offset)
		require.Equal(t, intervals*r.interval, r.makeExcuse(r.assess(now, nil), nil).maxDelay)
	}
}

func TestExcuseStaysShortWhileTheOthersCanTakeMore(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{BusyPercent: 20})
	for verifier := range 10 {
		r.eject(startTime, verifier)
	}
	lags := slices.Repeat([]lag{{verifier: 10}}, verifierCount)
	e := r.makeExcuse(r.assess(startTime, nil), lags)
	require.False(t, e.hasIdleCores)
	require.Equal(t, shortExcuseIntervals*r.interval, e.maxDelay)
}

func TestSlowerOfTwoKindsOfMachinesIsNotSlow(t *testing.T) {
	r := newTestRoster(t)
	r.reportFrom(startTime, 0, protocol.VerifierReport{CheckMs: 400})
	r.reportFrom(startTime, 1, protocol.VerifierReport{CheckMs: 100})
	r.reportFrom(startTime, 2*verifierCount/5, protocol.VerifierReport{CheckMs: 20})
	require.Equal(t, bitmap.New(0), r.assess(startTime, nil).slow)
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

func TestVerifiersThatAreEjectedTogetherAgainReturnOneByOne(t *testing.T) {
	r, now := newTestRoster(t), startTime.Add(minEjection)
	for verifier, expectedSeconds := range map[int]float64{0: 16, verifierCount / 4: 20, verifierCount / 2: 24} {
		r.eject(startTime, verifier)
		require.True(t, r.eject(now, verifier), "the first ejection has no jitter")
		require.Equal(t, expectedSeconds, r.ejections.GetRemainingEjection(now, verifier).Seconds())
	}
}

func TestSlowVerifiersAreRelievedBeyondTheLimit(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 0, protocol.VerifierReport{CheckMs: 200})
	r.reportFrom(now, 3, protocol.VerifierReport{CheckMs: 30})
	lags := []lag{{0, afterMs(500)}, {1, afterMs(900)}, {3, afterMs(700)}, {4, afterMs(800)}}
	require.Equal(t, bitmap.New(0, 1, 3), r.relieve(now, r.assess(now, nil), lags, 1))
}

func TestReliefGoesToTheLatestAndLastsAsLongAsTheLag(t *testing.T) {
	r := newTestRoster(t)
	relieve := func(nowMs int, lags ...lag) bitmap.Bitmap {
		r.reportFrom(afterMs(nowMs), 0, protocol.VerifierReport{})
		return r.relieve(afterMs(nowMs), r.assess(afterMs(nowMs), nil), lags, 2)
	}
	require.Equal(t, bitmap.New(1, 2), relieve(1000, lag{0, afterMs(900)}, lag{1, afterMs(700)}, lag{2, afterMs(800)}))
	require.Equal(t, bitmap.New(1), relieve(1250))
	require.Nil(t, relieve(1600, lag{1, afterMs(1400)}), "the check was drawn before the relief had ended on the chain")
	require.Equal(t, bitmap.New(1), relieve(1700, lag{1, afterMs(1550)}))
}

func TestReliefIsRenewedUnlessTheVerifierMakesProgress(t *testing.T) {
	r := newTestRoster(t)
	for _, nowMs := range []int{1000, 1050} {
		now := afterMs(nowMs)
		r.reportFrom(now, 0, protocol.VerifierReport{})
		r.records[1].approvedAt = now
		r.relieve(now, r.assess(now, nil), []lag{{0, afterMs(900)}, {1, afterMs(900)}}, 2)
	}
	require.Equal(t, bitmap.New(0), r.assess(afterMs(1150), nil).relieved)
}

func TestAtMostFVerifiersAreFlaggedAndTheWorstFirst(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 30, protocol.VerifierReport{})
	r.eject(afterMs(900), 40)
	r.eject(now, 35)
	flagged := r.selectFlagged(now, r.assess(now, nil))
	require.Equal(t, 31, flagged.Count())
	require.True(t, flagged.Has(0) && flagged.Has(29) && flagged.Has(35))
}

func TestLongestReliefsDisplaceFailedVerifiers(t *testing.T) {
	r, now := newTestRoster(t), afterMs(1000)
	r.reportFrom(now, 31, protocol.VerifierReport{})
	for verifier := 50; verifier < 54; verifier++ {
		r.records[verifier].reliefEnd = afterMs(2000 + verifier)
	}
	a := r.assess(now, nil)
	flagged := r.selectFlagged(now, a)
	require.Equal(t, 31, flagged.Count())
	require.Equal(t, bitmap.New(52, 53), flagged.Without(a.silent))
}
