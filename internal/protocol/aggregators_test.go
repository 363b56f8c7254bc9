package protocol_test

import (
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/tool/devkeys"
)

func TestAggregatorsCoverEverySite(t *testing.T) {
	sites := []string{"east", "west", "south"}
	genesis, _ := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 18, Executors: 1, Verifiers: 1})
	genesis.Parameters = protocol.GetDefaultParameters()
	for index := range genesis.Consensus {
		genesis.Consensus[index].Site = sites[index%len(sites)]
	}
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	for height := range uint64(40) {
		covered := map[string]bool{}
		for _, id := range committee.ListAggregators(height, 0) {
			covered[committee.Consensus[id.Index].Site] = true
		}
		if len(covered) != len(sites) {
			t.Fatalf("height=%d: aggregators are in %v, expected all of %v", height, covered, sites)
		}
	}
}
