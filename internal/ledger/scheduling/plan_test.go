package scheduling

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

// makeView returns 546 typical reports, of which the first count are replaced with other.
func makeView(typical protocol.VerifierReport, count int, other *protocol.VerifierReport) View {
	return slices.Concat(slices.Repeat(View{other}, count), slices.Repeat(View{&typical}, 546-count))
}

// idleReport is that of a verifier which takes 25 ms for a chunk of typicalDemand.
var (
	idleReport    = protocol.VerifierReport{ChunkMs: 25, BusyPercent: 30, ByteTimeNs: 250}
	typicalDemand = Demand{CheckCount: 442, ByteCount: 442 * 100_000}
)

func makeFirstPlan(view View) protocol.VerificationPlan {
	return (&Planner{intervalMs: 200}).MakePlan(view, &protocol.ResultHeader{}, typicalDemand)
}

func TestPlanFollowsTheReports(t *testing.T) {
	for name, c := range map[string]struct {
		view                               View
		silentCount, slowCount, spareCount int
	}{
		"no view":             {nil, 0, 0, 2},
		"unequal machines":    {makeView(idleReport, 100, &protocol.VerifierReport{ChunkMs: 55, BusyPercent: 70}), 0, 0, 2},
		"a slow tenth":        {makeView(idleReport, 55, &protocol.VerifierReport{ChunkMs: 100, QueueMs: 100, BusyPercent: 100}), 0, 55, 1},
		"slow with less load": {makeView(idleReport, 55, &protocol.VerifierReport{ChunkMs: 55, IsListedAsSlow: true}), 0, 55, 1},
		"a silent quarter":    {makeView(idleReport, 136, nil), 136, 0, 0},
		"general backlog":     {makeView(protocol.VerifierReport{ChunkMs: 40, QueueMs: 900, BusyPercent: 100}, 0, nil), 0, 0, 0},
		"false slowness":      {makeView(idleReport, 181, &protocol.VerifierReport{ChunkMs: 60_000, QueueMs: 60_000, BusyPercent: 255}), 0, 78, 1},
		"false speed":         {makeView(idleReport, 181, &protocol.VerifierReport{}), 0, 0, 2},
	} {
		plan := makeFirstPlan(c.view)
		require.Equal(t, []int{c.silentCount, c.slowCount, c.spareCount}, []int{plan.Silent.Count(), plan.Slow.Count(), int(plan.SpareCount)}, name)
	}
}

func TestBurstHasNoSpareVerifiersUnlessItIsShortAndFewAreLost(t *testing.T) {
	for _, c := range []struct {
		burstFactor, silentCount int
		expected                 []uint8
	}{
		{3, 0, []uint8{2, 2, 2, 2, 2, 2}},
		{3, 20, []uint8{2, 0, 0, 0, 2, 2}},
		{8, 0, []uint8{2, 0, 0, 2, 2, 2}},
	} {
		planner, view := &Planner{intervalMs: 200}, makeView(idleReport, c.silentCount, nil)
		var spareCounts []uint8
		for index, factor := range []int{1, c.burstFactor, 1, 1, 1, 1} {
			demand := Demand{factor * typicalDemand.CheckCount, factor * typicalDemand.ByteCount}
			plan := planner.MakePlan(view, &protocol.ResultHeader{TimeMs: uint64(50 * index)}, demand)
			spareCounts = append(spareCounts, plan.SpareCount)
			require.Equal(t, plan.SpareCount == 0, plan.ToleranceMs >= 250, "%+v: index=%d", c, index)
		}
		require.Equal(t, c.expected, spareCounts, "%+v", c)
	}
}

func TestPlannedVerifiersSufficeWithoutAnySpareOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 400 {
		verifierCount := []int{13, 76, 546}[trial%3]
		absent := random.Perm(verifierCount)[:random.IntN(verifierCount/3)]
		plan := &protocol.VerificationPlan{
			Silent: bitmap.New(absent[:len(absent)/2]...), Slow: bitmap.New(absent[len(absent)/2:]...), SpareCount: uint8(random.IntN(MaxSpareCount + 1)),
		}
		assignment := sampling.NewAssignment([32]byte{byte(trial)}, verifierCount, nil, 30)
		planned := ListPlanned(assignment, trial, plan)
		if slices.ContainsFunc(planned, plan.Silent.Has) {
			t.Fatalf("trial %d: a silent verifier is planned", trial)
		}
		planned = slices.DeleteFunc(planned, plan.Slow.Has)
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
	honest := &protocol.VerificationPlan{Silent: bitmap.New(1), Slow: bitmap.New(4), SpareCount: 1, DelayMs: 30, ToleranceMs: 60}
	faulty := &protocol.VerificationPlan{Silent: bitmap.New(2, 3), Slow: bitmap.New(5), SpareCount: 200, DelayMs: 60_000}
	require.Equal(t, *honest, MergePlans([]*protocol.VerificationPlan{faulty, honest, faulty, honest, honest}))
}

func TestToleranceCoversACommonBacklogOnlyNearCapacity(t *testing.T) {
	backlogged := &protocol.VerifierReport{ChunkMs: 50, QueueMs: 950, BusyPercent: 100}
	for _, c := range []struct {
		busyPercent     uint8
		backloggedCount int
		isCovered       bool
	}{{30, 150, false}, {80, 150, true}, {80, 20, false}} {
		plan := makeFirstPlan(makeView(protocol.VerifierReport{ChunkMs: 25, BusyPercent: c.busyPercent}, c.backloggedCount, backlogged))
		require.Equal(t, c.isCovered, plan.ToleranceMs > backlogged.QueueMs, "%+v: ToleranceMs=%d", c, plan.ToleranceMs)
	}
}
