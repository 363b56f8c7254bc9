package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
)

// makeSiteCommittee returns a committee with nodeCounts[i] consensus nodes in site i.
func makeSiteCommittee(t *testing.T, nodeCounts []int) *protocol.Committee {
	var sites []string
	for index, nodeCount := range nodeCounts {
		sites = append(slices.Repeat([]string{string(rune('a' + index))}, nodeCount), sites...)
	}
	genesis, _ := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: len(sites), Executors: 1, Verifiers: 1})
	genesis.Parameters = protocol.GetDefaultParameters()
	for index, site := range sites {
		genesis.Consensus[index].Site = site
	}
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	return committee
}

func TestAggregatorsCoverEverySite(t *testing.T) {
	for _, nodeCounts := range [][]int{{6, 6, 6}, {24, 20, 20}, {5, 8, 5}} {
		committee := makeSiteCommittee(t, nodeCounts)
		for height := range uint64(100) {
			covered := map[string]bool{}
			for _, id := range committee.ListAggregators(height, 0) {
				covered[committee.Consensus[id.Index].Site] = true
			}
			require.Len(t, covered, len(nodeCounts), "nodeCounts=%v height=%d", nodeCounts, height)
		}
	}
}

func TestNodeOfSmallSiteDoesNotAggregateMostHeights(t *testing.T) {
	for _, nodeCounts := range [][]int{{16, 1, 1}, {1, 16, 1}, {18}, {9, 9}, {3, 3, 4, 4, 4}} {
		committee, heightCounts := makeSiteCommittee(t, nodeCounts), make([]int, 18)
		for height := range uint64(300) {
			for _, id := range committee.ListAggregators(height, 0) {
				heightCounts[id.Index]++
			}
		}
		require.Positive(t, slices.Min(heightCounts), "nodeCounts=%v", nodeCounts)
		require.Less(t, slices.Max(heightCounts), 100, "nodeCounts=%v", nodeCounts)
	}
}
