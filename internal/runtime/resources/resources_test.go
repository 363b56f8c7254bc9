package resources

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// referencePeerCount is the number of collectors, consensus nodes and executors in the reference network.
const referencePeerCount = 354

func TestBudgetStaysWithinMemoryAndDescriptors(t *testing.T) {
	for memoryBytes := int64(MinClientBytes); memoryBytes <= 8*MaxDefaultClientBytes; memoryBytes += memoryBytes / 3 {
		for _, limit := range []DescriptorLimit{4096, 20_000, 65_536, 1 << 20} {
			b, err := ComputeClientBudget(memoryBytes, limit, referencePeerCount, true)
			require.NoError(t, err)
			usedBytes := b.ConnectionCount*connectionBytes + b.LargeInputCount*largeInputBytes + b.RequestCount*requestBytes +
				b.ItemCount*itemBytes + (b.RequestBytes+b.ResponseBytes)*messageCopyCount
			descriptorCount := b.ConnectionCount + storeShareCount*limit.CountStoreFiles() + 4*referencePeerCount + limit.CountMonitorConnections()
			if int64(usedBytes) > memoryBytes || descriptorCount >= int(limit) || b.RequestCount > b.ConnectionCount || b.LargeInputCount == 0 {
				t.Errorf("budget %+v uses %d of %d bytes and %d of %d descriptors", b, usedBytes, memoryBytes, descriptorCount, limit)
			}
		}
	}
}

func TestLargestDefaultBudgetAdmits100000Connections(t *testing.T) {
	if budget, err := ComputeClientBudget(MaxDefaultClientBytes, 1<<17, referencePeerCount, false); err != nil || budget.ConnectionCount < 100_000 {
		t.Errorf("ConnectionCount=%d with error %v, expected at least 100000", budget.ConnectionCount, err)
	}
}

func TestTooFewDescriptorsAreAnError(t *testing.T) {
	_, err := ComputeClientBudget(MinClientBytes, 1024, referencePeerCount, false)
	require.ErrorContains(t, err, "RLIMIT_NOFILE=1024")
}
