package gateway

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
)

// BenchmarkReceipts measures the path from a sealed block of 10 full chunks to the encoded responses,
// when every transaction of the block is pending here.
func BenchmarkReceipts(b *testing.B) {
	const chunkCount, chunkSize = 10, protocol.MaxBatchTransactions
	sealed, matches := &replica.Sealed{Block: &protocol.SealedBlock{}}, make([][]match, chunkCount)
	sealed.Block.Record.Approved.Result.Chunks = make([]protocol.Chunk, chunkCount)
	for chunkIndex := range matches {
		ids := make([]protocol.Hash, chunkSize)
		sealed.Checked = append(sealed.Checked, protocol.CheckedEffects{TransactionIDs: ids, OutcomeTree: merkle.NewTree(ids)})
		sealed.Block.Effects = append(sealed.Block.Effects, protocol.ChunkEffects{Outcomes: make([]protocol.Outcome, chunkSize)})
		for index := range chunkSize {
			matches[chunkIndex] = append(matches[chunkIndex], match{index: index})
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		new(sealedLedger).buildReceipts(sealed, matches)
		for _, chunkMatches := range matches {
			updates := make([]Update, chunkSize)
			for index := range updates {
				updates[index] = chunkMatches[index].update
			}
			_, err := proto.Marshal(convertUpdates(updates, nil, protocol.Code.String))
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*chunkCount*chunkSize), "ns/receipt")
	b.ReportMetric(float64(len(matches[0][0].update.Receipt)), "B/receipt")
}
