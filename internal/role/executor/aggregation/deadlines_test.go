package aggregation

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
	"github.com/stretchr/testify/require"
)

const testMargin = 50 * time.Millisecond

// testResult has one chunk, whose last planned verifier is 200 ms away and the others 0.
type testResult struct {
	tally     *tally
	deadlines *deadlines
	planned   []check
	// record is that of every verifier.
	record verifierRecord
}

func newTestResult() *testResult {
	r := &testResult{}
	r.tally, r.planned = newTally(sampling.NewAssignment([32]byte{}, sampling.Population{VerifierCount: 546}, 30, sampling.UnionBound), 1, 20)
	r.deadlines = newDeadlines(startTime, r.planned, func(verifier int) path {
		if verifier == r.planned[len(r.planned)-1].verifier {
			return path{least: 100 * time.Millisecond, most: 200 * time.Millisecond}
		}
		return path{}
	}, testMargin)
	return r
}

func (r *testResult) approve(nowMs int, checks []check) {
	for _, c := range checks {
		if r.tally.addApproval(c, bls.Share{Index: c.verifier}) {
			r.deadlines.countApproval(afterMs(nowMs), c.verifier)
		}
	}
}

func (r *testResult) review(nowMs int) verdicts {
	if r.record.approvedAt.IsZero() {
		r.record.progress = progress{height: 1, approvedAt: startTime}
	}
	return r.deadlines.review(afterMs(nowMs), r.tally, 0, slices.Repeat([]verifierRecord{r.record}, 546))
}

func TestNobodyIsLateBeforeHalfHaveApproved(t *testing.T) {
	r := newTestResult()
	r.approve(10, r.planned[:9])
	r.approve(10, r.planned[:9])
	require.Zero(t, r.review(60_000))
}

func (v verdicts) listLate() (checks []check) {
	for _, c := range v.late {
		checks = append(checks, c.check)
	}
	return checks
}

func TestCheckIsLateAfterItsPathAndOneAllowanceAndMissedAfterTwoAndAPull(t *testing.T) {
	r := newTestResult()
	near, distant := r.planned[18], r.planned[19]
	require.Zero(t, r.review(0))
	r.approve(25, r.planned[:18]) // The allowance is 100 ms.
	require.Zero(t, r.review(99))
	require.Equal(t, verdicts{late: []lateCheck{{near, 0, 100 * time.Millisecond}}, reminders: []check{near}}, r.review(100))
	require.Nil(t, r.review(149).idle)
	require.Equal(t, bitmap.New(near.verifier), r.review(150).idle)
	require.Equal(t, []lateCheck{{near, 199 * time.Millisecond, 299 * time.Millisecond}}, r.review(299).late)
	require.Equal(t, []check{distant}, r.review(300).reminders)
	require.Nil(t, r.review(399).missing)
	found := r.review(400)
	require.Equal(t, []check{distant}, found.listLate())
	require.Equal(t, bitmap.New(near.verifier), found.missing)
	r.approve(550, []check{distant})
	require.Zero(t, r.review(600))
	require.True(t, r.deadlines.isFinished())
}

func TestVerifierThatWorksOrReportsABacklogIsLateButNotIdle(t *testing.T) {
	for _, record := range []verifierRecord{{workTime: 200 * time.Millisecond}, {backlog: 200 * time.Millisecond}} {
		r := newTestResult()
		r.review(0)
		r.approve(25, r.planned[1:])
		r.record = record
		found := r.review(349)
		require.Equal(t, r.planned[:1], found.listLate())
		require.Nil(t, found.idle)
		require.NotNil(t, r.review(350).idle)
	}
}

func TestMedianAwaitsNoFailedVerifier(t *testing.T) {
	r := newTestResult()
	r.approve(25, r.planned[:8])
	var failed bitmap.Bitmap
	for _, c := range r.planned[16:] {
		require.False(t, r.deadlines.all.hasMedian())
		failed.Set(c.verifier)
		r.deadlines.excludeFailed(afterMs(30), r.tally, failed)
	}
	require.Equal(t, 110*time.Millisecond, r.deadlines.getAllowance())
}

func TestFailedMajorityLeavesTheMedianToAThirdOfTheChecks(t *testing.T) {
	r := newTestResult()
	var failed bitmap.Bitmap
	for _, c := range r.planned[8:] {
		failed.Set(c.verifier)
	}
	r.deadlines.excludeFailed(startTime, r.tally, failed)
	r.approve(25, r.planned[:6]) // At most 6 of the 20 checks are excluded.
	require.False(t, r.deadlines.all.hasMedian())
	r.approve(25, r.planned[6:7])
	require.True(t, r.deadlines.all.hasMedian())
}

func TestLateCheckIsReplacedWithoutBlameIfItsVerifierHasLongApprovedNothing(t *testing.T) {
	for approvedMs, expected := range map[int]bool{-1899: false, -1900: true} {
		r := newTestResult()
		r.record.progress = progress{height: 1, approvedAt: afterMs(approvedMs)}
		r.approve(25, r.planned[1:])
		require.Nil(t, r.review(100).missing)
		require.Equal(t, expected, r.tally.chunks[0].missed.Has(r.planned[0].verifier), "approvedMs=%d", approvedMs)
	}
}

