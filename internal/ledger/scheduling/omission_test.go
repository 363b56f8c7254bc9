package scheduling

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

func TestOmissionRelievesTheSlowestVerifiersAndKeepsOneSpare(t *testing.T) {
	const heightCount, chunkCount, laggingCount = 64, 21, 30
	view := makeView(protocol.VerifierReport{SustainedByteTimeNs: 100}, laggingCount, &protocol.VerifierReport{SustainedByteTimeNs: 160})
	view[0], view[laggingCount] = &protocol.VerifierReport{SustainedByteTimeNs: 190}, &protocol.VerifierReport{SustainedByteTimeNs: 150}
	checkCounts := make([]int, len(view))
	for height := range uint64(heightCount) {
		assignment := sampling.NewAssignment([32]byte{byte(height)}, len(view), nil, 30)
		require.Nil(t, view.ChooseOmitted(assignment, height, chunkCount, &protocol.VerificationPlan{SpareCount: 1}))
		plan := &protocol.VerificationPlan{SpareCount: MaxSpareCount}
		plan.Omitted = view.ChooseOmitted(assignment, height, chunkCount, plan)
		for chunkIndex := range chunkCount {
			planned := ListPlanned(assignment, chunkIndex, plan)
			for index, verifier := range planned {
				checkCounts[verifier]++
				require.True(t, assignment.IsApproved(chunkIndex, bitmap.New(slices.Delete(slices.Clone(planned), index, index+1)...)))
			}
		}
	}
	require.Equal(t, heightCount/measurementPeriod, checkCounts[0])
	require.Less(t, slices.Max(checkCounts[:laggingCount]), heightCount)
	require.Equal(t, heightCount, slices.Min(checkCounts[laggingCount:]))
}

func TestChunkOmitsAtMostOneVerifier(t *testing.T) {
	assignment, plan := sampling.NewAssignment([32]byte{}, 546, nil, 30), &protocol.VerificationPlan{SpareCount: MaxSpareCount}
	stage := ListPlanned(assignment, 0, plan)
	plan.Omitted = bitmap.New(stage...)
	merged := MergePlans([]*protocol.VerificationPlan{plan})
	require.Equal(t, stage[1:], ListPlanned(assignment, 0, &merged))
}

func TestNobodyIsOmittedWhenOnlyDemotedVerifiersReport(t *testing.T) {
	view, header := make(View, 546), &protocol.ResultHeader{Demoted: bitmap.New(0)}
	view[0] = &protocol.VerifierReport{SustainedByteTimeNs: 1}
	plan := new(Planner).MakePlan(view, header, Demand{})
	require.Empty(t, view.ChooseOmitted(sampling.NewAssignment([32]byte{}, len(view), header.Demoted, 30), 1, 1, &plan))
}
