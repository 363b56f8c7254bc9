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

func TestCombinersCoverEverySite(t *testing.T) {
	for _, nodeCounts := range [][]int{{24, 20, 20}, {4, 56, 4}, {3, 3, 3, 3, 2, 2}, slices.Repeat([]int{5}, 12), {1}} {
		committee := makeSiteCommittee(t, nodeCounts)
		for height := range uint64(100) {
			covered := map[string]bool{}
			for _, id := range committee.Combiners().ListCombiners(height) {
				covered[committee.Consensus[id.Index].Site] = true
			}
			require.Len(t, covered, len(nodeCounts), "nodeCounts=%v height=%d", nodeCounts, height)
		}
	}
}

func TestEveryNodeCombinesEquallyOftenAndOtherwiseGetsThreeSeals(t *testing.T) {
	for _, nodeCount := range []int{4, 17, 40, 64} {
		committee, heightCounts := makeSiteCommittee(t, []int{nodeCount - 2, 1, 1}), make([]int, nodeCount)
		for height := range uint64(nodeCount) {
			sealCounts := make([]int, nodeCount)
			for _, combiner := range committee.Combiners().ListCombiners(height) {
				heightCounts[combiner.Index]++
				sealCounts[combiner.Index] += 3
				for _, id := range committee.Combiners().ListSealRecipients(height, combiner) {
					sealCounts[id.Index]++
				}
			}
			require.Equal(t, slices.Repeat([]int{3}, nodeCount), sealCounts)
		}
		require.Equal(t, slices.Repeat([]int{min(nodeCount, 16)}, nodeCount), heightCounts)
	}
}

func TestLargeSitesHaveAboutThreeCombinersEach(t *testing.T) {
	committee := makeSiteCommittee(t, []int{22, 21, 21})
	for height := range uint64(64) {
		counts := map[string]int{}
		for _, id := range committee.Combiners().ListCombiners(height) {
			counts[committee.Consensus[id.Index].Site]++
		}
		require.Len(t, committee.Combiners().ListCombiners(height), 9)
		require.GreaterOrEqual(t, min(counts["a"], counts["b"], counts["c"]), 2)
	}
}
