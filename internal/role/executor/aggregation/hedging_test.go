package aggregation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

// newLargeResult returns 16 chunks of 20 planned checks, of which supplier 1 pushes the first suppliedCount.
func newLargeResult(pushedCount, suppliedCount int) *testResult {
	r := &testResult{}
	r.tally, r.planned = newTally(sampling.NewAssignment([32]byte{}, sampling.Population{VerifierCount: 546}, 30, sampling.UnionBound), 16, pushedCount)
	var supplied bitmap.Bitmap
	for _, c := range r.planned[:suppliedCount] {
		supplied.Set(c.verifier)
	}
	r.deadlines = newDeadlines(startTime, r.planned, func(verifier int) path {
		if supplied.Has(verifier) {
			return path{supplier: 1}
		}
		return path{}
	}, testMargin)
	return r
}

// splitPlanned returns the first check of each of the first chunkCount chunks, and all other checks.
func (r *testResult) splitPlanned(chunkCount int) (firsts, others []check) {
	for _, c := range r.planned {
		if c.chunkIndex == len(firsts) && len(firsts) < chunkCount {
			firsts = append(firsts, c)
		} else {
			others = append(others, c)
		}
	}
	return firsts, others
}

// findRound returns the time and the size of the first round of hedges from fromMs to 2 s, or zeros.
func (r *testResult) findRound(h *budget, fromMs int, a assessment) (roundMs, hedgeCount int) {
	for nowMs := fromMs; nowMs < 2000; nowMs += 5 {
		if hedges := h.chooseHedges(afterMs(nowMs), r.tally, r.deadlines, &a); hedges != nil {
			return nowMs, len(hedges)
		}
	}
	return 0, 0
}

func makeAssessment(load float64) assessment {
	return assessment{reference: reference{interval: 200 * time.Millisecond, load: load}}
}

func TestSpareChecksEndAsTheLoadGrows(t *testing.T) {
	assignment := sampling.NewAssignment([32]byte{}, sampling.Population{VerifierCount: 546}, 30, sampling.UnionBound)
	for load, expected := range map[float64]int{0: 26, 0.3: 24, 0.5: 20} {
		a := &Aggregator{assessment: makeAssessment(load)}
		require.Equal(t, expected, a.CountPushed(assignment), "load=%v", load)
	}
}

func TestMissingChecksAreReplacedTogetherAndLaterIfTheyCostMore(t *testing.T) {
	for _, c := range []struct {
		load                                 float64
		missingCount, roundMs, expectedCount int
	}{{0.2, 1, 45, 4}, {0.2, 16, 105, 64}, {0.6, 1, 75, 4}, {0.6, 16, 0, 0}, {0.7, 1, 0, 0}} {
		r := newLargeResult(20, 0)
		_, others := r.splitPlanned(c.missingCount)
		r.approve(25, others) // The allowance is 100 ms.
		roundMs, hedgeCount := r.findRound(&budget{}, 0, makeAssessment(c.load))
		require.Equal(t, [2]int{c.roundMs, c.expectedCount}, [2]int{roundMs, hedgeCount}, "%+v", c)
	}
}

func TestUnansweredHedgesAreReplacedWithinOneBudget(t *testing.T) {
	r, h := newLargeResult(20, 0), &budget{}
	_, others := r.splitPlanned(1)
	r.approve(25, others)
	var roundTimes []int
	totalCount := 0
	for roundMs, count := r.findRound(h, 0, makeAssessment(0.6)); count > 0; roundMs, count = r.findRound(h, roundMs, makeAssessment(0.6)) {
		roundTimes, totalCount = append(roundTimes, roundMs), totalCount+count
	}
	require.Equal(t, []int{75, 175, 275}, roundTimes)
	require.LessOrEqual(t, totalCount, len(r.planned)/6)
}

func TestReplacementsOfFailedVerifiersUseUpTheBudget(t *testing.T) {
	r, a := newLargeResult(20, 0), makeAssessment(0.6)
	firsts, _ := r.splitPlanned(16)
	require.True(t, (&budget{}).spend(4, r.tally, a.reference.load, 2))
	for _, first := range firsts {
		a.failed.Set(first.verifier)
	}
	require.Len(t, r.tally.replaceFailed(a.failed, false), 64)
	require.False(t, (&budget{}).spend(4, r.tally, a.reference.load, 2))
}

func TestLateSupplierCausesNoHedge(t *testing.T) {
	r := newLargeResult(20, minCohortSize)
	r.approve(25, r.planned[minCohortSize:])
	_, hedgeCount := r.findRound(&budget{}, 0, makeAssessment(0))
	require.Zero(t, hedgeCount)
	r.approve(300, r.planned[1:minCohortSize])
	roundMs, _ := r.findRound(&budget{}, 300, makeAssessment(0))
	require.Equal(t, 320, roundMs)
}

func TestSlowVerifiersAreReplacedAtTheDrawUnlessSparesCoverThem(t *testing.T) {
	for _, c := range []struct {
		load                       float64
		pushedCount, expectedCount int
	}{{0.2, 20, 64}, {0.2, 24, 0}, {0.6, 20, 0}} {
		r, a := newLargeResult(c.pushedCount, 0), makeAssessment(c.load)
		firsts, _ := r.splitPlanned(16)
		for _, first := range firsts {
			a.slow.Set(first.verifier)
		}
		require.Len(t, (&budget{}).chooseHedges(startTime, r.tally, r.deadlines, &a), c.expectedCount, "%+v", c)
	}
}
