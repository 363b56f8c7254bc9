package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadGroupsFollowTheSpeedOfTheStore(t *testing.T) {
	var sizer readGroupSizer
	for _, step := range []struct {
		readDuration  time.Duration
		expectedCount int
	}{{20 * time.Microsecond, maxReadGroupPages}, {5 * time.Millisecond, minReadGroupPages}, {290 * time.Microsecond, 10}, {0, maxReadGroupPages}} {
		for range 1000 {
			pageCount := sizer.getPageCount()
			sizer.recordReads(pageCount, time.Duration(pageCount)*step.readDuration)
		}
		require.Equal(t, step.expectedCount, sizer.getPageCount(), "readDuration=%s", step.readDuration)
	}
}
