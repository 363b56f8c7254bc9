package scheduling

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/sampling"
)

// makeView returns 546 typical reports, of which the first count are replaced with other.
func makeView(typical protocol.VerifierReport, count int, other *protocol.VerifierReport) View {
	return slices.Concat(slices.Repeat(View{other}, count), slices.Repeat(View{&typical}, 546-count))
}

func TestPlanFollowsTheReports(t *testing.T) {
	idle := protocol.VerifierReport{ChunkMs: 25, BusyPercent: 30}
	for name, c := range map[string]struct {
		view                     View
		skippedCount, spareCount int
	}{
		"no view":            {nil, 0, 2},
		"unequal machines":   {makeView(idle, 100, &protocol.VerifierReport{ChunkMs: 55, BusyPercent: 70}), 0, 2},
		"slow although idle": {makeView(idle, 55, &protocol.VerifierReport{ChunkMs: 55}), 51, 2},
		"a slow tenth":       {makeView(idle, 55, &protocol.VerifierReport{ChunkMs: 100, QueueMs: 100, BusyPercent: 100}), 55, 2},
		"a silent quarter":   {makeView(idle, 136, nil), 136, 0},
		"general backlog":    {makeView(protocol.VerifierReport{ChunkMs: 40, QueueMs: 900, BusyPercent: 100}, 0, nil), 0, 0},
		"false slowness":     {makeView(idle, 181, &protocol.VerifierReport{ChunkMs: 60_000, QueueMs: 60_000, BusyPercent: 255}), 78, 2},
		"false speed":        {makeView(idle, 181, &protocol.VerifierReport{}), 0, 2},
	} {
		if plan := c.view.MakePlan(&protocol.ResultHeader{}, 442); plan.Skipped.Count() != c.skippedCount || int(plan.SpareCount) != c.spareCount {
			t.Errorf("%s: %d skipped and %d spare verifiers, expected %d and %d", name, plan.Skipped.Count(), plan.SpareCount, c.skippedCount, c.spareCount)
		}
	}
}

func TestShareOfSkipsGrowsWithTheBacklog(t *testing.T) {
	for queueMs, expectedPercent := range map[uint16]int{40: 0, 140: 25, 340: 75, 440: 100} {
		view, skipCount := makeView(protocol.VerifierReport{ChunkMs: 25}, 1, &protocol.VerifierReport{ChunkMs: 40, QueueMs: queueMs}), 0
		for height := range uint64(100) {
			skipCount += view.MakePlan(&protocol.ResultHeader{Height: height}, 442).Skipped.Count()
		}
		if skipCount < expectedPercent-2 || skipCount > expectedPercent+2 {
			t.Errorf("QueueMs=%d: skipped at %d of 100 heights, expected about %d", queueMs, skipCount, expectedPercent)
		}
	}
}

func TestPlannedVerifiersSufficeWithoutAnySpareOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 400 {
		verifierCount := []int{13, 76, 546}[trial%3]
		plan := &protocol.VerificationPlan{
			Skipped: bitmap.New(random.Perm(verifierCount)[:random.IntN(verifierCount/3)]...), SpareCount: uint8(random.IntN(MaxSpareCount + 1)),
		}
		assignment := sampling.NewAssignment([32]byte{byte(trial)}, verifierCount, nil, 30)
		planned := ListPlanned(assignment, trial, plan)
		if slices.ContainsFunc(planned, plan.Skipped.Has) {
			t.Fatalf("trial %d: a skipped verifier is planned", trial)
		}
		if plan.SpareCount == 0 && assignment.IsApproved(trial, bitmap.New(planned[:len(planned)-1]...)) {
			t.Fatalf("trial %d: fewer than the %d planned verifiers suffice", trial, len(planned))
		}
		random.Shuffle(len(planned), func(i, j int) { planned[i], planned[j] = planned[j], planned[i] })
		if !assignment.IsApproved(trial, bitmap.New(planned[plan.SpareCount:]...)) {
			t.Fatalf("trial %d: the chunk does not pass without %d of its %d planned verifiers", trial, plan.SpareCount, len(planned))
		}
	}
}

func TestMinorityOfExecutorsCannotChangeTheMergedPlan(t *testing.T) {
	honest := &protocol.VerificationPlan{Skipped: bitmap.New(1), SpareCount: 1, DelayMs: 30}
	faulty := &protocol.VerificationPlan{Skipped: bitmap.New(2, 3), SpareCount: 200, DelayMs: 60_000}
	merged := MergePlans([]*protocol.VerificationPlan{faulty, honest, faulty, honest, honest})
	if !merged.Skipped.Equal(honest.Skipped) || merged.SpareCount != honest.SpareCount || merged.DelayMs != honest.DelayMs {
		t.Fatalf("merged=%+v, expected %+v", merged, *honest)
	}
}

func TestDelayCoversAKnownBacklogOnlyNearCapacity(t *testing.T) {
	backlogged := &protocol.VerifierReport{ChunkMs: 50, QueueMs: 950, BusyPercent: 100}
	for busyPercent, expectedMs := range map[uint8]uint16{30: 25, 80: 500} {
		view := makeView(protocol.VerifierReport{ChunkMs: 25, BusyPercent: busyPercent}, 150, backlogged)
		if plan := view.MakePlan(&protocol.ResultHeader{}, 442); plan.DelayMs != expectedMs {
			t.Errorf("BusyPercent=%d: DelayMs=%d, expected %d", busyPercent, plan.DelayMs, expectedMs)
		}
	}
}
