package ceremony

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/membership"
)

func TestOneNodeCannotMakeAProposalRemoveAnHonestOne(t *testing.T) {
	var honest, faulty membership.Report
	honest.ConvictedVerifiers.Set(1)
	faulty.ConvictedVerifiers.Set(1)
	faulty.ConvictedVerifiers.Set(2)
	faulty.ConvictedExecutors.Set(0)
	report := faulty
	keepConfirmedConvictions(&report, []*membership.Report{nil, &faulty, &honest, &honest}, 1)
	require.Equal(t, []int{1}, slices.Collect(report.ConvictedVerifiers.All()))
	require.Zero(t, report.ConvictedExecutors.Count())
}
