package aggregation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The allowance of all checks is 100 ms.
func TestSupplierLagsWhileItsMedianIsLateAmongAll(t *testing.T) {
	r := newResultWithSecondSupplier(minCohortSize)
	require.Negative(t, r.deadlines.getSupplierLag(afterMs(99), 1))
	require.Equal(t, 50*time.Millisecond, r.deadlines.getSupplierLag(afterMs(150), 1))
	require.Zero(t, r.deadlines.getSupplierLag(afterMs(150), 0))
	r.approve(160, r.planned[:minCohortSize/2])
	require.Zero(t, r.deadlines.getSupplierLag(afterMs(170), 1))
}
