package availability

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

// findBatchOrigins looks up the batch with index, and returns the origins and how many of them are new.
func findBatchOrigins(table *originTable, batchIndex int) (origins []*origin, newCount int) {
	transactions, created := make([]protocol.RawTransaction, protocol.MaxBatchTransactions), make([]origin, protocol.MaxBatchTransactions)
	for index := range transactions {
		transactions[index] = binary.AppendUvarint(nil, uint64(batchIndex*len(transactions)+index))
	}
	origins = table.findOrigins(transactions, created)
	for index := range origins {
		if origins[index] == &created[index] {
			newCount++
		}
	}
	return origins, newCount
}

func TestOriginTableKeepsRecentTransactionsInBoundedMemory(t *testing.T) {
	const generationBatchCount = trackedTransactions / protocol.MaxBatchTransactions
	table := newOriginTable()
	first, _ := findBatchOrigins(table, 0)
	for batchIndex := 1; batchIndex < 3*generationBatchCount; batchIndex++ {
		_, newCount := findBatchOrigins(table, batchIndex)
		require.Equal(t, protocol.MaxBatchTransactions, newCount)
		if batchIndex%(generationBatchCount-1) == 0 {
			again, _ := findBatchOrigins(table, 0)
			require.Same(t, first[1], again[1])
		}
	}
	_, newCount := findBatchOrigins(table, 1)
	require.Equal(t, protocol.MaxBatchTransactions, newCount)
	require.Len(t, table.current.entries, 2*trackedTransactions)
}
