package membership

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestClientWaitsOnlyForTheFirstReportOfAnEpoch(t *testing.T) {
	const expectedEpoch = 4
	for _, test := range []struct {
		// The first wrongCount reports are of wrongEpoch.
		wrongEpoch                    uint64
		wrongCount, expectedCallCount int
	}{{3, 0, 1}, {3, 2, 3}, {3, 100, maxStaleTicks + 1}, {2, 1, 1}, {5, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			callCount := 0
			report, err := retryStaleReport(t.Context(), func() (*Report, error) {
				if callCount++; callCount <= test.wrongCount {
					return nil, fmt.Errorf("ask: %w", &epochError{epoch: test.wrongEpoch, expected: expectedEpoch})
				}
				return &Report{Epoch: expectedEpoch}, nil
			})
			require.Equal(t, test.expectedCallCount, callCount)
			if callCount <= test.wrongCount {
				require.ErrorContains(t, err, fmt.Sprintf("it is in epoch %d, expected 4", test.wrongEpoch))
				return
			}
			require.NoError(t, err)
			require.EqualValues(t, expectedEpoch, report.Epoch)
		})
	}
}
