package execution_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

func TestVerifierFindsBadSignaturesInAFullChunk(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for caseIndex, forgedIndexes := range [][]int{{0}, {31}, {32}, {127}, {5, 70}} {
		t.Run(fmt.Sprint(forgedIndexes), func(t *testing.T) {
			parameters := protocol.GetDefaultParameters()
			parameters.Work = []uint64{1, 1000}[caseIndex%2] // One thread, or all.
			s := &scenario{committee: newCommittee(parameters), accountCount: 1000, balance: 1000}
			transactions := newTraffic(s.committee, 1000, 0).generateBlock(workloads[0], 1, 128, 128).batches[0].Transactions
			transactions[20], transactions[100] = transactions[20][:9], transactions[3]
			for _, index := range forgedIndexes {
				transactions[index][len(transactions[index])-20] ^= 1
			}
			s.blocks = []testBlock{makeBlock(1, 128, transactions)}
			output := s.executeBlocks(t)[0]
			for index, outcome := range output.Executed.Effects[0].Outcomes {
				if (outcome.Reason == protocol.CodeBadSignature) != slices.Contains(forgedIndexes, index) {
					t.Fatalf("transaction %d has reason %q", index, outcome.Reason)
				}
			}
			result := &output.Executed.Result
			if digest, err := execution.VerifyChunk(market.Application{}, s.committee, &result.Header, &result.Chunks[0], output.ChunkData[0]); err != nil || digest != output.WorkDigests[0] {
				t.Errorf("digest=%s and error=%v, expected %s", digest, err, output.WorkDigests[0])
			}
		})
	}
}