// newResultWithSecondSupplier gives the first suppliedCount checks their own supplier, and approves all others.
func newResultWithSecondSupplier(suppliedCount int) *testResult {
	r := newTestResult()
	r.deadlines = newDeadlines(startTime, r.planned, func(verifier int) path {
		if slices.Contains(r.planned[:suppliedCount], check{0, verifier}) {
			return path{supplier: 1}
		}
		return path{}
	}, testMargin)
	r.approve(25, r.planned[suppliedCount:])
	return r
}

func TestLateSupplierMakesNobodyLate(t *testing.T) {
	r := newResultWithSecondSupplier(minCohortSize)
	require.Zero(t, r.review(149))
	r.approve(150, r.planned[1:minCohortSize]) // Their lag is 125 ms.
	require.Zero(t, r.review(324))
	require.Equal(t, r.planned[:1], r.review(325).listLate())
	require.Equal(t, bitmap.New(r.planned[0].verifier), r.review(625).missing)
}

func TestFaultyVerifiersCannotHideBehindOneSupplier(t *testing.T) {
	for suppliedCount, missMs := range map[int]int{minCohortSize - 1: 400, minCohortSize: 750} {
		r := newResultWithSecondSupplier(suppliedCount)
		r.reviewSupplier(175, time.Time{}, 1000)
		r.review(175)
		require.Len(t, r.review(399).late, suppliedCount%minCohortSize)
		require.Len(t, r.review(missMs-1).late, suppliedCount)
		require.Equal(t, suppliedCount, r.review(missMs).missing.Count())
	}
}

func TestFirstReviewOfAnOldCheckLeavesTimeForAPull(t *testing.T) {
	r := newTestResult()
	r.approve(25, r.planned[1:])
	require.Equal(t, r.planned[:1], r.review(5000).reminders)
	require.Nil(t, r.review(5199).missing)
	require.Equal(t, bitmap.New(r.planned[0].verifier), r.review(5200).missing)
}

func TestEarlierChecksDelayAMissByABoundedTime(t *testing.T) {
	for lastProgressMs, ejectionMs := range map[int]int{1000: 1400, 60_000: 4300} {
		r := newTestResult()
		r.approve(25, r.planned[1:])
		for nowMs := 100; nowMs < ejectionMs; nowMs += 100 {
			r.record.approvedAt = afterMs(min(nowMs, lastProgressMs))
			found := r.review(nowMs)
			require.Nil(t, found.missing, "nowMs=%d", nowMs)
			require.Equal(t, nowMs == ejectionMs-300, found.reminders != nil, "nowMs=%d", nowMs)
			require.Nil(t, r.tally.chunks[0].missed, "nowMs=%d", nowMs)
		}
		require.Equal(t, bitmap.New(r.planned[0].verifier), r.review(ejectionMs).missing)
	}
}

func TestApprovalOfAHigherHeightIsNoProgress(t *testing.T) {
	latest := progress{height: 5, approvedAt: startTime}
	require.Equal(t, startTime, latest.getProgressTime(5))
	require.Zero(t, latest.getProgressTime(4))
}

func TestMissedHedgeIsReplacedWithoutBlame(t *testing.T) {
	r := newTestResult()
	r.approve(25, r.planned[1:])
	require.Empty(t, r.tally.replaceFailed(nil, false))
	failed := bitmap.New(r.planned[0].verifier)
	added := r.tally.replaceFailed(failed, false)
	require.Len(t, added, 4)
	require.Empty(t, r.tally.replaceFailed(failed, false))
	r.review(100)
	r.review(400)
	for _, c := range added {
		r.deadlines.addHedge(afterMs(400), c)
	}
	r.approve(450, added[1:])
	require.Len(t, r.review(500).reminders, 1)
	require.Zero(t, r.review(800))
	r.approve(850, r.tally.replaceFailed(nil, false))
	require.Zero(t, r.tally.openCount)
	require.Len(t, r.tally.selectShares()[0], 24)
}

func TestHedgeIsRequestedAsSoonAsItsVerifierHasSkippedIt(t *testing.T) {
	for _, test := range []struct {
		height      uint64
		startMs     int
		isRequested bool
	}{{1, 151, true}, {1, 150, false}, {0, 151, false}} {
		r := newTestResult()
		r.approve(25, r.planned[1:])
		r.review(100)
		hedge := r.tally.replaceFailed(bitmap.New(r.planned[0].verifier), false)[0]
		r.deadlines.addHedge(afterMs(100), hedge)
		r.record = verifierRecord{progress: progress{test.height, afterMs(test.startMs + 10)}, check: 10 * time.Millisecond}
		require.Equal(t, test.isRequested, slices.Contains(r.review(170).reminders, hedge), "%+v", test)
	}
}

func TestInvalidApprovalReopensItsChunk(t *testing.T) {
	r := newTestResult()
	r.approve(25, r.planned)
	require.Zero(t, r.tally.openCount)
	r.tally.removeApprover(r.planned[3].verifier)
	require.Equal(t, 1, r.tally.openCount)
	require.Len(t, r.tally.replaceFailed(nil, false), 4)
}
