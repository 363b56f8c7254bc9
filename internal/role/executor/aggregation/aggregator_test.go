package aggregation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWindowCountsOnlyResultsThatNeedApprovals(t *testing.T) {
	a := &Aggregator{}
	for index := range 3 * windowSize {
		a.aggregations = append(a.aggregations, &aggregation{tally: &tally{openCount: index % 2}, isClosed: index == 1})
		require.Len(t, a.listWindow(), min(index+1, 2*windowSize+2))
	}
}
