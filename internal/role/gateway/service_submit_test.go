package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestOverlongElementsDoNotReachTheAdmissionQueue(t *testing.T) {
	longest := make([]byte, protocol.MaxTransactionBytes)
	var indexes []int
	distinct, deliver := mergeCopies([][]byte{make([]byte, 1<<20), longest, append(longest, 0)}, func(updates []Update) {
		for _, update := range updates {
			indexes = append(indexes, update.Index)
		}
	})
	require.Equal(t, []protocol.RawTransaction{nil, longest}, distinct)
	deliver([]Update{{Index: 0}, {Index: 1}})
	require.Equal(t, []int{0, 2, 1}, indexes)
}
