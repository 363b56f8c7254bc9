//go:build fakecrypto

package meter

import "sync/atomic"

var totals [operationCount]atomic.Int64

// Count records count operations. It is safe for concurrent use.
func Count(operation Operation, count int) { totals[operation].Add(int64(count)) }

// TakeCounts returns the operations of the whole process since the previous call.
func TakeCounts() (counts Counts) {
	for operation := range totals {
		if totals[operation].Load() != 0 {
			counts[operation] = int(totals[operation].Swap(0))
		}
	}
	return counts
}
